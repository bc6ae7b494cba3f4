package gateway

import (
	"bytes"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/h2"
	"github.com/ferrybook/mayfly/internal/base/text"
)

const (
	// plainBuffer is what a connection reads into. Nearly every request fits whole.
	plainBuffer = 2 << 10
	// renewEvery is how often a busy connection's deadlines are moved on.
	renewEvery = time.Second
)

// A plainHead is the head of an HTTP/1.1 request that can be read in only one way, and
// that asks nothing of the protocol but one answer on a connection that stays open.
type plainHead struct {
	method, target               string
	authorization, key, tags, id string
	source                       auth.Source
	size, bodySize               int
}

// parsePlain reports whether data begins with a whole plain head. It refuses nothing:
// whatever it is not sure of is left to net/http.
func parsePlain(data []byte) (h plainHead, ok bool) {
	end := bytes.Index(data, []byte("\r\n\r\n"))
	if end < 0 {
		return h, false
	}
	h.size = end + len("\r\n\r\n")
	line, fields, _ := strings.Cut(string(data[:end]), "\r\n")
	line, ok = strings.CutSuffix(line, " HTTP/1.1")
	h.method, h.target, _ = strings.Cut(line, " ")
	if !ok || !plainMethod(h.method) || !plainTarget(h.target) {
		return h, false
	}
	var length, connection string
	for field := range strings.SplitSeq(fields, "\r\n") {
		name, value, _ := strings.Cut(field, ":")
		value = strings.Trim(value, " ")
		if value == "" || !httpguts.ValidHeaderFieldName(name) || !printable(value) {
			return h, false
		}
		is := func(known string) bool { return len(name) == len(known) && strings.EqualFold(name, known) }
		var once *string
		switch {
		case is("Host"):
			once = &h.source.Host
		case is("Origin"):
			once = &h.source.Origin
		case is("Sec-Fetch-Site"):
			once = &h.source.Site
		case is("Content-Length"):
			once = &length
		case is("Authorization"):
			once = &h.authorization
		case is("Idempotency-Key"):
			once = &h.key
		case is("If-None-Match") && h.method == http.MethodGet:
			once = &h.tags
		case is("X-Request-Id"):
			once = &h.id
		case is("Connection"):
			once = &connection
		case is("Transfer-Encoding"), is("Expect"), is("Trailer"), isCondition(h.method, name), is("Accept") && acceptsEvents(value):
			return h, false
		default:
			continue
		}
		if *once != "" {
			return h, false
		}
		*once = value
	}
	if length != "" {
		n, err := strconv.ParseUint(length, 10, 32)
		if err != nil || n > maxBody || n > 0 && h.method == http.MethodGet {
			return h, false
		}
		h.bodySize = int(n)
	}
	staysOpen := connection == "" || strings.EqualFold(connection, "keep-alive")
	return h, staysOpen && h.source.Host != "" && httpguts.ValidHostHeader(h.source.Host)
}

func plainMethod(m string) bool {
	return m == http.MethodGet || m == http.MethodPost || m == http.MethodPut || m == http.MethodPatch || m == http.MethodDelete
}

func plainTarget(t string) bool {
	return inTargets.Spells(t) && strings.HasPrefix(t, "/") && !strings.HasPrefix(t, "//") && !strings.Contains(t, "://")
}

var inTargets = text.AlphabetOf(func(c byte) bool { return ' ' < c && c <= '~' && c != '#' && c != '%' })

func printable(s string) bool {
	for i := range len(s) {
		if s[i] < ' ' || s[i] > '~' {
			return false
		}
	}
	return true
}

// appendHead appends the answer's head, in HTTP/1.1.
func (r *Reply) appendHead(b []byte, now time.Time, last bool) []byte {
	b = strconv.AppendInt(append(b, "HTTP/1.1 "...), int64(r.status), 10)
	b = append(append(b, ' '), http.StatusText(r.status)...)
	b = append(append(b, "\r\nDate: "...), dateOf(now)...)
	if r.status != http.StatusNotModified && r.status != http.StatusNoContent {
		b = strconv.AppendInt(append(b, "\r\nContent-Length: "...), int64(len(r.json)), 10)
	}
	for _, f := range r.appendHeaders(make([]h2.Field, 0, usualFields)) {
		b = append(appendCanonical(append(b, "\r\n"...), f.Name), ": "...)
		b = append(b, f.Value...)
	}
	if last {
		b = append(b, "\r\nConnection: close"...)
	}
	return append(b, "\r\n\r\n"...)
}

// appendCanonical appends a header's name, which is in lower case, with its words in capitals.
func appendCanonical(b []byte, name string) []byte {
	start := len(b)
	b = append(b, name...)
	for i := start; i < len(b); i++ {
		if (i == start || b[i-1] == '-') && 'a' <= b[i] && b[i] <= 'z' {
			b[i] -= 'a' - 'A'
		}
	}
	return b
}

// A date is one second's Date header.
type date struct {
	second int64
	text   string
}

var latestDate atomic.Pointer[date]

func dateOf(now time.Time) string {
	d := latestDate.Load()
	if d == nil || d.second != now.Unix() {
		d = &date{now.Unix(), now.UTC().Format(http.TimeFormat)}
		latestDate.Store(d)
	}
	return d.text
}
