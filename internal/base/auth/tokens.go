package auth

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"unicode"
	"unicode/utf8"

	"github.com/ferrybook/mayfly/internal/base/text"
)

// A Gate knows the tokens that a server admits now. It is safe for concurrent use.
type Gate struct {
	list *atomic.Pointer[tokenList] // nil if there is no token
	own  map[digest]*Grant          // see Also
}

// Gate returns the server's gate. Whoever checks many calls keeps it.
func (s Security) Gate() Gate {
	given := func() *tokenList {
		if s.Tokens == "" {
			return &tokenList{tokens: []string{s.Token}, grants: map[digest]*Grant{digestOf(s.Token): unnamed()}}
		}
		l, _ := parseTokens(s.Tokens) // FromEnv has checked them, and a bad list admits nobody
		return l
	}
	switch {
	case s.Token == "":
		return Gate{}
	case s.TokenFile != "":
		return Gate{list: follow(func() *tokenList { return given().succeed(new(tokenList)) }, reloadTokens, s.TokenFile)}
	}
	g := Gate{list: new(atomic.Pointer[tokenList])}
	g.list.Store(given())
	return g
}

// Admit returns what the bearer of a token may do, or nil. It goes by the token's
// digest, so its running time reveals nothing about a right token, not even its length.
func (g Gate) Admit(token string) *Grant {
	if g.list == nil {
		return Anyone
	}
	d := digestOf(strings.TrimLeft(token, " "))
	return cmp.Or(g.list.Load().grants[d], g.own[d])
}

// Also returns a gate that admits one of the cluster's own tokens too, with some rights, whatever becomes of the operator's.
func (g Gate) Also(name, token string, rights ...Right) Gate {
	grant := &Grant{Name: name}
	for _, r := range rights {
		grant.permits = append(grant.permits, permit{right: r})
	}
	g.own = map[digest]*Grant{digestOf(token): grant}
	return g
}

type digest = [sha256.Size]byte

func digestOf(token string) digest { return sha256.Sum256(append(make([]byte, 0, 128), token...)) }

// A tokenList is never changed once a Gate has it.
type tokenList struct {
	tokens []string // in the order of their lines
	grants map[digest]*Grant
	text   string // that it was made from
}

func unnamed() *Grant { return &Grant{Name: "(unnamed)", permits: everything} }

// succeed has l take the place of another list. It takes over the grants that are the same in both, and revokes the rest.
func (l *tokenList) succeed(last *tokenList) *tokenList {
	for d, g := range l.grants {
		if was := last.grants[d]; was != nil && was.Name == g.Name && slices.Equal(was.permits, g.permits) {
			l.grants[d] = was
		} else {
			g.life, g.revoke = context.WithCancel(context.Background())
		}
	}
	for d, was := range last.grants {
		if l.grants[d] != was {
			//guard:revoked-token-ends-its-watches skip
			was.revoke()
		}
	}
	return l
}

func reloadTokens(last *tokenList, file ...[]byte) (*tokenList, error) {
	// A line is judged by the others. Taking one out must not bring another into doubt, for then nothing would be revoked.
	bare := slices.DeleteFunc(slices.Clone(last.tokens), func(token string) bool { return last.grants[digestOf(token)].Name != unnamed().Name })
	l, err := parseTokenFile(file[0], bare...)
	if err != nil {
		return nil, err
	}
	if _, err := parseTokenFile(file[0]); err != nil {
		slog.Error("the token file is in force, but no command will start with it", "err", err)
	}
	return l.succeed(last), nil
}

var comment = regexp.MustCompile(`(?m)(^|\r)[\t\pZ\x{feff}\x{200b}]*#[^\r\n]*`)

// parseTokenFile admits no comment or title as a token, nor one with a remark beside it, since anyone could guess that.
// It has no doubt of the trusted words, nor of a file that is nothing but a secret.
func parseTokenFile(file []byte, trusted ...string) (*tokenList, error) {
	l, err := parseTokens(string(comment.ReplaceAll(file, []byte("$1"))))
	if err == errBlank && comment.Match(file) {
		err = fmt.Errorf("%w (a line that begins with # is a comment)", err)
	}
	const advice = `begin a comment with #, or else write name=NAME allow=RIGHT,RIGHT token="SECRET" on one line (allow=all gives every right)`
	above := ""
	for i, line := range strings.Split(l.text, "\n") {
		switch line = text.Trim(line); {
		case l.grants[digestOf(line)] == nil:
		case strings.ContainsFunc(line, unicode.IsSpace):
			return l, fmt.Errorf("line %d has several words: %s", i+1, advice)
		case slices.Contains(trusted, line):
		//guard:heading-is-no-token false
		case line != text.Trim(string(file)) || beginsField(line):
			if doubt := doubtOf(line, above); doubt != "" {
				return l, fmt.Errorf("line %d would be a token with every right, but %s: %s", i+1, doubt, advice)
			}
		}
		above = line
	}
	return l, err
}

// madeSecret matches what `openssl rand -hex 32` makes, and nothing that anybody would type.
var madeSecret = regexp.MustCompile(`^[[:xdigit:]]{64,}$`)

// doubtOf says why a word that is alone on its line may not be meant as a token, given the line above it, or returns "".
func doubtOf(word, above string) string {
	switch secretAbove, _, _ := parseLine(above); {
	case !madeSecret.MatchString(word):
		return "may be a slip, since it is not a secret of 64 hexadecimal digits"
	case secretAbove != above && len(word) != len(secretAbove):
		return "may be the rest of the line above"
	}
	return ""
}

// beginsField reports whether a word may be all that is left of a line with rights.
func beginsField(word string) bool {
	return slices.ContainsFunc([]string{"name", "allow", "token"}, func(f string) bool { return strings.HasPrefix(f, strings.ToLower(word)) })
}

var errBlank = errors.New("the token is blank")

// parseTokens reads a token from each line. Its errors quote nothing, since any word may be a secret.
func parseTokens(lines string) (*tokenList, error) {
	l := &tokenList{grants: map[digest]*Grant{}, text: lines}
	for i, line := range strings.Split(lines, "\n") {
		if line = text.Trim(line); line == "" {
			continue
		}
		token, g, err := parseLine(line)
		if earlier := l.grants[digestOf(token)]; err == nil && earlier != nil && (earlier.Name != g.Name || !slices.Equal(earlier.permits, g.permits)) {
			err = errors.New("an earlier line has the same token, with another name or other rights")
		}
		if err != nil {
			return new(tokenList), fmt.Errorf("line %d: %w", i+1, err)
		}
		l.tokens, l.grants[digestOf(token)] = append(l.tokens, token), g
	}
	if len(l.tokens) == 0 {
		return l, errBlank
	}
	return l, nil
}

var (
	// meantAsGrant is loose, because a line that is taken for a bare token has every right.
	meantAsGrant = regexp.MustCompile(`(?i)(^|[\s\pZ,;"'{])(name|allow|token)(["']?[\s\pZ]*=|["']:|:[\s\pZ])`)
	field        = regexp.MustCompile(`^(?i)(name|allow|token)[\s\pZ]*=[\s\pZ]*(?:"([^"]*)"|'([^']*)'|((?:,[\s\pZ]*|[^\s\pZ"'“‘])+))(?:[\s\pZ]+(?:#.*)?|$)`)
	tokenName    = regexp.MustCompile(`^[\pL\pM\pN_.@-]+$`) // with its length, it would take every process 3 ms to compile
	routeName    = regexp.MustCompile(`^[A-Za-z0-9_-]*$`)

	errForm = errors.New("a token with rights is written on one line, as name=NAME allow=RIGHT,RIGHT token=SECRET, with each of the three once")
)

func parseLine(line string) (token string, g *Grant, err error) {
	//guard:mistyped-grant-is-no-token meantAsGrant.MatchString(line) => strings.HasPrefix(line, "name=") && strings.Contains(line, " token=")
	isGrant := meantAsGrant.MatchString(line)
	if isGrant {
		line = strings.ReplaceAll(line, "\t", " ")
	}
	if strings.ContainsFunc(line, unicode.IsControl) {
		return "", nil, errors.New("a token has a control character, which no request can carry (lines must end in LF or CRLF, and UTF-16 needs its byte-order mark)")
	}
	if !isGrant {
		return line, unnamed(), nil
	}
	fields := map[string]string{}
	for line != "" {
		m := field.FindStringSubmatch(line)
		if m == nil || fields[strings.ToLower(m[1])] != "" {
			return "", nil, errForm
		}
		fields[strings.ToLower(m[1])], line = text.Trim(m[2]+m[3]+m[4]), line[len(m[0]):]
	}
	if fields["name"] == "" || fields["allow"] == "" || fields["token"] == "" {
		return "", nil, errForm
	}
	if !tokenName.MatchString(fields["name"]) || utf8.RuneCountInString(fields["name"]) > 64 || fields["name"] == fields["token"] {
		return "", nil, errors.New("a name has up to 64 letters, digits and _.@- in UTF-8, and is logged, so it must not be the token")
	}
	g = &Grant{Name: fields["name"]}
	for i, word := range strings.Split(fields["allow"], ",") {
		p, err := parsePermit(text.Trim(word))
		if err != nil {
			return "", nil, fmt.Errorf("right %d of allow=: %w", i+1, err)
		}
		if g.permits = append(g.permits, p); includes[p.right] != "" {
			g.permits = append(g.permits, permit{includes[p.right], p.name, p.exact})
		}
	}
	return fields["token"], g, nil
}

// parsePermit reads RIGHT, RIGHT:NAME or RIGHT:PREFIX*.
func parsePermit(word string) (permit, error) {
	right, pattern, limited := strings.Cut(word, ":")
	escaped, starred := strings.CutSuffix(pattern, "*")
	name, err := url.PathUnescape(escaped)
	p := permit{Right(strings.ToLower(right)), name, limited && !starred && !strings.HasSuffix(name, "/")}
	switch ofStreams := p.right == StreamRead || p.right == StreamWrite; {
	case !slices.Contains(rights, p.right):
		return p, fmt.Errorf("it is none of %v", rights)
	case limited && (p.right == All || p.right == Monitor || p.right == Admin):
		return p, fmt.Errorf("%s cannot be limited to some names", p.right)
	case limited && pattern == "", strings.Contains(escaped, "*"):
		return p, errors.New("after the colon comes a name, or a prefix and then *")
	case ofStreams && (err != nil || strings.HasPrefix(name, "/")):
		return p, errors.New("a stream's path is written as it is in a URL after /v1/stream/, such as orders/*")
	case !ofStreams && !routeName.MatchString(escaped):
		return p, errors.New("a route's name has only letters, digits, _ and -")
	}
	return p, nil
}
