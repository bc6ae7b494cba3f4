package gateway

import "time"

const (
	freeRun  = 64 // writes in a row, and calls in flight on their route
	runPause = 2 * time.Millisecond
)

// A run is the latest requests of an HTTP/2 connection, as long as they are all writes to one route.
//
// That is one caller's batch: a proxy's connection has other calls in between. Taken at once, it would fill the
// route's leader, and its worker's turns. So while other routes have customers, the rest of it waits in
// the socket, where it costs nothing, and is read about as fast as the route answers. See journal/decisions/fairness.md.
type run struct {
	to     *route
	length int
}

// wait returns how long the connection is to go unread after a call.
func (r *run) wait(g *Gateway, c *call) time.Duration {
	if c.to != r.to || !c.direct() || !c.endpoint.writes() {
		*r = run{to: c.to}
		return 0
	}
	r.length++
	if own := c.to.calls.inside.Load(); r.length < freeRun || own < freeRun || g.calls.inside.Load()-own < busyCalls {
		return 0
	}
	return runPause
}
