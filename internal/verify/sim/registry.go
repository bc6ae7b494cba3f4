package sim

import (
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

const catalogFails = "the catalog is down when a rejoin asks it"

// registryOf returns a keeper's way to read the catalog in a run without one. The world stands in for it, and now and then is down.
func (w *world) registryOf(p *process) func(asked []group.ID, done func([]group.Group, error)) {
	return func(_ []group.ID, done func([]group.Group, error)) {
		if w.stormy && w.chance(0.02) {
			w.catalogDown = w.now + w.trouble()
			w.result.Faults[catalogFails]++
		}
		deadline := w.now + store.Timeout
		var read func()
		read = func() {
			switch live := w.liveGroups(); {
			case w.now >= w.catalogDown && p != w.cutFromCatalog:
				w.after(w.plan.mailDelay, func() { p.post(func() { done(live, nil) }) })
			case w.now >= deadline:
				p.post(func() { done(nil, errTimeout) })
			default:
				w.after(100*ms, read)
			}
		}
		// The catalog's leader confirms a read with a round of store calls.
		w.after(w.plan.mailDelay+w.plan.storeDelay.Draw(w.Rand), read)
	}
}

func (w *world) liveGroups() (live []group.Group) {
	for _, r := range w.routes {
		if !r.ended {
			live = append(live, r.Group)
		}
	}
	return live
}

// relist has each keeper learn within a second which routes are live.
func (w *world) relist() {
	for _, p := range w.keepers {
		if p.relist != nil {
			w.after(w.span(ms, time.Second), func() { p.post(p.relist) })
		}
	}
}
