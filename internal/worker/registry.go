package worker

import (
	"maps"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/mailbox"
)

// A registry asks the catalog, through the keepers, whether the groups of a worker's nodes are live.
// The nodes that ask in one turn share a query.
type registry struct {
	loop *loop.Loop
	out  *mail.Outbox
	slot group.Slot

	queries   uint64            // how many have been sent
	places    map[uint64]uint64 // among those, by their numbers, while any question is open
	questions map[group.ID]question
	unsent    []group.ID
	repeat    *loop.Timer
	patience  time.Duration
}

type question struct {
	first  uint64 // the place of the first query that leaves after it was asked
	asker  *loop.Loop
	answer func(live bool, at *group.Placement)
}

func newRegistry(l *loop.Loop, out *mail.Outbox, slot group.Slot) *registry {
	r := &registry{loop: l, out: out, slot: slot, places: map[uint64]uint64{}, questions: map[group.ID]question{}}
	r.repeat = l.NewTimer(r.askAgain)
	return r
}

// Ask implements [rejoin.Registry].
func (r *registry) Ask(asker *loop.Loop, id group.ID, answer func(live bool, at *group.Placement)) {
	if len(r.questions) == 0 {
		clear(r.places)
	}
	r.questions[id] = question{r.queries + 1, asker, answer}
	if r.unsent = append(r.unsent, id); len(r.unsent) > 1 {
		return
	}
	r.loop.Defer(func() {
		r.send(r.slot.Crew.Keeper(), r.unsent)
		r.unsent, r.patience = nil, health.Doubt
		r.repeat.Within(r.patience)
	})
}

func (r *registry) send(to mailbox.Address, groups []group.ID) {
	number := r.loop.Rand().Uint64()
	r.queries++
	r.places[number] = r.queries
	r.out.Send(to, &mail.RegistryQuery{Slot: r.slot, Number: number, Groups: groups})
}

// askAgain turns to every keeper, since the crew's own may be dead, or cut off from the worker or the catalog.
func (r *registry) askAgain() {
	maps.DeleteFunc(r.questions, func(_ group.ID, q question) bool { return q.asker.Closed() })
	if len(r.questions) == 0 {
		return
	}
	//guard:registry-is-asked-through-any-keeper r.slot.Crew.Keeper()
	to := mailbox.Address{Lane: r.slot.Crew.Lane(), Name: mail.AllKeepers}
	r.send(to, slices.Sorted(maps.Keys(r.questions)))
	r.patience = min(r.patience*3/2, health.Stall)
	r.repeat.Reset(r.patience)
}

func (r *registry) receive(a *mail.RegistryAnswer) {
	tell := func(id group.ID, live bool) {
		q, ok := r.questions[id]
		// An answer to an earlier query, or to another worker's, may be from before the group ended.
		//guard:registrys-answer-counts-only-for-earlier-question place < q.first => place == 0
		//guard:registrys-answer-counts-only-for-its-own-worker place < q.first => place != 0 && place < q.first
		if place := r.places[a.Number]; place < q.first {
			return
		}
		if live {
			delete(r.questions, id)
		}
		if ok && !q.asker.Closed() {
			q.answer(live, a.Moved[id])
		}
	}
	for _, id := range a.Live {
		tell(id, true)
	}
	for _, id := range a.NotLive {
		tell(id, false)
	}
}
