package rsm_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/rsm"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

func TestCallsBeyondTheBandwidthAreRefusedAndHoldUpNoOthers(t *testing.T) {
	t.Parallel()
	const keys = 300
	w, n := grown(t, keys)
	w.cache = 16 << 10
	n.restart()
	n.access.Scheduler = record.NewScheduler(w.loop, 40e3) // an allowance of a few blocks
	n.lead()
	n.do("new", "1", "put k v")
	n.settle()
	n.do("new", "2", "need k")

	var admitted []state.Command
	draft, refused := n.state.Draft(w.loop.Wall(), 1), 0
	for i := range keys {
		c := state.Command{Scope: "s", ID: fmt.Sprint("again", i), Body: fmt.Append(nil, "need k", i)}
		switch o, ok := draft.Add(c); {
		case !ok:
			admitted = append(admitted, c)
		case o.Status == state.Overloaded:
			refused++
		}
	}
	if len(admitted) == 0 || refused == 0 {
		t.Fatalf("%d calls were admitted, and %d refused", len(admitted), refused)
	}
	if o, ok := draft.Add(state.Command{Scope: "new", ID: "3", Body: []byte("need k")}); !ok || o.Status != state.Decided {
		t.Errorf("a call that needs no fetch got %+v, %v", o, ok)
	}
	n.retry("the first call that was admitted", func() bool {
		o, ok := draft.Add(admitted[0])
		if ok && o.Status != state.Decided {
			t.Errorf("it got %+v", o)
		}
		return ok
	})
}

func TestACallThatIsAloneIsNeverRefused(t *testing.T) {
	t.Parallel()
	w, n := grown(t, 300)
	w.cache = 1
	n.restart()
	n.access.Scheduler = record.NewScheduler(w.loop, 10e3)
	n.lead()
	if o := n.history(1, 1000); o.Status != state.Decided {
		t.Errorf("a read of the whole history got %+v", o)
	}
}

func TestACallCannotFetchMoreThanAWorkerHolds(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	w := newWorld(t, 1, 1, func(w *world) { w.cache = 1 << 20 })
	n := w.nodes[0]
	n.lead()
	var needs []string
	for i := range 100 {
		n.do("s", fmt.Sprint(i), fmt.Sprintf("put k%d %s", i, strings.Repeat("v", state.MaxValue)))
		n.settle()
		needs = append(needs, fmt.Sprint("need k", i))
	}
	if o := n.query("s", []byte(strings.Join(needs[:30], ";"))); o.Status != state.Decided {
		t.Errorf("a read of 15 MiB got %+v", o)
	}
	all := strings.Join(needs, ";")
	for _, o := range []state.Outcome{n.query("s", []byte(all)), n.do("s", "all", all)} {
		if o.Status != state.Failed || string(o.Answer) != lsm.ErrTooMuch.Error() {
			t.Errorf("a call that reads 50 MiB got %+v", o)
		}
	}
}

// The tail touches more blocks than the cache holds.
func TestAReplayFetchesNothingOverAndOver(t *testing.T) {
	t.Parallel()
	const keys = 600
	w, n := grown(t, keys)
	n.lead()
	b := state.Batch{Stamp: w.loop.Wall()}
	for i := range keys {
		b.Commands = append(b.Commands, state.Command{Scope: "s", ID: fmt.Sprint("again", i), Body: fmt.Append(nil, "need k", i*7%keys)})
	}
	b, _ = n.propose(b)
	w.cache = 1
	n.restart()
	n.lead()
	before := n.meter.Reads
	n.retry("the replay", func() bool {
		done, _ := n.state.Replay(1, b, func(state.Outcome) {})
		for i := n.state.Next(); !done && i < keys && n.state.Anticipate(b.Commands[i]); {
			i++
		}
		return done
	})
	if reads := n.meter.Reads - before; reads > keys {
		t.Errorf("%d commands took %d reads", keys, reads)
	}
}

func TestAnOutgrownStateTakesOnlyRetirementsUntilItHasShrunk(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1, small)
	n := w.nodes[0]
	n.lead()
	first := n.do("small", "1", "put k v")
	for i := 0; !n.state.Outgrown(); i++ {
		var puts []string
		for range 150 {
			puts = append(puts, "put "+w.noise(state.MaxKey)+" v")
		}
		n.do("large", fmt.Sprint(i), strings.Join(puts, ";"))
		n.settle()
	}
	if o := n.do("small", "2", "put k w"); o.Status != state.Failed || string(o.Answer) != rsm.OutgrownReason {
		t.Errorf("a write got %+v", o)
	}
	if o := n.do("small", "1", "put k v"); o.Index != first.Index {
		t.Errorf("a retry got %+v", o)
	}
	n.do("large", "last", "retire")
	n.settle()
	if o := n.do("small", "2", "put k w"); o.Status != state.Decided {
		t.Errorf("after the retirement, a write got %+v", o)
	}
}
