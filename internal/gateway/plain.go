package gateway

import (
	"bytes"
	"io"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/h2"
	"github.com/ferrybook/mayfly/internal/base/listener"
	"github.com/ferrybook/mayfly/internal/base/poller"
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
// request, or keeps for each connection (journal/decisions/gateway.md).
//
// It has one owner at a time. Its goroutine serves a request that must be waited for, and hands over to whoever will answer it.
// That one hands over to the poller, which serves the next by itself if it comes whole. So the goroutine is seldom woken.
type plainConn struct {
	*conn
	renewed time.Time // the deadlines
	out     *Reply    // that is on its way
	spent   bool      // an answer was the last, or could not be sent

	decide func(state.Outcome, error) // the method, bound once
	warm   *[plainBuffer]byte         // that ahead is in, between Fetch and Serve

	exchange
	buffer []byte
	back   chan func() // gives it to its goroutine: for a step that waits, or with nil for the next request
}

// servePlain answers requests for as long as they are plain, beginning with what the
// connection has read ahead. It reports whether there is another kind for net/http to go
// on with, which is then all still to be read from c.
func (g *Gateway) servePlain(c *conn) (more bool) {
	p := &plainConn{conn: c, buffer: c.ahead[:cap(c.ahead)], back: make(chan func(), 1)}
	p.decide = p.decided
	for p.awaitRequest() {
		head, plain := parsePlain(c.ahead)
		if !plain || !p.locate(head) {
			c.SetWriteDeadline(time.Time{}) // the last answer's may have passed
			return true
		}
		c.ahead = c.ahead[head.size:]
		p.serve(p.readBody(head.bodySize))
		for step := <-p.back; step != nil; step = <-p.back {
			step()
		}
		c.setHasty(false)
	}
	return false
}

// awaitRequest reports whether another request has begun to come.
func (p *plainConn) awaitRequest() bool {
	for skipped := 0; !p.spent; skipped++ {
		if len(p.ahead) == 0 {
			n, _ := p.Conn.Read(p.buffer)
			p.ahead = p.buffer[:n]
		}
		// Some clients end a POST's body with an empty line, which net/http skips too.
		if len(p.ahead) == 0 || p.ahead[0] != '\r' && p.ahead[0] != '\n' || p.method != http.MethodPost || skipped == len("\r\n\r\n") {
			return len(p.ahead) > 0
		}
		p.ahead = p.ahead[1:]
	}
	return false
}

// warmBuffers are what the poller reads into, where a connection's own would be cold.
var warmBuffers = sync.Pool{New: func() any { return new([plainBuffer]byte) }}

// Fetch is the first step of a [poller.Reader].
func (p *plainConn) Fetch() {
	p.warm = warmBuffers.Get().(*[plainBuffer]byte)
	n, _ := p.Conn.Read(p.warm[:])
	p.ahead = p.warm[:n]
}

// Serve is the second. It serves one whole plain request, and leaves anything else to the goroutine.
func (p *plainConn) Serve() {
	defer warmBuffers.Put(p.warm)
	data, handed := p.ahead, false
	p.ahead, p.warm = nil, nil
	defer func() {
		if !handed {
			p.back <- nil
		}
	}()
	defer p.survive()
	if h, plain := parsePlain(data); plain && h.size+h.bodySize == len(data) && p.locate(h) {
		p.serve(data[h.size:], nil)
		handed = true
	} else {
		p.ahead = append(p.buffer[:0], data...)
	}
}

// idles hands the connection to the poller, unless some of the next request is here.
func (p *plainConn) idles() bool {
	if p.socket == nil || len(p.ahead) > 0 {
		return false
	}
	p.socket.SetHasty(true)
	n, err := p.Conn.Read(p.buffer) // TLS may have read ahead
	p.ahead = p.buffer[:n]
	return n == 0 && err == poller.ErrEmpty && p.socket.OnReadable(p)
}

// locate finds a request's endpoint, and reports whether it can do without net/http.
func (p *plainConn) locate(h plainHead) bool {
	x := &p.exchange
	x.head = head{method: h.method, grant: p.authorize(h.authorization), source: h.source, keys: x.keys[:0], tags: h.tags, id: h.id}
	x.path, x.query, _ = strings.Cut(h.target, "?")
	if h.key != "" {
		x.keys = append(x.keys, h.key)
	}
	p.gateway.locate(x)
	return x.grant != nil && (x.endpoint == nil || x.endpoint.Serve == nil)
}

// serve sees to it that a request is answered, and waits only for the intake. It keeps none of body.
func (p *plainConn) serve(body []byte, unread error) {
	g, x := p.gateway, &p.exchange
	refusal := g.understand(x, body, unread)
	p.spent = unread != nil
	if refusal == nil && x.direct() {
		if refusal = g.dispatch(&x.call, p, p.decide); refusal == nil {
			return
		}
	}
	p.respond(refusal)
}

// respond has the goroutine wait for the answer, unless the call is refused already, and send it.
func (p *plainConn) respond(refusal error) {
	p.back <- func() {
		if p.render(func(out *Reply) { p.gateway.respond(&p.call, refusal, nil, out) }) {
			p.send()
		}
	}
}

// decided runs on the group client's loop. It answers there, unless there are other cores to do that.
func (p *plainConn) decided(o state.Outcome, err error) {
	g := p.gateway
	p.timing = g.backend.Timing()
	switch {
	case err != nil:
		g.leave(&p.call, err)
		p.respond(err)
	case runtime.GOMAXPROCS(0) > 1 || g.backend.Defer == nil:
		go p.answer(o)
	case p.renderOutcome(o):
		g.rendered.add(p, g.backend.Defer)
	}
}

func (p *plainConn) answer(o state.Outcome) {
	if p.renderOutcome(o) {
		p.send()
	}
}

func (p *plainConn) renderOutcome(o state.Outcome) bool {
	return p.render(func(out *Reply) { p.gateway.conclude(&p.call, p.gateway.tell(&p.call, o, nil, out), out) })
}

// render has write make out the answer, which is then to be sent. If that panics, it ends the connection instead.
func (p *plainConn) render(write func(*Reply)) (rendered bool) {
	p.out = spareReplies.Get().(*Reply)
	defer func() {
		if !rendered {
			p.sent(errInternal)
		}
	}()
	defer p.survive()
	write(p.out)
	now := time.Now()
	p.call = call{}
	p.renewDeadlines(now)
	p.out.wire = p.out.appendHead(p.out.wire[:0], now, p.spent)
	return true
}

// An outgoing list has the answers that the group client's loop has rendered, and has yet to send. Rendering and the kernel's
// TCP each push the other's code out of the processor's cache, so they are cheaper in runs than by turns.
type outgoing struct {
	conns []*plainConn
	flush func() // send, bound once
}

const longestRun = 32

func (o *outgoing) add(p *plainConn, atEndOfTurn func(func())) {
	switch o.conns = append(o.conns, p); len(o.conns) {
	case 1:
		atEndOfTurn(o.flush)
	case longestRun:
		o.send()
	}
}

func (o *outgoing) send() {
	for _, p := range o.conns {
		p.send()
	}
	clear(o.conns)
	o.conns = o.conns[:0]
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

func (p *plainConn) renewDeadlines(now time.Time) {
	if now.Sub(p.renewed) > renewEvery {
		p.renewed = now
		p.SetWriteDeadline(now.Add(listener.WriteTimeout))
		p.SetReadDeadline(now.Add(listener.IdleTimeout))
	}
}

// send never waits. What the socket has no room for is left to the goroutine.
func (p *plainConn) send() {
	r, body := p.out, p.out.json
	if len(body) <= smallBody {
		r.wire, body = append(r.wire, body...), nil
	}
	if rest := body; p.socket == nil || rest != nil {
		p.back <- func() { p.sendRest(r.wire, rest) }
		return
	}
	p.socket.SetHasty(true)
	if _, err := p.Write(r.wire); err != nil || p.socket.Unsent() == 0 {
		p.sent(err)
	} else {
		p.back <- func() { p.sendRest(nil, nil) }
	}
}

func (p *plainConn) sendRest(head, body []byte) {
	release := p.holdAnswer(len(body))
	err := p.flush()
	if err == nil {
		_, err = p.writeInParts(head)
	}
	if err == nil {
		_, err = p.writeInParts(body)
	}
	release()
	p.sent(err)
}

// sent lets the next request be served, or else ends the connection.
func (p *plainConn) sent(err error) {
	p.out.release()
	p.out = nil
	if p.spent = p.spent || err != nil; p.spent || !p.idles() {
		p.back <- nil
	}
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
