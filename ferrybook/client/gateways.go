package client

import (
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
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

// ping asks for a path that does not exist, which a gateway refuses without asking any route.
func (c *Client) ping(ctx context.Context, gateway int) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, c.cfg.Gateways[gateway]+"/v1/", nil)
	if err != nil {
		return err
	}
	c.authorize(req)
	resp, err := c.cfg.HTTP.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode >= 500 {
		return fmt.Errorf("a proxy answered %s", resp.Status)
	}
	_, err = io.Copy(io.Discard, resp.Body)
	return err
}

func (c *Client) authorize(req *http.Request) {
	if c.cfg.Token != "" {
		req.Header.Set("Authorization", "Bearer "+c.cfg.Token)
	}
}
