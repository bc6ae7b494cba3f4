package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/base/trail"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// With Options.Readers, some readers are not shown every decision. A feed has only those that change something, and shares
// its group client with long polls, which must have all. In the end the clients' own reader exports a log that leaves a third out.

const pathExportPassesPage = "an export gets a page with no entry, and more follow"

func (w *world) startReaders() {
	r := w.routes[0]
	for i := range w.gateways {
		w.consume(r, i, 1)
	}
	var poll func()
	poll = func() {
		if w.stormy {
			w.pollLastWrite(r)
			w.after(w.span(time.Second, 6*time.Second), poll)
		}
	}
	poll()
}

// consume waits for a route's changes at a gateway. It looks at none.
func (w *world) consume(r *route, gateway int, from uint64) {
	const wait = 3 * time.Second
	g, moved := w.gateways[gateway], false
	moveOn := func() {
		if !moved {
			moved = true
			w.consume(r, gateway, from)
		}
	}
	g.post(func() {
		g.groupClient.Do(r.Group, mail.Request{Verb: mail.Tail, Feed: true, From: from, Wait: wait}, func(o state.Outcome, _ error) {
			if o.Status == state.Decided {
				from = state.NextOfPage(o.Answer)
			} else {
				from = max(from, r.lastWrite())
			}
			w.after(10*ms, moveOn)
		})
	})
	w.after(wait+time.Second, moveOn)
}

// pollLastWrite asks for the latest write, which is often a refusal, and so no change.
func (w *world) pollLastWrite(r *route) *operation {
	op := r.follow(r.lastWrite(), w.span(10*ms, time.Second))
	w.begin(op, pick(w.dice, w.gateways...), func() {})
	return op
}

// naps has a call, a sleep and a poll follow each other, as they seldom do amid faults.
func (w *world) naps() {
	r := w.routes[0]
	for i := 0; i < 4 && w.result.Failure == nil && slices.Contains(w.viable(), r) && w.timely(r); i++ {
		op := w.invent(r)
		w.begin(op, pick(w.dice, w.gateways...), func() {})
		w.await(patience, []*operation{op})
		w.runFor(patience, w.allAsleep)
		w.runFor(w.upto(3*time.Second), nil)
		w.await(patience, []*operation{w.pollLastWrite(r)})
	}
}

func (m *market) lastWrite() uint64 {
	if len(m.writes) == 0 {
		return 1
	}
	return m.writes[len(m.writes)-1].outcome.Index
}

var errNoPage = errors.New("no page has come")

// export demands that a log is read whole, wherever its pages end.
func (w *world) export() {
	for _, r := range w.viable() {
		leftOut := func(d state.Decision) bool { return d.Index/4%3 == 0 }
		log := trail.Log[state.Decision]{
			Read: func(from uint64, _ bool) (trail.Page[state.Decision], error) {
				op := &operation{route: r, Request: mail.Request{Verb: mail.History, From: from, Limit: pick(w.dice, 2, 2, 50)}}
				w.begin(op, pick(w.dice, w.gateways...), func() {})
				if w.await(patience, []*operation{op}); op.outcome.Status != state.Decided {
					return trail.Page[state.Decision]{}, errNoPage
				}
				page, err := state.DecodePage(op.outcome.Answer)
				entries := slices.DeleteFunc(page.Decisions, leftOut)
				if len(entries) == 0 && page.Next <= op.outcome.Index {
					w.reach(pathExportPassesPage)
				}
				return trail.Page[state.Decision]{Entries: entries, Next: page.Next, End: op.outcome.Index, Lineage: r.Name}, err
			},
			Trimmed: func(err error) bool { return err == errNoPage },
			Index:   func(d state.Decision) uint64 { return d.Index },
			Same:    func(a, b state.Decision) bool { return a.Index == b.Index && a.At == b.At },
		}
		from := r.lastWrite() - min(r.lastWrite(), 100)
		owed := slices.DeleteFunc(slices.Clone(r.decisions), func(d state.Decision) bool {
			return leftOut(d) || d.Index < from || d.Index > r.lastWrite()
		})
		for d, err := range log.From(from) {
			switch {
			case err == errNoPage: // as when the log is trimmed, which is checked with each answer
				owed = nil
			case err != nil || len(owed) > 0 && d.Index != owed[0].Index:
				w.fail(Answer, "an export of %s from %d has index %d, and %v", r.Name, from, d.Index, err)
			case len(owed) > 0:
				owed = owed[1:]
			}
		}
		if len(owed) > 0 {
			w.fail(Answer, "an export of %s from %d ends without index %d", r.Name, from, owed[0].Index)
		}
	}
}
