package gateway

import (
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/base/h2"
	"github.com/ferrybook/mayfly/internal/health"
)

// A door turns an HTTP/2 connection's calls away by their headers, while the gateway holds refusals.
// Most calls are refused then, and what a refusal costs is taken from the answers. See journal/decisions/flood.md.
type door struct {
	conn     *conn
	latest   run
	exchange               // that is at the door
	now      time.Duration // when it came, as Gateway.age has it
	paced    bool          // it has been counted by the intake
}

// sheds reports whether a request is a write or read that screen or the group client would refuse. It never waits.
func (d *door) sheds(header []h2.Field) bool {
	g, x := d.conn.gateway, &d.exchange
	if !g.refusals.holding.Load() {
		return false
	}
	valid := x.readFields(header)
	x.grant = d.conn.authorize(h2.Get(header, "authorization"))
	if g.locate(x); !valid || x.endpoint == nil || x.endpoint.Parse == nil || x.events || g.vet(x, nil) != nil {
		return false
	}
	if x.to = g.known(x.route, x.endpoint.Machine); x.to == nil {
		return false
	}
	inside := x.to.calls.inside.Load()
	d.now = time.Since(g.began)
	d.paced = !g.calls.full(&x.to.calls) && !x.to.quota.full(inside, d.now)
	return !d.paced || inside > 0 && g.multiplexed.refuses(1)
}

// shed holds the refusal of that request. It may wait for the group client's next turn.
func (d *door) shed(s h2.Shelved) {
	g := d.conn.gateway
	g.holdShelved(&d.call, s, errOverloaded, d.now, d.now)
	if !d.paced {
		g.multiplexed.refuse()
	}
	time.Sleep(d.latest.wait(g, &d.call))
}

const (
	// leastQuota lets a route's reads and its writes each fill their turn at the group client's gate.
	leastQuota = 24
	// answersPerPlace is how many answers raise a quota by one.
	answersPerPlace = 8
	// quotaLife outlasts a line's wait for its turn, at which a quota that has risen too far is set again.
	quotaLife = health.Tick
)

// A quota is how many of a route's calls the group client has lately had use for. It refuses those that have gone stale
// in its lines, but by then they have cost nearly as much as an answer. So in a flood the door refuses them instead.
type quota struct {
	answers atomic.Int64 // 0 until a call is refused
	lapses  atomic.Int64 // as Gateway.age has it
}

// refused is told that the group client has refused a call, and how many it has left.
func (q *quota) refused(left int64, now time.Duration) {
	q.answers.Store(max(left, leastQuota) * answersPerPlace)
	q.lapses.Store(int64(now + quotaLife))
}

func (q *quota) answered() {
	if q.answers.Load() > 0 {
		q.answers.Add(1)
	}
}

func (q *quota) full(calls int64, now time.Duration) bool {
	return now < time.Duration(q.lapses.Load()) && calls >= q.answers.Load()/answersPerPlace
}
