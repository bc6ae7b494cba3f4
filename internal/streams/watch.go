package streams

import "github.com/ferrybook/mayfly/internal/proto/state"

// A TTL runs only while its group is seen to serve. A group that cannot commit, or turns writes away, fires no timer.
// So while it has a stream with a TTL it fires one twice a second, and a longer silence is all taken for an outage.
// That keeps it awake: to a sleeper an outage looks like any other time. See journal/bugs/k149-an-outage-between-two-checks.md.
// Nor can anybody use a group that no gateway reaches. So gateways greet it, and a long time with no greeting is an outage too.

// These are in milliseconds.
const (
	beatEvery = 500
	// mostSilence is far less than a gateway waits for a group. So a stall that goes unseen has only delayed calls.
	mostSilence = 1000
	// heldAfter is how far into an outage a leader may still fire a timer: until a beat has waited 300 ms for its commit.
	heldAfter = beatEvery + 300
	// mostUnheard is twice the time from one greeting to the next, where a gateway looks twice a second.
	mostUnheard = 2000
)

// A watch is what a group knows of its outages. It has one while it has a stream that [Head.runsDown].
type watch struct {
	Streams uint64
	Seen    int64 // when a timer last showed that the group serves
	Outages int64 // how many milliseconds before that were in doubt
}

func (w *watch) fields(c *coder) {
	number(c, &w.Streams)
	number(c, &w.Seen)
	number(c, &w.Outages)
}

// outagesAt includes the silence that has lasted until a time.
func (w *watch) outagesAt(now int64) int64 {
	//guard:outage-between-checks-runs-down-no-ttl false
	//guard:outage-runs-down-no-ttl false
	if now-w.Seen > mostSilence {
		return w.Outages + heldAfter + now - w.Seen
	}
	return w.Outages
}

// watch has the outages from now on given back to the stream.
func (c *change) watch() {
	w, running := get(c.tx, watchKey, (*watch).fields)
	if !running {
		w.Seen = c.tx.Now()
		c.setBeat()
	}
	if !c.head.Watched {
		w.Streams++
		put(c.tx, watchKey, &w, (*watch).fields)
	}
	c.head.Watched, c.head.Outages = true, w.outagesAt(c.tx.Now())
}

// unwatch is for a stream that ends.
func (c *change) unwatch() {
	if !c.head.Watched {
		return
	}
	c.head.Watched = false
	w, _ := get(c.tx, watchKey, (*watch).fields)
	if w.Streams--; w.Streams > 0 {
		put(c.tx, watchKey, &w, (*watch).fields)
		return
	}
	if c.tx.Delete(watchKey); c.tx.Version() > 3 {
		c.tx.Delete(greetingKey)
	}
	c.tx.StopTimer(watchKey)
}

// serves notes that a timer fires, and returns the watch's outages. Streams' timers count too, or a queue of them would pass for an outage.
func (c *change) serves() (outages int64, running bool) {
	w, running := get(c.tx, watchKey, (*watch).fields)
	if now := c.tx.Now(); running && w.Seen != now {
		w.Seen, w.Outages = now, w.outagesAt(now)+c.unheardSince(w.Seen)
		put(c.tx, watchKey, &w, (*watch).fields)
	}
	return w.Outages, running
}

// A greeting is when a group with a watch last heard a gateway.
type greeting struct {
	At     int64
	Lonely bool // so long ago that all the time since is an outage
}

func (g *greeting) fields(c *coder) {
	number(c, &g.At)
	c.flag(&g.Lonely)
}

// unheardSince returns what a lack of gateways adds to the outages, since a timer last fired.
func (c *change) unheardSince(seen int64) (outage int64) {
	if c.tx.Version() < 4 {
		return 0
	}
	g, found := get(c.tx, greetingKey, (*greeting).fields)
	now := c.tx.Now()
	switch stalled := now-seen > mostSilence; {
	case g.Lonely && stalled: // which is counted already
		return 0
	case g.Lonely:
		return now - seen
	case stalled || !found:
		g.At = now
	//guard:time-with-no-gateway-runs-down-no-ttl false
	case now-g.At > mostUnheard:
		g.Lonely, outage = true, now-g.At
	default:
		return 0
	}
	put(c.tx, greetingKey, &g, (*greeting).fields)
	return outage
}

func (c *change) greet() {
	w, running := get(c.tx, watchKey, (*watch).fields)
	if !running {
		return
	}
	if g, _ := get(c.tx, greetingKey, (*greeting).fields); g.Lonely && c.tx.Now()-w.Seen <= mostSilence {
		c.serves() // which counts the rest
	}
	put(c.tx, greetingKey, &greeting{At: c.tx.Now()}, (*greeting).fields)
}

// unheard answers the query of that name. One greeting for each timer will do.
func unheard(tx state.Tx) Verdict {
	w, running := get(tx, watchKey, (*watch).fields)
	switch g, _ := get(tx, greetingKey, (*greeting).fields); {
	case !running:
		return Missing
	case g.At < w.Seen:
		return Done
	}
	return Repeated
}

func (c *change) beat() {
	if _, running := c.serves(); running {
		c.setBeat()
	}
}

func (c *change) setBeat() {
	c.tx.SetTimer(watchKey, c.tx.Now()+beatEvery, (&Op{Verb: Beat}).AppendTo(nil))
}
