package httpjson

import (
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
)

// pools keep each server's connections apart, so that all can be dropped once they are in doubt.
//
// A kept connection leads to whoever had the address when it was made. That may have been another machine, which
// would go on answering. Or it has died since, behind a proxy that keeps the connection open. Only a new one has a new lookup.
type pools struct {
	model *http.Transport
	all   sync.Map // of *pool, by host:port
}

type pool struct {
	*http.Transport
	answers atomic.Uint64
	// doubted is what answers was when its connections were last dropped for silence. To do that
	// again would only end the handshakes that a starved server has yet to come to.
	doubted atomic.Uint64
}

func (ps *pools) RoundTrip(req *http.Request) (*http.Response, error) {
	if ps.model.DisableKeepAlives {
		return ps.model.RoundTrip(req)
	}
	found, ok := ps.all.Load(req.URL.Host)
	if !ok {
		found, _ = ps.all.LoadOrStore(req.URL.Host, &pool{Transport: ps.model.Clone()})
	}
	p := found.(*pool)
	before := p.answers.Load()
	resp, err := p.RoundTrip(req)
	switch {
	case err == nil && isFromAnother(resp):
		resp.Body = lastBody{resp.Body, p}
	case err == nil:
		p.answers.Add(1)
	case req.Context().Err() == context.DeadlineExceeded && p.answers.Load() == before && p.doubted.Swap(before) != before:
		p.CloseIdleConnections()
	}
	return resp, err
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
	defer b.pool.CloseIdleConnections()
	return b.ReadCloser.Close()
}

func (ps *pools) CloseIdleConnections() {
	for _, p := range ps.all.Range {
		p.(*pool).CloseIdleConnections()
	}
}
