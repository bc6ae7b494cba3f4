// Package client books seats through Ferrybook's gateways.
//
// It gives every write an idempotency key, and repeats a call with that key, on
// one gateway after another, until the answer is decided. So a write ends in one
// of three ways:
//
//   - no error: it took effect, once;
//   - an [*UndecidedError]: it may or may not take effect, or may have already.
//     Repeat it with [WithKey] to find out;
//   - any other error: it did not take effect, and never will. A refusal is a
//     [*Problem], and matches one of this package's Err values under [errors.Is].
//     Only [ErrJourneyBroken] has taken effect, on all but a lost leg.
//
// An UndecidedError wraps what went wrong last, which may be a Problem too, so
// look for it first.
//
// Given several gateways, it spreads calls over them, and keeps away from any that
// is slow or has vanished: see [Client.Avoided].
package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"unicode"

	"github.com/ferrybook/mayfly/internal/base/text"
	"github.com/ferrybook/mayfly/internal/base/wary"
	"github.com/ferrybook/mayfly/internal/health/balancer"
)

const (
	// tryTimeout is a little over the 10 s that a gateway waits at most.
	tryTimeout = 12 * time.Second
	firstPause = 20 * time.Millisecond
	lastPause  = time.Second
	maxAnswer  = 64 << 20
)

// Config says how to reach a cluster.
type Config struct {
	// Gateways lists URLs, such as "https://book.example.com". A bare host:port
	// means plain HTTP.
	Gateways []string
	// Token is the cluster's MAYFLY_TOKEN, if it has one.
	Token string
	// Patience is how long one call is tried. The default is 30 seconds. An answer
	// that has begun to arrive by then is read for as long as it keeps coming.
	Patience time.Duration
	// HTTP, if set, makes the requests. The default uses HTTP/2 with any gateway
	// that it reaches directly, with TLS or without, and HTTP/1.1 where it must.
	HTTP *http.Client
	// Retrying, if set, is told why a call is about to be tried again.
	Retrying func(error)
}

// A Client is safe for concurrent use.
type Client struct {
	cfg      Config
	balancer *balancer.Balancer
	busy     []atomic.Int64 // the tries that each gateway has in hand
}

// New returns a client. It connects when it is first used.
func New(cfg Config) (*Client, error) {
	if len(cfg.Gateways) == 0 {
		return nil, errors.New("no gateway is given")
	}
	var gateways []string
	for _, g := range cfg.Gateways {
		base, err := text.GatewayURL(g)
		if err != nil {
			return nil, err
		}
		gateways = append(gateways, base)
	}
	cfg.Gateways, cfg.Patience = gateways, cmp.Or(cfg.Patience, 30*time.Second)
	if cfg.Token = text.Trim(cfg.Token); strings.ContainsFunc(cfg.Token, unicode.IsControl) {
		return nil, errors.New("the token has a control character, which no request can carry")
	}
	if cfg.HTTP == nil {
		cfg.HTTP = &http.Client{Transport: &wary.Transport{Base: newTransport()}}
	}
	cfg.HTTP = keepingMethods(*cfg.HTTP)
	c := &Client{cfg: cfg, busy: make([]atomic.Int64, len(gateways))}
	c.balancer = balancer.New(len(gateways), c.ping)
	return c, nil
}

// keepingMethods returns h, but without the redirects that turn a write into a
// GET, whose answer would be taken for the write's.
func keepingMethods(h http.Client) *http.Client {
	const maxRedirects = 10
	check := h.CheckRedirect
	h.CheckRedirect = func(next *http.Request, via []*http.Request) error {
		switch {
		case next.Method != via[0].Method || len(via) >= maxRedirects:
			return http.ErrUseLastResponse
		case check != nil:
			return check(next, via)
		}
		return nil
	}
	return &h
}

// Close stops watching the gateways, and drops the client's idle connections.
func (c *Client) Close() {
	c.balancer.Close()
	c.cfg.HTTP.CloseIdleConnections()
}

// A request is the same bytes on every try.
type request struct {
	method, path string
	key          string // of a write
	body         []byte
	// doubtful is set once any try with this key, by anyone, may have reached the
	// route. From then on only the route's own decision settles a write.
	doubtful bool
}

// do tries r until it is decided, and decodes a success into a T.
func do[T any](ctx context.Context, c *Client, r request) (T, error) {
	deadline := time.Now().Add(c.cfg.Patience)
	patient, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	var (
		none              T
		last              error // the latest failure that was not for lack of time
		gateway, failures int
	)
	for pause := firstPause; ; pause = min(2*pause, lastPause) {
		var answer T
		gateway = c.choose(failures, gateway)
		err := c.tryAt(ctx, gateway, min(tryTimeout, time.Until(deadline)), &r, &answer)
		p, _ := errors.AsType[*Problem](err)
		switch {
		case err == nil:
			return answer, nil
		case p != nil && p.settles():
			return none, p
		case p != nil && !p.passing(), untrusted(err):
			return none, r.failure(err)
		case ctx.Err() == nil && time.Now().Before(deadline):
			last = err
			failures++
			if c.cfg.Retrying != nil {
				c.cfg.Retrying(err)
			}
		}
		wait := pause
		if p != nil {
			wait = max(wait, p.retryAfter)
		}
		select {
		case <-time.After(wait + rand.N(wait/2)):
		case <-patient.Done():
			if last == nil {
				return none, r.failure(patient.Err())
			}
			return none, r.failure(fmt.Errorf("%w, after: %w", patient.Err(), last))
		}
	}
}

// failure returns the error for a call that ends without its route's decision.
// Even a plain refusal, such as a 401, says nothing about an earlier try.
func (r *request) failure(err error) error {
	if r.key != "" && r.doubtful {
		return &UndecidedError{Key: r.key, Err: err}
	}
	return err
}

func (c *Client) try(ctx context.Context, gateway int, within time.Duration, r *request, answer any) error {
	// net/http itself repeats a request whose connection broke, so one try can
	// be several sendings, and one that ends in a failed dial can have been sent.
	var sendings atomic.Int32
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { sendings.Add(1) }})
	a := c.balancer.Attempt(ctx, gateway, within)
	defer a.Close()
	req, err := c.request(a.Context, gateway, r.method, r.path, bytes.NewReader(r.body))
	if err != nil {
		return err
	}
	if r.key != "" {
		req.Header.Set("Idempotency-Key", r.key)
	}
	if r.body != nil {
		req.Header.Set("Content-Type", "application/json")
	}
	resp, err := a.Send(c.cfg.HTTP.Do, req, min(tryTimeout, c.cfg.Patience), false)
	if err != nil {
		r.doubtful = r.doubtful || sendings.Load() > 0 || !failedToConnect(err)
		return err
	}
	defer resp.Body.Close()
	err = r.decode(resp, answer)
	if p, ok := errors.AsType[*Problem](err); !ok || !p.turnedAway() || sendings.Load() > 1 {
		r.doubtful = true
	}
	return err
}

func failedToConnect(err error) bool {
	op, ok := errors.AsType[*net.OpError](err)
	return ok && op.Op == "dial" || untrusted(err)
}

func untrusted(err error) bool {
	_, ok := errors.AsType[*tls.CertificateVerificationError](err)
	return ok
}

// A headed answer has some of itself in headers.
type headed interface{ takeHeader(http.Header) }

var errNoIndex = errors.New("the answer to a write has no index, so it is not a gateway's")

func (r *request) decode(resp *http.Response, answer any) error {
	data, err := io.ReadAll(io.LimitReader(resp.Body, maxAnswer))
	if err != nil {
		return err
	}
	if resp.StatusCode/100 == 2 {
		if h, ok := answer.(headed); ok {
			h.takeHeader(resp.Header)
		}
		var place Place
		if r.key != "" && (json.Unmarshal(data, &place) != nil || place.Index == 0) {
			return errNoIndex
		}
		return json.Unmarshal(data, answer)
	}
	p := &Problem{}
	if json.Unmarshal(data, &struct {
		*Problem
		Next *uint64 `json:"next"`
	}{p, &p.next}) != nil || p.Code == "" { // a proxy's answer, perhaps
		*p = Problem{Detail: http.StatusText(resp.StatusCode)}
	} else if p.next > 0 {
		p.header = &resp.Header
	}
	p.Status = resp.StatusCode
	if seconds, err := strconv.ParseUint(resp.Header.Get("Retry-After"), 10, 16); err == nil {
		p.retryAfter = time.Duration(seconds) * time.Second
	}
	return p
}
