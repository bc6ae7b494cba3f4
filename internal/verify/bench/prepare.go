package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/verify/bench/httpclient"
	"github.com/ferrybook/mayfly/internal/verify/bench/travel"
	"github.com/ferrybook/mayfly/internal/verify/bench/workload"
	"github.com/ferrybook/mayfly/internal/verify/check/history"
)

// patience is how long a call is retried once nothing is being measured.
const patience = 30 * time.Second

// eachRoute runs f for the routes, a few at a time, and returns the first error.
func (l *Load) eachRoute(ctx context.Context, limit int, f func(context.Context, *route) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for _, r := range l.routes {
		group.Go(func() error {
			if err := f(ctx, r); err != nil {
				return fmt.Errorf("%s: %w", r.name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// insist makes an untimed call, whose answer must have a place in the route's order.
func (l *Load) insist(ctx context.Context, r *route, o *workload.Order) (*call, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	c := l.newCall(ctx, r, o)
	<-c.launch()
	switch a := c.Answer; {
	case a.Status == 0:
		return c, fmt.Errorf("no gateway answered %v", o.Request)
	case a.Status == 401:
		return c, errors.New("the gateway wants another token: set MAYFLY_TOKEN")
	case !a.Placed() && a.Code != history.SailingRetired:
		return c, fmt.Errorf("%v got %d %v", o.Request, a.Status, a.Code)
	}
	return c, nil
}

// prepare learns what the routes hold already, grows their past, and opens their first sailings.
func (l *Load) prepare(ctx context.Context) error {
	if err := l.eachRoute(ctx, 256, l.survey); err != nil {
		return err
	}
	if err := l.recall(ctx); err != nil {
		return err
	}
	if err := l.growPast(ctx); err != nil {
		return err
	}
	return l.eachRoute(ctx, 256, l.stock)
}

// survey finds where the route's log ends, and which old sailings it has.
func (l *Load) survey(ctx context.Context, r *route) error {
	c, err := l.insist(ctx, r, r.shop.Sound())
	if err != nil {
		return err
	}
	r.logFrom = c.Answer.Index + 1
	if c.Answer.Index == 0 || l.OldShare == 0 && l.OldRate == 0 && !l.Revisit {
		return nil
	}
	return l.inherit(ctx, r)
}

// recall reads the whole log of each route that has old sailings. Old calls then
// range over all its bookings, and the checker knows what each must answer.
func (l *Load) recall(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(logReaders)
	for _, r := range l.routes {
		if r.shop.Holdings().OldSailings > 0 {
			l.readStretches(ctx, group, r, 1, r.logFrom, r.shop.Recall)
		}
	}
	return group.Wait()
}

func (l *Load) stock(ctx context.Context, r *route) error {
	orders := r.shop.Stock()
	r.first = orders[0]
	for _, o := range orders {
		c, err := l.insist(ctx, r, o)
		if err != nil {
			return err
		}
		r.prepared = c.Answer.Index
	}
	return nil
}

// inherit lists the route's old sailings.
func (l *Load) inherit(ctx context.Context, r *route) error {
	var sailings []string
	for from, more := "", true; more; more = from != "" {
		var page struct {
			Sailings []struct{ Sailing string }
			Next     string
		}
		if err := l.getJSON(ctx, r, "/sailings?limit=1000"+from, &page); err != nil {
			return err
		}
		for _, s := range page.Sailings {
			if l.Revisit && !strings.HasPrefix(s.Sailing, travel.Prefix) || !strings.HasPrefix(s.Sailing, workload.Prefix) {
				sailings = append(sailings, s.Sailing)
			}
		}
		if from = ""; page.Next != "" {
			from = "&from=" + url.QueryEscape(page.Next)
		}
	}
	r.shop.Inherit(sailings)
	return nil
}

// get reads a path under the route. Its status is 200 or 410.
func (l *Load) get(ctx context.Context, r *route, path string, buf []byte) (status int, body []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	request := func() httpclient.Request {
		return httpclient.Request{Method: "GET", Path: "/v1/routes/" + r.name + path}
	}
	for {
		l.pool.Do(ctx, request, func(s int, b []byte, e error) {
			if status, body, err = s, append(buf[:0], b...), e; e != nil {
				status = 0
			}
		})
		if status == 200 || status == 410 {
			return status, body, nil
		}
		if err == nil {
			err = fmt.Errorf("status %d: %.200s", status, body)
		}
		if !(history.Answer{Status: uint16(status)}).Undecided() || Sleep(ctx, lastBackoff) != nil {
			return 0, nil, fmt.Errorf("GET %s: %w", path, err)
		}
	}
}

func (l *Load) getJSON(ctx context.Context, r *route, path string, v any) error {
	_, body, err := l.get(ctx, r, path, nil)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, v)
}
