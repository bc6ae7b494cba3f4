package balancer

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

// ErrSilent is why an attempt was ended that had waited too long for its server.
var ErrSilent = errors.New("the gateway is silent")

// An Attempt is one request to one server. It is ended by silence, and never by how long an answer takes to arrive.
//
// It also ends if the server vanishes, unless that would lose part of an answer:
// on a slow link the pings may only be waiting behind it.
type Attempt struct {
	Context context.Context // for the request
	Held    atomic.Bool     // the caller keeps some lines until more follow

	caller  context.Context
	cancel  context.CancelCauseFunc
	timer   *time.Timer // runs only while the server is waited on
	partial atomic.Bool // a line, or a whole answer, has come in part

	mu      sync.Mutex
	unwatch func() bool
}

// Attempt begins one, whose answer must begin within a time. It must be closed. With a nil Balancer, no server vanishes.
func (b *Balancer) Attempt(ctx context.Context, server int, within time.Duration) *Attempt {
	a := &Attempt{caller: ctx}
	a.Context, a.cancel = context.WithCancelCause(ctx)
	a.timer = time.AfterFunc(within, func() { a.cancel(ErrSilent) })
	if b != nil {
		a.watch(b, server)
	}
	return a
}

func (a *Attempt) watch(b *Balancer, server int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.Context.Err() != nil {
		return
	}
	present := b.Present(server)
	a.unwatch = context.AfterFunc(present, func() {
		if a.partial.Load() || a.Held.Load() {
			a.watch(b, server)
		} else {
			a.cancel(context.Cause(present))
		}
	})
}

// Close ends the attempt.
func (a *Attempt) Close() {
	a.timer.Stop()
	a.cancel(nil)
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.unwatch != nil {
		a.unwatch()
	}
}

// Explain returns why the attempt was ended, if it was, and otherwise err. The cause of the caller's
// context is left out: it may be another call's refusal, and would be taken for this one's.
func (a *Attempt) Explain(err error) error {
	cause := context.Cause(a.Context)
	//guard:cause-of-context-is-no-refusal cmp.Or(a.caller.Err(), cause, err) => cmp.Or(cause, err)
	return cmp.Or(a.caller.Err(), cause, err)
}

// Send returns an answer whose body may be silent for so long. That of a stream is made of lines.
func (a *Attempt) Send(do func(*http.Request) (*http.Response, error), req *http.Request, silence time.Duration, stream bool) (*http.Response, error) {
	resp, err := do(req)
	if a.timer.Stop(); err != nil {
		return nil, a.Explain(err)
	}
	a.partial.Store(!stream)
	resp.Body = &watchedBody{resp.Body, a, silence, stream}
	return resp, nil
}

type watchedBody struct {
	io.ReadCloser
	attempt *Attempt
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
		err = a.Explain(err)
	}
	return n, err
}

// PingHTTP sends a request for a path that does not exist, which a gateway refuses without asking any route.
func PingHTTP(do func(*http.Request) (*http.Response, error), req *http.Request) error {
	resp, err := do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode >= 500 {
		return errors.New("a proxy answered " + resp.Status)
	}
	_, err = io.Copy(io.Discard, resp.Body)
	return err
}
