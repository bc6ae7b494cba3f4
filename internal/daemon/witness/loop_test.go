package witness

import (
	"slices"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/rollback"
)

// This file plays a shard's loop. Package rollback tests the waits in simulated time. Here no wait
// may run out because the test's own machine is busy, so a machine that is well answers before time goes on.

// A promptWire has each datagram answered before Send returns, unless that takes a save, a census or a machine that hangs.
type promptWire struct {
	site *[]*machine

	mu      sync.Mutex
	answers [][]byte
}

func (*promptWire) Find(string) {}
func (*promptWire) Close()      {}

func (w *promptWire) Send(address string, question []byte) {
	to := (*w.site)[slices.IndexFunc(*w.site, func(m *machine) bool { return m.address == address })]
	q, _ := rollback.ParseQuestion(question)
	question = slices.Clone(question)
	if ask := func() { w.take(to.respond(question, w.take)) }; q.Duty > rollback.ToMeet || to.frozen.Load() {
		go ask()
	} else {
		ask()
	}
}

func (w *promptWire) take(answer []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if answer != nil {
		w.answers = append(w.answers, answer)
	}
}

func (w *promptWire) Receive() (answer []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.answers) > 0 {
		answer, w.answers = w.answers[0], w.answers[1:]
	}
	return answer
}

// turn is one of the shard's loop.
func (r *running) turn() {
	steps := r.lookout.tally
	if steps != nil {
		r.demand.Step = steps.Wanted()
	}
	if r.grant, _ = r.lookout.tend(r.t.Context(), &r.lease, r.demand); steps != nil {
		steps.Clear(r.grant.Step)
	}
}

func (r *running) fate() rollback.Fate {
	r.lookout.mu.Lock()
	defer r.lookout.mu.Unlock()
	return r.lookout.asker.Fate()
}

// refusalTakes is for how many turns a call is watched, that nothing grants and nothing refuses.
const refusalTakes = 3000

// answers reports whether the shard would answer a call that comes now, before its next count.
func (r *running) answers() bool {
	r.demand.Calls++
	for range refusalTakes {
		if r.turn(); r.grant.Calls == r.demand.Calls && r.grant.Critical == r.demand.Critical {
			return r.lease.Err() == nil
		}
		if r.fate() != rollback.Serves {
			return false
		}
		r.lookout.jobs.Wait()
		select {
		case <-r.lookout.doubts:
			if r.repeat(r.t.Context(), &r.lease) != nil {
				return false
			}
		case <-time.After(time.Millisecond):
		}
	}
	return false
}

// eventuallyAnswers allows for a test's machine that is so busy that every call of a look times out.
func (r *running) eventuallyAnswers(when string) {
	r.t.Helper()
	for range 3 {
		if r.lease.Renew(time.Now()); r.answers() {
			return
		}
	}
	r.t.Fatal("it does not answer", when)
}

// hearsALeap has the other machines' clocks leap ahead of the shard's. They are the test's own, so it is their last reading that goes back.
func (r *running) hearsALeap() {
	w := r.lookout.wire
	defer func() { r.lookout.wire = w }()
	r.lookout.wire = laggingWire{w}
	r.eventuallyAnswers("before the snapshot")
}

type laggingWire struct{ wire }

func (w laggingWire) Receive() []byte {
	b := w.wire.Receive()
	a, err := rollback.ParseAnswer(b)
	if err != nil {
		return b
	}
	a.Time -= time.Minute
	return a.Append(nil)
}
