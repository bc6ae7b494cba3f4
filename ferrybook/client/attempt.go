package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// tryTimeout is a little over the 10 s that a gateway waits at most.
	tryTimeout = 12 * time.Second
	// silentFor is how long a stream is waited on. A gateway sends something every 3 s while it can serve one.
	silentFor = 5 * time.Second
)

var errSilent = errors.New("the gateway is silent")

// An attempt is one request to one gateway. It is ended by silence, and never by how long an answer takes to arrive.
//
// It also ends if the gateway's pings go unanswered, unless that would lose part of an answer:
// on a slow link they may only be waiting behind it.
type attempt struct {
	client  *Client
	gateway int
	caller  context.Context
	ctx     context.Context
	cancel  context.CancelCauseFunc
	timer   *time.Timer // runs only while the gateway is waited on

	// A line or a whole answer has come in part, and the caller keeps some lines until more follow.
	partial, held atomic.Bool

	mu      sync.Mutex
	unwatch func() bool
}

// attempt begins one, whose answer must begin within a time. It must be closed.
func (c *Client) attempt(ctx context.Context, gateway int, within time.Duration) *attempt {
	a := &attempt{client: c, gateway: gateway, caller: ctx}
	a.ctx, a.cancel = context.WithCancelCause(ctx)
	a.timer = time.AfterFunc(within, func() { a.cancel(errSilent) })
	a.watch()
	return a
}

func (a *attempt) watch() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.ctx.Err() != nil {
		return
	}
	present := a.client.balancer.Present(a.gateway)
	a.unwatch = context.AfterFunc(present, func() {
		if a.partial.Load() || a.held.Load() {
			a.watch()
		} else {
			a.cancel(context.Cause(present))
		}
	})
}

func (a *attempt) close() {
	a.timer.Stop()
	a.cancel(nil)
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.unwatch != nil {
		a.unwatch()
	}
}

// explain returns why the attempt was ended, if it was, and otherwise err. The cause of the caller's
// context is left out: it may be another call's refusal, and would be taken for this one's.
func (a *attempt) explain(err error) error {
	cause := context.Cause(a.ctx)
	//guard:cause-of-context-is-no-refusal cmp.Or(a.caller.Err(), cause, err) => cmp.Or(cause, err)
	return cmp.Or(a.caller.Err(), cause, err)
}

// request returns a request for the gateway, with the token.
func (a *attempt) request(method, path string, body io.Reader) (*http.Request, error) {
	req, err := http.NewRequestWithContext(a.ctx, method, a.client.cfg.Gateways[a.gateway]+path, body)
	if err == nil {
		a.client.authorize(req)
	}
	return req, err
}

// send returns an answer whose body may be silent for so long. That of a stream is made of lines.
func (a *attempt) send(req *http.Request, silence time.Duration, stream bool) (*http.Response, error) {
	resp, err := a.client.cfg.HTTP.Do(req)
	if a.timer.Stop(); err != nil {
		return nil, a.explain(err)
	}
	a.partial.Store(!stream)
	resp.Body = &watchedBody{resp.Body, a, silence, stream}
	return resp, nil
}

type watchedBody struct {
	io.ReadCloser
	attempt *attempt
	silence time.Duration
	stream  bool
}

func (b *watchedBody) Read(p []byte) (int, error) {
	a := b.attempt
	a.timer.Reset(b.silence)
	n, err := b.ReadCloser.Read(p)
	if a.timer.Stop(); n > 0 && b.stream {
		a.partial.Store(p[n-1] != '\n')
	}
	if err != nil && err != io.EOF {
		err = a.explain(err)
	}
	return n, err
}
