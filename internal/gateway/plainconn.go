package gateway

import (
	"io"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/listener"
	"github.com/ferrybook/mayfly/internal/base/poller"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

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

// Serve is the second. It serves one whole write or read, if that need not wait for the intake, and leaves anything else to the goroutine.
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
	h, plain := parsePlain(data)
	if plain && h.size+h.bodySize == len(data) && p.locate(h) && p.endpoint != nil && p.endpoint.Parse != nil && !p.gateway.intake.full() {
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
	p.spent = p.spent || p.gateway.stopping.Load()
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
