package httpclient

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"
)

const (
	maxIdle = time.Minute // less than a server lets a connection idle
	// maxDials bounds the dials to one server at a time, and twice that those to all. Dialling is dear,
	// so more would only wait for each other, and be late.
	maxDials = 64
	minDials = 8
	readSize = 64<<10 + 1<<10 // no power of two, so that the buffers of a run have different places in the cache
)

var errUnasked = errors.New("the server has sent more than an answer")

// A bank is the HTTP/1.1 connections to one server.
type bank struct {
	mu              sync.Mutex
	most, mostDials int
	all             map[*line]struct{}
	idle            []*line // the last is the likeliest to be in the processor's cache
	dialling        int
	retired         bool
}

// A line is one of them. Whoever starts an exchange writes to it, and whoever watches it takes the answer.
// It has no goroutine of its own, unless its socket needs one: see [Pool.watch].
type line struct {
	bank   *bank
	socket io.WriteCloser

	// Under the bank's lock.
	answer Answer // of the exchange that is under way, if any
	since  time.Time

	partial []byte // of the answer; the watcher's
}

// startHTTP1 begins an exchange, unless it would have to wait for another.
func (p *Pool) startHTTP1(s *server, request func() Request, answer Answer) bool {
	b, now := &s.http1, time.Now()
	b.mu.Lock()
	if n := len(b.idle) - 1; n >= 0 {
		l := b.idle[n]
		b.idle, l.answer, l.since = b.idle[:n], answer, now
		r := request() // under the lock, since the line may break, and so answer, as soon as that is free
		b.mu.Unlock()
		p.write(s, l, r)
		return true
	}
	defer b.mu.Unlock()
	if b.dialling >= b.mostDials || len(b.all)+b.dialling >= b.most {
		return false
	}
	b.dialling++
	go p.open(s, request, answer)
	return true
}

// Connect opens about so many HTTP/1.1 connections ahead of need, within the pool's limit.
func (p *Pool) Connect(connections int) {
	if p.version == 2 {
		return
	}
	var dialling sync.WaitGroup
	servers := *p.servers.Load()
	for _, s := range servers {
		dialling.Go(func() {
			b := &s.http1
			for range connections / len(servers) {
				b.mu.Lock()
				if len(b.all)+b.dialling >= b.most {
					b.mu.Unlock()
					return
				}
				b.dialling++
				b.mu.Unlock()
				p.open(s, func() Request { return pingRequest }, func(int, []byte, error) {})
				time.Sleep(time.Millisecond)
			}
		})
	}
	dialling.Wait()
}

// open makes a connection for an exchange.
func (p *Pool) open(s *server, request func() Request, answer Answer) {
	b := &s.http1
	l := &line{bank: b, answer: answer, since: time.Now()}
	c, err := p.dialHTTP1(s)
	var begin func()
	if err == nil {
		l.socket, begin, err = p.watch(c, l)
	}
	r := request()
	b.mu.Lock()
	if b.dialling--; err == nil {
		b.all[l] = struct{}{}
	}
	b.mu.Unlock()
	if err != nil {
		s.leaveOut()
		answer(0, nil, unsent(err))
		return
	}
	begin()
	p.write(s, l, r)
}

func (p *Pool) dialHTTP1(s *server) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
	defer cancel()
	return p.security.Dial(ctx, s.address)
}

var wires = sync.Pool{New: func() any { return new([]byte) }}

func (p *Pool) write(s *server, l *line, r Request) {
	wire := wires.Get().(*[]byte)
	defer wires.Put(wire)
	w := append(append(append((*wire)[:0], r.Method...), ' '), r.Path...)
	w = append(append(w, " HTTP/1.1\r\nHost: "...), s.address...)
	if p.authorization != "" {
		w = append(append(w, "\r\nAuthorization: "...), p.authorization...)
	}
	if r.Key != "" {
		w = append(append(w, "\r\nIdempotency-Key: "...), r.Key...)
	}
	if len(r.Body) > 0 {
		w = append(w, "\r\nContent-Type: application/json"...)
	}
	if r.Method != http.MethodGet {
		w = strconv.AppendInt(append(w, "\r\nContent-Length: "...), int64(len(r.Body)), 10)
	}
	*wire = append(append(w, "\r\n\r\n"...), r.Body...)
	if _, err := l.socket.Write(*wire); err != nil {
		l.end(err)
	}
}

// take is given what a read of the line has brought, or its error.
func (l *line) take(data []byte, err error) {
	if l.partial != nil {
		l.partial = append(l.partial, data...)
		data = l.partial
	}
	r, wrong := parse(data, err == io.EOF)
	switch {
	case wrong == nil:
		l.partial = nil
		l.answered(r)
	case wrong != io.ErrUnexpectedEOF:
		err = wrong
	case l.partial == nil:
		l.partial = bytes.Clone(data)
	}
	if err != nil {
		l.end(err)
	}
}

func (l *line) answered(r response) {
	b := l.bank
	b.mu.Lock()
	answer := l.answer
	_, open := b.all[l]
	again := open && answer != nil && !r.last && !b.retired
	if l.answer = nil; again {
		b.idle = append(b.idle, l)
	}
	b.mu.Unlock()
	if !again {
		l.end(errUnasked)
	}
	if answer != nil {
		answer(r.status, r.body, nil)
	}
}

// end closes the line, and fails its exchange.
func (l *line) end(err error) {
	b := l.bank
	b.mu.Lock()
	answer := l.answer
	_, open := b.all[l]
	delete(b.all, l)
	if l.answer = nil; answer == nil {
		b.idle = slices.DeleteFunc(b.idle, func(other *line) bool { return other == l })
	}
	b.mu.Unlock()
	if open {
		l.socket.Close()
	}
	if answer != nil {
		answer(0, nil, err)
	}
}

// endThose ends the lines that are chosen, with the bank locked.
func (b *bank) endThose(err error, chosen func(*line) bool) {
	var lines []*line
	b.mu.Lock()
	for l := range b.all {
		if chosen(l) {
			lines = append(lines, l)
		}
	}
	b.idle = slices.DeleteFunc(b.idle, chosen)
	b.mu.Unlock()
	for _, l := range lines {
		l.end(err)
	}
}

// tend gives up the exchanges that take too long, and all of them if the server vanishes. It returns once the bank is retired and empty.
func (s *server) tend() {
	b := &s.http1
	for tick, done := time.Tick(timeout/24), false; !done; {
		present := s.balancer.Present(s.number)
		select {
		case <-present.Done():
			b.endThose(context.Cause(present), func(*line) bool { return true })
		case now := <-tick:
			b.endThose(os.ErrDeadlineExceeded, func(l *line) bool {
				return l.answer != nil && now.Sub(l.since) > timeout || now.Sub(l.since) > maxIdle
			})
		}
		b.mu.Lock()
		done = b.retired && len(b.all)+b.dialling == 0
		b.mu.Unlock()
	}
}

func (b *bank) retire() {
	b.mu.Lock()
	b.retired = true
	b.mu.Unlock()
	b.endThose(net.ErrClosed, func(l *line) bool { return l.answer == nil })
}

// readLine reads a socket on a goroutine of its own.
func readLine(c net.Conn, l *line) {
	for buffer := make([]byte, 2<<10); ; {
		n, err := c.Read(buffer)
		if l.take(buffer[:n], err); err != nil {
			return
		}
	}
}

type response struct {
	status int
	body   []byte
	last   bool // the connection takes no other request
}

// parse reads an answer, or returns io.ErrUnexpectedEOF if more of it is to come.
// It reads what a gateway sends by itself, and leaves any other shape to net/http.
func parse(data []byte, closed bool) (response, error) {
	head, body, whole := bytes.Cut(data, []byte("\r\n\r\n"))
	if !whole {
		return response{}, io.ErrUnexpectedEOF
	}
	if _, length, sized := bytes.Cut(head, []byte("\r\nContent-Length: ")); sized && bytes.HasPrefix(head, []byte("HTTP/1.1 ")) && !bytes.Contains(head, []byte("\r\nConnection:")) {
		length, _, _ = bytes.Cut(length, []byte("\r"))
		size, badSize := strconv.Atoi(string(length))
		status, badStatus := strconv.Atoi(string(head[9:12]))
		switch {
		case badSize != nil || badStatus != nil || size > maxBody || len(body) > size:
			return response{}, errUnasked
		case len(body) < size:
			return response{}, io.ErrUnexpectedEOF
		}
		return response{status: status, body: body}, nil
	}
	resp, err := http.ReadResponse(bufio.NewReader(bytes.NewReader(data)), nil)
	if err != nil {
		return response{}, err
	}
	chunked := resp.TransferEncoding != nil
	if chunked && !bytes.HasSuffix(data, []byte("\r\n\r\n")) || !chunked && resp.ContentLength < 0 && !closed {
		return response{}, io.ErrUnexpectedEOF
	}
	body, err = io.ReadAll(resp.Body)
	return response{resp.StatusCode, body, resp.Close}, err
}
