// Package client speaks the Durable Streams protocol, for Mayfly's own commands and tests. It repeats
// a call on one gateway after another until the answer is decided, and its appends take effect once.
package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/text"
	"github.com/ferrybook/mayfly/internal/health/balancer"
)

const (
	tryTimeout = 15 * time.Second // a gateway waits 10 s for a group, and 3 s more in a long poll
	firstPause = 20 * time.Millisecond
	lastPause  = time.Second
)

// Offsets that every stream has.
const (
	Beginning = "-1"
	Now       = "now"
)

// A Client is safe for concurrent use once its fields are set.
type Client struct {
	Gateways func() []string // URLs. A bare host:port means plain HTTP
	Token    string
	Patience time.Duration     // how long one call is tried, unless its answer is still arriving
	HTTP     http.RoundTripper // if not the default
	Retrying func(error)       // if set, is told why a call is about to be tried again

	turn     atomic.Uint32
	balancer *balancer.Balancer
}

// Watch has calls leave a gateway that has vanished. It comes before the first, and the gateways must not change afterwards.
// The pings need connections of their own, or they would wait behind a long append.
func (c *Client) Watch(pings http.RoundTripper) (stop func()) {
	gateways := c.Gateways()
	c.balancer = balancer.New(len(gateways), func(ctx context.Context, gateway int) error {
		r, err := c.request(ctx, http.MethodGet, gateways[gateway], "/v1/", nil, nil)
		if err != nil {
			return err
		}
		return balancer.PingHTTP(pings.RoundTrip, r)
	})
	return c.balancer.Close
}

// A Refusal is an answer that is no success.
type Refusal struct {
	Status int    `json:"-"`
	Code   string `json:"code"`
	Detail string `json:"detail"`
}

func (r *Refusal) Error() string {
	return cmp.Or(r.Detail, strconv.Itoa(r.Status)+" "+http.StatusText(r.Status))
}

// StatusOf returns the status with which a call was refused, or 0.
func StatusOf(err error) int {
	if r, ok := errors.AsType[*Refusal](err); ok {
		return r.Status
	}
	return 0
}

// An Answer is a success.
type Answer struct {
	Status int
	http.Header
	Body []byte
}

// Next returns the offset to go on from.
func (a Answer) Next() string { return a.Get("Stream-Next-Offset") }

// UpToDate reports whether a read has reached the stream's tail.
func (a Answer) UpToDate() bool { return a.Get("Stream-Up-To-Date") == "true" }

// Closed reports whether nothing will ever follow.
func (a Answer) Closed() bool { return a.Get("Stream-Closed") == "true" }

// URLPath returns the path of a stream's URL.
func URLPath(stream string) string { return (&url.URL{Path: "/v1/stream/" + stream}).EscapedPath() }

// Do makes a call that is safe to repeat. target is a path, perhaps with a query.
func (c *Client) Do(ctx context.Context, method, target string, header http.Header, body []byte) (Answer, error) {
	deadline := time.Now().Add(c.Patience)
	patient, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	var last error
	for pause := firstPause; ; pause = min(2*pause, lastPause) {
		turn, gateways := c.turn.Load(), c.Gateways()
		gateway := int(turn) % len(gateways)
		if c.balancer != nil {
			c.balancer.Keeps(gateway) // so that it pings
		}
		attempt := c.balancer.Attempt(ctx, gateway, min(tryTimeout, time.Until(deadline)))
		a, err := c.try(attempt, method, gateways[gateway], target, header, body)
		status := StatusOf(err)
		_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
		if err == nil || untrusted || status == http.StatusNotImplemented || 0 < status && status < 500 && status != http.StatusTooManyRequests {
			return a, err
		}
		if ctx.Err() == nil && time.Now().Before(deadline) {
			if last = err; c.Retrying != nil {
				c.Retrying(err)
			}
		}
		if c.turn.CompareAndSwap(turn, turn+1); !clock.Sleep(patient, pause) {
			return a, fmt.Errorf("no answer (%w): %w", patient.Err(), cmp.Or(last, err))
		}
	}
}

func (c *Client) request(ctx context.Context, method, gateway, target string, header http.Header, body []byte) (*http.Request, error) {
	base, err := text.GatewayURL(gateway)
	if err != nil {
		return nil, err
	}
	r, err := http.NewRequestWithContext(ctx, method, base+target, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if header != nil {
		r.Header = header.Clone()
	}
	if c.Token != "" {
		r.Header.Set("Authorization", "Bearer "+c.Token)
	}
	return r, nil
}

func (c *Client) try(attempt *balancer.Attempt, method, gateway, target string, header http.Header, body []byte) (Answer, error) {
	defer attempt.Close()
	r, err := c.request(attempt.Context, method, gateway, target, header, body)
	if err != nil {
		return Answer{}, err
	}
	response, err := attempt.Send(cmp.Or(c.HTTP, http.DefaultTransport).RoundTrip, r, min(tryTimeout, c.Patience), false) // which follows no redirect
	if err != nil {
		return Answer{}, err
	}
	defer response.Body.Close()
	a := Answer{Status: response.StatusCode, Header: response.Header}
	if a.Body, err = io.ReadAll(response.Body); err != nil || a.Status < 300 {
		return a, err
	}
	refusal := &Refusal{Status: a.Status}
	json.Unmarshal(a.Body, refusal) // a proxy's may be anything
	return a, refusal
}

// Create makes a stream, unless it is there as asked.
func (c *Client) Create(ctx context.Context, stream, contentType string) (Answer, error) {
	return c.Do(ctx, http.MethodPut, URLPath(stream), http.Header{"Content-Type": {contentType}}, nil)
}

// Read returns the next page from an offset. If it is to wait, the answer is a 204 when nothing has come.
func (c *Client) Read(ctx context.Context, stream, from string, wait bool) (Answer, error) {
	target := URLPath(stream) + "?offset=" + url.QueryEscape(from)
	if wait {
		target += "&live=long-poll"
	}
	return c.Do(ctx, http.MethodGet, target, nil, nil)
}

// A Producer appends to one stream, one call at a time. After an error it must not be used again.
type Producer struct {
	client                  *Client
	target, contentType, id string
	seq                     int
	// Expected, if set, is where the stream must end for the next append to be made. Each append moves it on.
	Expected string
}

// Producer returns a producer that the stream has never met.
func (c *Client) Producer(stream, contentType string) *Producer {
	return &Producer{client: c, target: URLPath(stream), contentType: contentType, id: rand.Text()[:20]}
}

// Append adds data, and closes the stream if it is the last.
func (p *Producer) Append(ctx context.Context, data []byte, last bool) (Answer, error) {
	header := http.Header{"Producer-Id": {p.id}, "Producer-Epoch": {"0"}, "Producer-Seq": {strconv.Itoa(p.seq)}}
	if p.Expected != "" {
		// A producer's repeat is told where the stream ends now, perhaps after others' appends. A key's is told its own end.
		header = http.Header{"Idempotency-Key": {p.id + "-" + strconv.Itoa(p.seq)}, "If-Match": {p.Expected}}
	}
	if header.Set("Content-Type", p.contentType); last {
		header.Set("Stream-Closed", "true")
	}
	a, err := p.client.Do(ctx, http.MethodPost, p.target, header, data)
	if p.seq++; p.Expected != "" {
		p.Expected = a.Next()
	}
	return a, err
}
