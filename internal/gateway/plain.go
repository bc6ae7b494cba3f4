package gateway

import (
	"bytes"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/ferrybook/mayfly/internal/base/h2"
	"github.com/ferrybook/mayfly/internal/base/listener"
	"github.com/ferrybook/mayfly/internal/proto/state"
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
	method, target           string
	authorization, key, tags string
	size, bodySize           int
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
	var host, length, connection string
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
			once = &host
		case is("Content-Length"):
			once = &length
		case is("Authorization"):
			once = &h.authorization
		case is("Idempotency-Key"):
			once = &h.key
		case is("If-None-Match") && h.method == http.MethodGet:
			once = &h.tags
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
	return h, staysOpen && host != "" && httpguts.ValidHostHeader(host)
}

func plainMethod(m string) bool {
	return m == http.MethodGet || m == http.MethodPost || m == http.MethodPut || m == http.MethodDelete
}

func plainTarget(t string) bool {
	return strings.HasPrefix(t, "/") && !strings.HasPrefix(t, "//") && printable(t) &&
		!strings.ContainsAny(t, " #%") && !strings.Contains(t, "://")
}

func printable(s string) bool {
	for i := range len(s) {
		if s[i] < ' ' || s[i] > '~' {
			return false
		}
	}
	return true
}

// A plainConn is an HTTP/1.1 connection on which every request so far has been plain,
// and has borne the token. Serving those needs little of what net/http does for each
// request, or keeps for each connection (journal/gateway.md).
type plainConn struct {
	*conn
	exchange
	renewed time.Time // the deadlines

	// What the courier brings, and the sign that it has.
	outcome state.Outcome
	err     error
	decided chan struct{}
	decide  func(state.Outcome, error)
}

// servePlain answers requests for as long as they are plain, beginning with what the
// connection has read ahead. It reports whether there is another kind for net/http to go
// on with, which is then all still to be read from c.
func (g *Gateway) servePlain(c *conn) (more bool) {
	p := &plainConn{conn: c, decided: make(chan struct{}, 1)}
	p.decide = func(o state.Outcome, err error) {
		p.outcome, p.err = o, err
		p.decided <- struct{}{}
	}
	buffer := c.ahead[:cap(c.ahead)]
	for {
		if len(c.ahead) == 0 {
			n, _ := c.Conn.Read(buffer)
			c.ahead = buffer[:n]
		}
		if len(c.ahead) == 0 {
			return false
		}
		head, plain := parsePlain(c.ahead)
		if !plain || !c.authorize(head.authorization) || !p.locate(head) {
			c.SetWriteDeadline(time.Time{}) // the last answer's may have passed
			return true
		}
		c.ahead = c.ahead[head.size:]
		err := p.serve(head)
		if err != nil {
			return false
		}
	}
}

// locate finds a request's endpoint, and reports whether it can do without net/http.
func (p *plainConn) locate(h plainHead) bool {
	x := &p.exchange
	x.head = head{method: h.method, authorized: true, keys: x.keys[:0], tags: h.tags}
	x.path, x.query, _ = strings.Cut(h.target, "?")
	if h.key != "" {
		x.keys = append(x.keys, h.key)
	}
	p.gateway.locate(x)
	return x.endpoint == nil || x.endpoint.Serve == nil
}

// serve answers one request. It fails if the connection is of no more use.
func (p *plainConn) serve(h plainHead) error {
	g, x := p.gateway, &p.exchange
	body, unread := p.readBody(h.bodySize)
	refusal := g.understand(x, body, unread)
	direct := refusal == nil && x.direct()
	if direct {
		refusal = g.dispatch(&x.call, p.decide)
	}
	if direct && refusal == nil {
		<-p.decided
	}

	out := spareReplies.Get().(*Reply)
	defer out.release()
	switch {
	case refusal != nil:
	case direct:
		refusal = g.tell(&x.call, p.outcome, p.err, out)
		p.outcome = state.Outcome{} // it points into a whole letter
	default:
		refusal = g.answer(&x.call, nil, out)
	}
	g.conclude(&x.call, refusal, out)
	x.call = call{}
	err := p.send(out, unread != nil)
	if err != nil {
		return err
	}
	return unread
}

func (p *plainConn) readBody(size int) ([]byte, error) {
	if size <= len(p.ahead) {
		body := p.ahead[:size]
		p.ahead = p.ahead[size:]
		return body, nil
	}
	p.SetReadDeadline(time.Now().Add(listener.ReadTimeout))
	p.renewed = time.Time{}
	return p.receive(io.LimitReader(p.conn, int64(size)), int64(size), maxBody)
}

func (p *plainConn) send(r *Reply, last bool) error {
	now := time.Now()
	if now.Sub(p.renewed) > renewEvery {
		p.renewed = now
		p.SetWriteDeadline(now.Add(listener.WriteTimeout))
		p.SetReadDeadline(now.Add(listener.IdleTimeout))
	}
	r.wire = r.appendHead(r.wire[:0], now, last)
	if len(r.json) <= smallBody {
		r.wire = append(r.wire, r.json...)
		_, err := p.Conn.Write(r.wire)
		return err
	}
	defer p.holdAnswer(len(r.json))()
	_, err := p.Conn.Write(r.wire)
	if err == nil {
		_, err = p.Conn.Write(r.json)
	}
	return err
}

// appendHead appends the answer's head, in HTTP/1.1.
func (r *Reply) appendHead(b []byte, now time.Time, last bool) []byte {
	b = strconv.AppendInt(append(b, "HTTP/1.1 "...), int64(r.status), 10)
	b = append(append(b, ' '), http.StatusText(r.status)...)
	b = append(append(b, "\r\nDate: "...), dateOf(now)...)
	if r.status != http.StatusNotModified && r.status != http.StatusNoContent {
		b = strconv.AppendInt(append(b, "\r\nContent-Length: "...), int64(len(r.json)), 10)
	}
	for _, f := range r.appendHeaders(make([]h2.Field, 0, 4)) {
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
