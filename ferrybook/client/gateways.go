package client

import (
	"context"
	"io"
	"math"
	"net/http"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/health/balancer"
)

// Avoided returns the URLs of the gateways that calls are being kept from, because
// they are far slower than the rest or do not answer.
func (c *Client) Avoided() (gateways []string) {
	for i, g := range c.cfg.Gateways {
		if c.balancer.Avoids(i) {
			gateways = append(gateways, g)
		}
	}
	return gateways
}

// choose returns the gateway for a call that has had so many failures, the latest at last.
// One that keeps failing goes to each in turn, since only a slow one may reach its route.
func (c *Client) choose(failures, last int) int {
	picked := c.balancer.Pick(func(gateway int) int64 {
		if failures > 0 && gateway == last {
			return math.MaxInt64
		}
		return c.busy[gateway].Load()
	})
	if failures > 1 {
		return (last + 1) % len(c.busy)
	}
	return picked
}

// tryAt makes one try, which counts towards how busy the gateway is.
func (c *Client) tryAt(ctx context.Context, gateway int, within time.Duration, r *request, answer any) error {
	c.busy[gateway].Add(1)
	err := c.try(ctx, gateway, within, r, answer)
	release := func() { c.busy[gateway].Add(-1) }
	if failed(err) {
		time.AfterFunc(health.Tick, release) // or a gateway that fails at once would seem the least busy
	} else {
		release()
	}
	return err
}

// failed reports whether a try ended in neither an answer nor a refusal.
func failed(err error) bool {
	p, isProblem := err.(*Problem)
	return err != nil && (!isProblem || p.Status >= 500)
}

func (c *Client) ping(ctx context.Context, gateway int) error {
	req, err := c.request(ctx, gateway, http.MethodGet, "/v1/", nil)
	if err != nil {
		return err
	}
	return balancer.PingHTTP(c.cfg.HTTP.Do, req)
}

// request returns a request for a gateway, with the token.
func (c *Client) request(ctx context.Context, gateway int, method, path string, body io.Reader) (*http.Request, error) {
	req, err := http.NewRequestWithContext(ctx, method, c.cfg.Gateways[gateway]+path, body)
	if err == nil && c.cfg.Token != "" {
		req.Header.Set("Authorization", "Bearer "+c.cfg.Token)
	}
	return req, err
}
