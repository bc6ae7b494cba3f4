package auth

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/base/text"
)

// FromEnv returns the tokens in a variable, or in the file that the variable NAME_FILE names.
// There is one on each line, but for a file's lines that begin with #. A client presents the first, and a server admits them all.
func FromEnv(name string) (Security, error) {
	lines, file := []byte(os.Getenv(name)), os.Getenv(name+"_FILE")
	var list *tokenList
	var err error
	switch {
	case file == "" && len(lines) == 0:
		return Security{}, nil
	case file != "" && len(lines) > 0:
		return Security{}, fmt.Errorf("set %s or %[1]s_FILE, but not both", name)
	case file != "":
		name += "_FILE"
		if lines, err = text.ReadFile(file); err == nil {
			list, err = parseTokenFile(lines)
		}
	case bytes.ContainsRune(bytes.TrimSpace(lines), '\n'): // it may be a file's text
		list, err = parseTokenFile(lines)
	default:
		list, err = parseTokens(string(lines))
	}
	if err != nil {
		return Security{}, fmt.Errorf("%s: %w", name, err)
	}
	return Security{Token: list.tokens[0], Tokens: list.text, TokenFile: file}, nil
}

// Current returns s with the last good tokens and certificate of its files. A server that starts while
// a file is bad falls back on those, and so on none that has been revoked.
func (s Security) Current() Security {
	if s.TokenFile != "" {
		l := s.Gate().list.Load()
		s.Token, s.Tokens = l.tokens[0], l.text
	}
	if s.CertFile != "" {
		pair := s.certificate()
		s.Cert, s.Key = pair.cert, pair.key
	}
	return s
}

// A keyPair is a certificate, with the PEM that it was made from.
type keyPair struct {
	tls.Certificate
	cert, key string
}

// certificate returns the last good pair of CertFile and KeyFile, or else Cert and Key.
func (s Security) certificate() *keyPair {
	parse := func(_ *keyPair, files ...[]byte) (*keyPair, error) {
		pair, err := tls.X509KeyPair(files[0], files[1])
		return &keyPair{pair, string(files[0]), string(files[1])}, err
	}
	given := func() *keyPair {
		pair, _ := parse(nil, []byte(s.Cert), []byte(s.Key)) // a client has neither
		return pair
	}
	return follow(given, parse, s.CertFile, s.KeyFile).Load()
}

const readEvery = 500 * time.Millisecond

// followed holds, by paths, the function that returns their one follower.
var followed sync.Map

// follow returns the last good value of some files, or given() if they have never had one.
// After the first call they are read in the background for as long as the process
// lasts, so that no request waits for a disk.
func follow[T any](given func() *T, parse func(last *T, files ...[]byte) (*T, error), paths ...string) *atomic.Pointer[T] {
	key := strings.Join(paths, ", ")
	current, ok := followed.Load(key)
	if !ok {
		current, _ = followed.LoadOrStore(key, sync.OnceValue(func() *follower[T] {
			f := &follower[T]{paths: paths, parse: parse}
			f.value.Store(given())
			f.take(f.read())
			go f.run()
			return f
		}))
	}
	return &current.(func() *follower[T])().value
}

type follower[T any] struct {
	paths []string
	parse func(last *T, files ...[]byte) (*T, error)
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
	var value *T
	if err == nil {
		value, err = f.parse(f.value.Load(), files...)
	}
	if err != nil {
		slog.Error("ignoring a change to credentials, and keeping the last good ones", "files", f.paths, "err", err)
		return
	}
	f.value.Store(value)
	slog.Info("loaded credentials", "files", f.paths)
}
