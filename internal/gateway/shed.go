package gateway

import (
	"time"

	"github.com/ferrybook/mayfly/internal/base/h2"
)

// A door turns an HTTP/2 connection's calls away by their headers, while the gateway holds refusals.
// Most calls are refused then, and what a refusal costs is taken from the answers. See journal/decisions/flood.md.
type door struct {
	conn     *conn
	latest   run
	exchange      // that is at the door
	paced    bool // it has been counted by the intake
}

// sheds reports whether a request is a write or read that screen would refuse. It never waits.
func (d *door) sheds(header []h2.Field) bool {
	g, x := d.conn.gateway, &d.exchange
	if !g.refusals.holding.Load() || !g.intake.swamped() && !g.calls.crowded() {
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
	d.paced = !g.calls.full(&x.to.calls)
	return !d.paced || x.to.calls.inside.Load() > 0 && g.intake.refuses(1)
}

// shed holds the refusal of that request. It may wait for the group client's next turn.
func (d *door) shed(s h2.Shelved) {
	g, now := d.conn.gateway, time.Since(d.conn.gateway.began)
	g.hold(now, d.held(s, errOverloaded, now))
	if !d.paced {
		g.intake.refuse()
	}
	time.Sleep(d.latest.wait(g, &d.call))
}
