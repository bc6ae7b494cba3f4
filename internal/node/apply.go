package node

import (
	"fmt"
	"time"

	"github.com/ferrybook/mayfly/internal/state"
)

const (
	// keepWarm is how long a node that does not lead keeps its state open, in
	// case it is elected after all.
	keepWarm = 2 * time.Second

	// After a miss the commands behind it are run dry, so that their fetches
	// overlap: a new leader has a whole tail to apply, and nothing in its cache.
	lookAhead      = 2048
	lookAheadEvery = 5 * time.Millisecond
)

// An applier feeds committed entries to the state.
type applier struct {
	*member
	state     *state.State
	until     time.Duration // when to close it, if the node does not lead
	bytesRead uint64        // at opening; see NodeReport.BytesToAnswer
	answered  bool
	lookAt    time.Duration
	waking    bool
	warmed    func() // see warm
}

func (m *member) openApplier() *applier {
	if m.applier == nil {
		m.copier.stop()
		a := &applier{member: m, bytesRead: m.report.BytesRead}
		a.state = state.Open(state.Config{
			Shelf: m.shelf, Machine: m.cfg.Machine, Retention: m.cfg.Retention,
			Wake: a.wake, Checkpointed: m.log.SetRoot,
		}, m.log.Head().Root)
		m.applier = a
	}
	m.applier.until = m.now() + keepWarm
	return m.applier
}

func (m *member) closeApplier() {
	if m.applier != nil {
		m.applier.state.Close()
		m.applier = nil
	}
}

func (a *applier) wake() {
	if a.waking {
		return
	}
	a.waking = true
	a.job.Loop.Defer(func() {
		if a.waking = false; a.applier != a {
			return
		}
		if a.reign != nil {
			a.reign.thaw()
		}
		a.apply()
	})
}

// apply applies what is committed, up to the first miss. It does not wait for
// the node's own copy of an entry: a majority has it.
func (a *applier) apply() {
	trace := a.cfg.Trace
	for a.state.Position() < a.replica.Commit {
		position := a.state.Position() + 1
		entry := a.log.Entry(position)
		batch, waiting := a.batch(position)
		if trace != nil {
			trace.Committed(a.who(), position, entry.Term, entry.Data)
		}
		ok := a.state.Apply(entry.Term, batch, func(i int, o state.Outcome) {
			if trace != nil {
				trace.Decided(a.who(), position, i, batch.Commands[i], o)
			}
			if waiting != nil {
				a.reign.answer(waiting.requests[i], o)
			}
		})
		if !ok {
			a.reached("apply missed")
			a.prefetch(position)
			break
		}
		if waiting != nil {
			a.reign.applied(waiting)
		}
	}
	if a.reign != nil {
		a.reign.progress()
	}
	if a.warmed != nil && a.state.Warm() && a.state.Position() >= a.replica.Commit {
		a.warmed()
	}
}

// batch returns the commands at a position, and who waits for them, if anyone.
func (a *applier) batch(position uint64) (state.Batch, *proposal) {
	if r := a.reign; r != nil && len(r.proposed) > 0 && r.proposed[0].position == position {
		return r.proposed[0].Batch, r.proposed[0]
	}
	batch, err := state.DecodeBatch(a.log.Entry(position).Data)
	if err != nil {
		panic(fmt.Sprintf("entry %d passed its checksum and does not decode", position))
	}
	return batch, nil
}

func (a *applier) prefetch(from uint64) {
	if a.now() < a.lookAt {
		return
	}
	a.lookAt = a.now() + lookAheadEvery
	for position, seen := from, 0; position <= a.log.Head().Last && seen < lookAhead; position++ {
		batch, _ := a.batch(position)
		if position == from {
			batch.Commands = batch.Commands[a.state.Next():]
		}
		for _, c := range batch.Commands {
			if !a.state.Anticipate(c) {
				return
			}
		}
		seen += len(batch.Commands) + 1
	}
}
