package httpclient

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sys/unix"
)

const (
	maxIdle = time.Minute // less than a server lets a connection idle
	// maxDials bounds the dials to one server at a time. Dialling is dear, and a
	// burst of it would feed the delay that caused it.
	maxDials   = 64
	bufferSize = 2 << 10 // nearly every request and answer fits
)

func (p *Pool) newHTTP1(s *server, connections int) *fasthttp.HostClient {
	return &fasthttp.HostClient{
		Addr:                      s.address,
		Dial:                      func(string) (net.Conn, error) { return p.dialHTTP1(s) },
		MaxConns:                  connections,
		ConnPoolStrategy:          fasthttp.LIFO, // its buffers are the likeliest to be in the processor's cache
		MaxIdemponentCallAttempts: 1,
		MaxIdleConnDuration:       maxIdle,
		ReadTimeout:               timeout,
		ReadBufferSize:            bufferSize,
		WriteBufferSize:           bufferSize,
		MaxResponseBodySize:       maxBody,
		NoDefaultUserAgentHeader:  true,
		DisablePathNormalizing:    true,
	}
}

func (p *Pool) dialHTTP1(s *server) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
	defer cancel()
	c, err := p.security.Dial(ctx, s.address)
	if err != nil {
		return nil, unsent(err)
	}
	s.open.Add(1)
	// Closing a connection is the only way to end the exchange that waits on it.
	forget := context.AfterFunc(s.balancer.Present(s.number), func() { c.Close() })
	return &counted{c, sync.OnceFunc(func() {
		forget()
		s.open.Add(-1)
	})}, nil
}

type counted struct {
	net.Conn
	uncount func()
}

func (c *counted) Close() error {
	c.uncount()
	return c.Conn.Close()
}

// reserveDescriptors has the kernel size the process's table of files now. Each time
// that it doubles the table later, it holds up every thread that wants a socket until
// all the machine's cores have passed a quiet point, which on a busy one takes long.
func reserveDescriptors(n int) {
	fd, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, n)
	if err == nil {
		unix.Close(fd)
	}
}

// An exchange is one request over HTTP/1.1, on its way to a goroutine.
type exchange struct {
	server  *server
	request func() Request
	answer  Answer
}

// startHTTP1 begins an exchange, unless it would have to wait for a connection.
func (p *Pool) startHTTP1(x exchange) bool {
	s := x.server
	inUse := s.inUse.Add(1)
	if inUse > min(int64(s.http1.MaxConns), s.open.Load()+maxDials) {
		s.inUse.Add(-1)
		return false
	}
	select {
	case p.exchanges <- x:
	default:
		go p.work(x)
	}
	return true
}

// work makes one exchange after another, because growing a new goroutine's stack
// for each is dear. It allocates nothing for them: see clerk.
func (p *Pool) work(x exchange) {
	var (
		req       fasthttp.Request
		resp      fasthttp.Response
		err       error
		delivered = make(chan struct{}, 1)
	)
	deliver := func() {
		x.deliver(&resp, err)
		delivered <- struct{}{}
	}
	for more := true; more; x, more = <-p.exchanges {
		p.fill(&req, x.server, x.request())
		err = x.server.http1.Do(&req, &resp)
		x.server.inUse.Add(-1)
		p.handToClerk(deliver)
		<-delivered
	}
}

func (x exchange) deliver(resp *fasthttp.Response, err error) {
	if err == nil {
		x.answer(resp.StatusCode(), resp.Body(), nil)
		resp.ReleaseBody(2 * bufferSize)
		return
	}
	if errors.Is(err, ErrUnsent) {
		x.server.leaveOut()
	}
	x.server.http1.CloseIdleConnections() // if the server died, they are dead too
	x.answer(0, nil, err)
}

func (p *Pool) fill(req *fasthttp.Request, s *server, r Request) {
	req.Reset()
	req.Header.SetMethod(r.Method)
	req.Header.SetHost(s.address)
	req.SetRequestURI(r.Path)
	if p.authorization != "" {
		req.Header.Set("Authorization", p.authorization)
	}
	if r.Key != "" {
		req.Header.Set("Idempotency-Key", r.Key)
	}
	if len(r.Body) > 0 {
		req.Header.SetContentType("application/json")
		req.SetBodyRaw(r.Body)
	}
}
