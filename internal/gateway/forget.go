package gateway

import (
	"sync/atomic"
	"time"
)

// A cluster may have far more routes than are in use. So after every forgetAfter lookups, and at most
// every forgetEvery, a gateway forgets the routes that it has had nothing to do with since the last time.
const (
	forgetAfter = 4096
	forgetEvery = 10 * time.Second
)

type forgetting struct {
	lookups atomic.Int64
	last    atomic.Pointer[time.Time]
}

// use keeps the route from being forgotten the next time. Most calls only read the mark.
func (r *route) use() {
	if r.unused.Load() {
		r.unused.Store(false)
	}
}

// forgetIdle follows each lookup. A call that races with it keeps its route, and the next looks it up again.
func (g *Gateway) forgetIdle() {
	f := &g.forgetting
	last := f.last.Load()
	if f.lookups.Add(1) < forgetAfter || last != nil && time.Since(*last) < forgetEvery || !f.last.CompareAndSwap(last, new(time.Now())) {
		return
	}
	f.lookups.Store(0)
	for _, r := range g.routes.all() {
		busy := r.calls.inside.Load()+r.pages.inside.Load()+r.waits.inside.Load()+r.watchers.inside.Load() > 0
		if r.unused.Swap(true) && !busy {
			g.routes.drop(r)
		}
	}
}
