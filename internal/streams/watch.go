package streams

// A TTL runs only while its group is seen to serve. A group that cannot commit, or turns writes away, fires no timer.
// So while it has a stream with a TTL it fires one twice a second, and a longer silence is all taken for an outage.
// That keeps it awake: to a sleeper an outage looks like any other time. See journal/bugs/k149-an-outage-between-two-checks.md.

// These are in milliseconds.
const (
	beatEvery = 500
	// mostSilence is far less than a gateway waits for a group. So a stall that goes unseen has only delayed calls.
	mostSilence = 1000
	// heldAfter is how far into an outage a leader may still fire a timer: until a beat has waited 300 ms for its commit.
	heldAfter = beatEvery + 300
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
	c.tx.Delete(watchKey)
	c.tx.StopTimer(watchKey)
}

// serves notes that a timer fires, and returns the watch's outages. Streams' timers count too, or a queue of them would pass for an outage.
func (c *change) serves() (outages int64, running bool) {
	w, running := get(c.tx, watchKey, (*watch).fields)
	if now := c.tx.Now(); running && w.Seen != now {
		w.Seen, w.Outages = now, w.outagesAt(now)
		put(c.tx, watchKey, &w, (*watch).fields)
	}
	return w.Outages, running
}

func (c *change) beat() {
	if _, running := c.serves(); running {
		c.setBeat()
	}
}

func (c *change) setBeat() {
	c.tx.SetTimer(watchKey, c.tx.Now()+beatEvery, (&Op{Verb: Beat}).AppendTo(nil))
}
