package auth

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode"

	"github.com/ferrybook/mayfly/internal/base/text"
)

// FromEnv returns the tokens in a variable, or in the file that the variable NAME_FILE names.
// There is one on each line, but for a file's lines that begin with #. A client presents the first, and a server admits them all.
func FromEnv(name string) (Security, error) {
	lines, file := []byte(os.Getenv(name)), os.Getenv(name+"_FILE")
	parse := parseTokens
	var err error
	switch {
	case file == "" && len(lines) == 0:
		return Security{}, nil
	case file != "" && len(lines) > 0:
		return Security{}, fmt.Errorf("set %s or %[1]s_FILE, but not both", name)
	case file != "":
		name, parse = name+"_FILE", parseTokenFile
		if lines, err = text.ReadFile(file); err != nil {
			return Security{}, fmt.Errorf("%s: %w", name, err)
		}
	}
	tokens, err := parse(lines)
	if err != nil {
		return Security{}, fmt.Errorf("%s: %w", name, err)
	}
	return Security{Token: tokens[0], OtherTokens: strings.Join(tokens[1:], "\n"), TokenFile: file}, nil
}

var comment = regexp.MustCompile(`(?m)^[\s\pZ\x{feff}]*#.*`)

// parseTokenFile admits no comment as a token, since anyone could guess that.
func parseTokenFile(file ...[]byte) ([]string, error) {
	tokens, err := parseTokens(comment.ReplaceAll(file[0], nil))
	if err != nil && comment.Match(file[0]) {
		err = fmt.Errorf("%w (a line that begins with # is a comment)", err)
	}
	return tokens, err
}

func parseTokens(file ...[]byte) (tokens []string, _ error) {
	for line := range strings.Lines(string(file[0])) {
		token := text.Trim(line)
		if strings.ContainsFunc(token, unicode.IsControl) {
			return nil, errors.New("a token has a control character, which no request can carry")
		}
		if token != "" {
			tokens = append(tokens, token)
		}
	}
	if len(tokens) == 0 {
		return nil, errors.New("the token is blank")
	}
	return tokens, nil
}

// tokens returns those that a server admits now.
func (s Security) tokens() []string {
	given := func() []string { return strings.Split(strings.TrimSuffix(s.Token+"\n"+s.OtherTokens, "\n"), "\n") }
	if s.TokenFile == "" {
		return given()
	}
	return follow(given, parseTokenFile, s.TokenFile)
}

// CurrentToken is Token, or what has since taken its place in TokenFile.
func (s Security) CurrentToken() string { return s.tokens()[0] }

// certificate returns what CertFile and KeyFile hold now, or else given.
func (s Security) certificate(given tls.Certificate) *tls.Certificate {
	parse := func(files ...[]byte) (tls.Certificate, error) { return tls.X509KeyPair(files[0], files[1]) }
	return new(follow(func() tls.Certificate { return given }, parse, s.CertFile, s.KeyFile))
}

const readEvery = 500 * time.Millisecond

// followed holds, by paths, the function that returns their one follower.
var followed sync.Map

// follow returns the last good value of some files, or given() if they have never had one.
// After the first call they are read in the background for as long as the process
// lasts, so that no request waits for a disk.
func follow[T any](given func() T, parse func(...[]byte) (T, error), paths ...string) T {
	key := strings.Join(paths, ", ")
	current, ok := followed.Load(key)
	if !ok {
		current, _ = followed.LoadOrStore(key, sync.OnceValue(func() *follower[T] {
			f := &follower[T]{paths: paths, parse: parse}
			f.value.Store(new(given()))
			f.take(f.read())
			go f.run()
			return f
		}))
	}
	return *current.(func() *follower[T])().value.Load()
}

type follower[T any] struct {
	paths []string
	parse func(...[]byte) (T, error)
	taken [][]byte
	value atomic.Pointer[T]
}

func (f *follower[T]) run() {
	var seen [][]byte
	for range time.Tick(readEvery) {
		files, err := f.read()
		steady := slices.EqualFunc(files, seen, bytes.Equal) // half a token is a token
		if seen = files; steady && !slices.EqualFunc(files, f.taken, bytes.Equal) {
			f.take(files, err)
		}
	}
}

func (f *follower[T]) read() (files [][]byte, _ error) {
	for _, path := range f.paths {
		data, err := text.ReadFile(path)
		if err != nil {
			return nil, err
		}
		files = append(files, data)
	}
	return files, nil
}

func (f *follower[T]) take(files [][]byte, err error) {
	f.taken = files
	var value T
	if err == nil {
		value, err = f.parse(files...)
	}
	if err != nil {
		slog.Error("ignoring a change to credentials, and keeping the last good ones", "files", f.paths, "err", err)
		return
	}
	f.value.Store(&value)
	slog.Info("loaded credentials", "files", f.paths)
}
