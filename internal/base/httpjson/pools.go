package httpjson

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// linger is how long a late answer is still read, so that its connection can be kept.
	linger = 10 * time.Second
	// maxLingering bounds the calls of one server for which that is done, and maxLate the bytes of each.
	maxLingering, maxLate = 16, 1 << 20
	// maxBundles bounds the bundles of one server.
	maxBundles = 4
)

// pools keep each server's connections apart, so that all can be passed over while they are in doubt.
//
// A kept connection leads to whoever had the address when it was made. That may have been another machine, which
// would go on answering. Or it has died since, behind a proxy that keeps the connection open. Only a new one has a new lookup.
//
// But a silent server is more often a starved one, and a connection costs it several times what a call does. So a
// call whose time is up keeps its connection until the answer comes, and lateness closes nothing.
type pools struct {
	model  *http.Transport
	ward   *ward    // nil if the client has none
	polite bool     // see [Client.Polite]
	all    sync.Map // of *pool, by host:port
}

type pool struct {
	mu        sync.Mutex
	bundles   []*bundle
	lingering map[*http.Request]context.CancelCauseFunc
	settled   chan struct{} // is closed when the last of those is over; nil if there is none
}

// A bundle is some connections to one server that share their fate.
type bundle struct {
	*http.Transport
	answers uint64
	doubted bool // a call has met silence, and no answer has come since it was made
}

type outcome struct {
	resp *http.Response
	err  error
}

func (ps *pools) RoundTrip(req *http.Request) (*http.Response, error) {
	if ps.model.DisableKeepAlives {
		return ps.model.RoundTrip(req)
	}
	found, ok := ps.all.Load(req.URL.Host)
	if !ok {
		found, _ = ps.all.LoadOrStore(req.URL.Host, &pool{lingering: map[*http.Request]context.CancelCauseFunc{}})
	}
	p, caller := found.(*pool), req.Context()
	//guard:polite-call-waits-for-late-answer false
	if ps.polite && !p.awaitSettled(caller) {
		return nil, fmt.Errorf("%s owes an answer: %w", req.URL.Host, context.Cause(caller))
	}
	b, before := p.choose(ps.model)
	if _, limited := caller.Deadline(); !limited || caller.Err() != nil {
		return p.call(b, req)
	}

	var sent atomic.Bool
	ctx, end := context.WithCancelCause(context.WithoutCancel(caller))
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { sent.Store(true) }})
	done := make(chan outcome, 1)
	go func() {
		resp, err := p.call(b, req.WithContext(ctx))
		done <- outcome{resp, err}
	}()
	select {
	case got := <-done:
		context.AfterFunc(caller, func() { end(context.Cause(caller)) }) // which ends the reading of its body
		return got.resp, got.err
	case <-caller.Done():
	}
	// A connection that is still being made is kept in any case.
	//guard:late-answer-costs-no-connection true
	if caller.Err() != context.DeadlineExceeded || !sent.Load() && !ps.polite || !p.keep(b, before, req, end) {
		end(nil)
	}
	go func() {
		defer time.AfterFunc(linger, func() { end(nil) }).Stop()
		if got := <-done; got.err == nil {
			ps.ward.acquit(req.URL.Host)
			io.CopyN(io.Discard, got.resp.Body, maxLate)
			got.resp.Body.Close()
		}
		end(nil)
		p.forget(b, req)
	}()
	return nil, context.Cause(caller)
}

// choose returns the first bundle that is not in doubt, and how many answers it has had.
func (p *pool) choose(model *http.Transport) (*bundle, uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.IndexFunc(p.bundles, func(b *bundle) bool { return !b.doubted })
	if i < 0 {
		if len(p.bundles) < maxBundles {
			p.bundles = append(p.bundles, &bundle{Transport: model.Clone()})
		}
		i = len(p.bundles) - 1
	}
	return p.bundles[i], p.bundles[i].answers
}

func (p *pool) call(b *bundle, req *http.Request) (*http.Response, error) {
	resp, err := b.RoundTrip(req)
	switch {
	case err == nil && isFromAnother(resp):
		resp.Body = lastBody{resp.Body, p}
	case err == nil:
		p.mu.Lock()
		defer p.mu.Unlock()
		b.answers, b.doubted = b.answers+1, false
	}
	return resp, err
}

// keep is told of a call that has met silence, and reports whether it may linger.
func (p *pool) keep(b *bundle, answersBefore uint64, req *http.Request, end context.CancelCauseFunc) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if b.doubted = b.doubted || b.answers == answersBefore; len(p.lingering) >= maxLingering {
		return false
	}
	if p.lingering[req] = end; p.settled == nil {
		p.settled = make(chan struct{})
	}
	return true
}

// forget is told that such a call is over. If its bundle is still in doubt, that goes with it.
func (p *pool) forget(b *bundle, req *http.Request) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.lingering[req] == nil {
		return
	}
	if delete(p.lingering, req); len(p.lingering) == 0 {
		close(p.settled)
		p.settled = nil
	}
	if b.doubted {
		p.bundles = slices.DeleteFunc(p.bundles, func(other *bundle) bool { return other == b })
		go b.CloseIdleConnections()
	}
}

// awaitSettled reports whether no call lingers, before ctx is done.
func (p *pool) awaitSettled(ctx context.Context) bool {
	p.mu.Lock()
	settled := p.settled
	p.mu.Unlock()
	if settled == nil {
		return true
	}
	select {
	case <-settled:
		return true
	case <-ctx.Done():
		return false
	}
}

// close drops the connections for which no caller waits.
func (p *pool) close() {
	p.mu.Lock()
	bundles := slices.Clone(p.bundles)
	for _, end := range p.lingering {
		end(nil)
	}
	p.mu.Unlock()
	for _, b := range bundles {
		b.CloseIdleConnections()
	}
}

// isFromAnother reports whether an answer is the refusal of another machine or instance, or of a program that is not Mayfly.
func isFromAnother(resp *http.Response) bool {
	return resp.StatusCode == http.StatusMisdirectedRequest || resp.StatusCode/100 != 2 && resp.Header.Get(protocolHeader) == ""
}

// A lastBody takes its connection, and the idle ones, with it.
type lastBody struct {
	io.ReadCloser
	pool *pool
}

func (b lastBody) Close() error {
	defer b.pool.close()
	return b.ReadCloser.Close()
}

func (ps *pools) CloseIdleConnections() {
	for _, p := range ps.all.Range {
		p.(*pool).close()
	}
}
