package sim

import (
	"time"

	"github.com/ferrybook/mayfly/store"
)

// A table holds every shard, as on DynamoDB, and serves one request at a time, in order.
// Unlike a counter's, its speed may change for the requests that already wait.
type table struct {
	perRequest time.Duration
	waiting    []func()
}

// behind returns how long a new request would wait.
func (t *table) behind() time.Duration { return time.Duration(len(t.waiting)) * t.perRequest }

// awaitTable calls served once the table, if there is one, has come to each of a call's requests
// in turn. As under package limiter, the call runs on though its caller has stopped waiting.
func (w *world) awaitTable(c *call, timeout time.Duration, served func()) {
	if w.table == nil {
		served()
		return
	}
	w.after(max(timeout-w.now, 0), func() { c.answer(c.failure(errTimeout), 0) })
	c.from.breaker.Patience = store.Timeout
	w.askTable(w.table, c, c.requests(), served)
}

// requests returns the least that package dynamo makes for a call. It reads rows between two heads.
func (c *call) requests() int {
	if q := c.query; q != nil && (len(q.To) == 0 || string(q.From) < string(q.To)) {
		return 3
	}
	return 1
}

// askTable makes the requests that a call has left, unless its process's breaker refuses one, as in package dynamo.
func (w *world) askTable(t *table, c *call, requests int, served func()) {
	if requests == 0 {
		served()
		return
	}
	began, breaker := w.now, &c.from.breaker
	if !breaker.Admit(began) {
		c.answer(c.failure(errRefused), 0)
		return
	}
	t.waiting = append(t.waiting, func() {
		breaker.Ended(w.now - began)
		w.askTable(t, c, requests-1, served)
	})
	if len(t.waiting) == 1 {
		w.runTable(t)
	}
}

func (w *world) runTable(t *table) {
	w.after(t.perRequest, func() {
		next := t.waiting[0]
		if t.waiting = t.waiting[1:]; len(t.waiting) > 0 {
			w.runTable(t)
		}
		next()
	})
}
