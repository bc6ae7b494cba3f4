package pool

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/ferrybook/mayfly/internal/link/quiet"
)

const (
	maxIdle    = 20 * time.Second // less than a server lets a connection idle
	bufferSize = 2 << 10          // nearly every request and answer fits
)

func (p *Pool) newHTTP1(address string, connections int) *fasthttp.HostClient {
	return &fasthttp.HostClient{
		Addr:                      address,
		Dial:                      p.dialHTTP1,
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

func (p *Pool) dialHTTP1(address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
	defer cancel()
	c, err := p.security.Dial(ctx, address)
	if err != nil {
		return nil, unsent(err)
	}
	return quiet.Conn(c), nil
}

// An exchange is one request over HTTP/1.1, on its way to a goroutine.
type exchange struct {
	server  *server
	request func() Request
	answer  Answer
}

// startHTTP1 begins an exchange, unless all of the server's connections are in use.
func (p *Pool) startHTTP1(x exchange) bool {
	if x.server.inUse.Add(1) > int64(x.server.http1.MaxConns) {
		x.server.inUse.Add(-1)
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
// for each is dear.
func (p *Pool) work(first exchange) {
	var (
		req  fasthttp.Request
		resp fasthttp.Response
	)
	p.exchange(first, &req, &resp)
	for x := range p.exchanges {
		p.exchange(x, &req, &resp)
	}
}

func (p *Pool) exchange(x exchange, req *fasthttp.Request, resp *fasthttp.Response) {
	s := x.server
	p.fill(req, s, x.request())
	err := s.http1.Do(req, resp)
	s.inUse.Add(-1)
	if err == nil {
		x.answer(resp.StatusCode(), resp.Body(), nil)
		resp.ReleaseBody(2 * bufferSize)
		return
	}
	if errors.Is(err, ErrUnsent) {
		s.leaveOut()
	}
	s.http1.CloseIdleConnections() // if the server died, they are dead too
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
