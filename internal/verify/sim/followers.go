package sim

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// followedSeeds is how many seeds there are for each one that has followers.
const followedSeeds = 3

// follower waits at the end of a route's history for as long as faults last, with one
// call after another. Like a client, it does not wait long for one that is stuck.
func (w *world) follower(r *route, from uint64) {
	if w.now >= w.plan.calm+w.plan.stormy {
		return
	}
	op := r.follow(from, w.span(10*ms, 3*time.Second))
	op.Verb, op.Limit = pick(w.dice, mail.Follow, mail.Follow, mail.Tail), pick(w.dice, 2, 1000)
	moved := false
	moveOn := func() {
		if !moved {
			moved = true
			w.after(pick(w.dice, 0, ms, 30*ms), func() { w.follower(r, op.nextFrom()) })
		}
	}
	w.begin(op, pick(w.dice, w.gateways...), moveOn)
	w.after(op.Wait+time.Second, moveOn)
}

func (r *route) follow(from uint64, wait time.Duration) *operation {
	return &operation{route: r, Request: mail.Request{Verb: mail.Follow, From: from, Limit: 1000, Wait: wait}}
}

// lists reports whether an operation asks for a stretch of the history.
func (op *operation) lists() bool { return op.Verb == mail.History || op.Verb.Waits() }

// nextFrom returns where a follower goes on. One that is behind skips to what clients know.
func (op *operation) nextFrom() uint64 {
	if op.outcome.Status == state.Decided {
		page, _ := state.DecodePage(op.outcome.Answer)
		return page.Next
	}
	if writes := op.route.writes; len(writes) > 0 {
		return writes[len(writes)-1].outcome.Index
	}
	return op.From
}

// checkWhole holds a page to all that was acknowledged before its call began. Only a
// full page may stop short of that.
func (w *world) checkWhole(op *operation, page state.Page) {
	full := len(page.Decisions) >= op.Limit || len(op.outcome.Answer) >= state.MaxHistory
	if full || op.Verb == mail.Tail {
		return
	}
	w.count(historyFollowed, op.Verb == mail.Follow && len(page.Decisions) > 0)
	next := page.Next
	if len(page.Decisions) == 0 {
		next = op.From
	}
	missed := func(write *operation) bool { return write.ended < op.began && write.outcome.Index >= next }
	if i := slices.IndexFunc(op.route.writes, missed); i >= 0 {
		w.fail(Linearizability, "%v misses %v, which was acknowledged before it began", op, op.route.writes[i])
	}
}
