package rsm_test

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

// idle lets time pass for a leader that has nothing to do but its upkeep.
func (n *node) idle(d time.Duration) {
	for range d / time.Second {
		n.sleep(time.Second)
		n.state.Maintain(n.loop.Wall())
	}
}

// A quoting is a command that quoted another, and its first outcome.
type quoting struct {
	id, body string
	first    state.Outcome
}

// keepAndQuote has a scope keep so many commands of a size, and quote each once.
func (n *node) keepAndQuote(scope string, count, size int) (all []quoting) {
	for i := range count {
		kept := "keep " + n.noise(size)
		q := quoting{id: fmt.Sprint("quote", i), body: fmt.Sprint("quote ", n.do(scope, fmt.Sprint("keep", i), kept).Index)}
		q.first = n.do(scope, q.id, q.body)
		if !strings.HasSuffix(string(q.first.Answer), kept) {
			n.Fatalf("%q is answered %+v", q.body, q.first)
		}
		all = append(all, q)
		n.sleep(10 * time.Millisecond)
	}
	n.settle()
	return all
}

func TestAKeptCommandIsStoredOnceHoweverOftenItIsQuoted(t *testing.T) {
	t.Parallel()
	const count, size = 4000, 1000
	n := running(t, script{})
	n.keepAndQuote("s", count, size)
	n.idle(30 * time.Second)
	if stored, written := n.size(), int(n.meter.BytesWritten); stored > count*size*5/4 || written > count*size*3/2 {
		t.Errorf("%d bytes of commands take %d, and %d were written", count*size, stored, written)
	}
}

// Each leader is killed at another point of the trimming.
func TestRetriesAndQuotationsOutliveTheHistory(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1, func(w *world) { w.scale, w.retention, w.cache = 64, time.Minute, 4<<10 })
	n := w.nodes[0]
	n.lead()
	all := n.keepAndQuote("s", 200, 100)
	last := all[len(all)-1].first.Index
	w.sleep(2 * time.Minute)
	for lives := 1; n.history(last, 1).Status != state.Trimmed; lives++ {
		n.state.Maintain(w.loop.Wall())
		w.sleep(time.Duration(lives) * 15 * time.Millisecond)
		n.restart()
		n.lead()
		for i := lives % 10; i < len(all); i += 10 {
			if o := n.query("s", []byte(all[i].body)); !strings.HasSuffix(string(o.Answer), string(all[i].first.Answer[len(all[i].first.Answer)-100:])) {
				t.Fatalf("in life %d, %q is answered %+v", lives, all[i].body, o)
			}
		}
	}
	for _, q := range all {
		if again := n.do("s", q.id, q.body); !reflect.DeepEqual(again, q.first) {
			t.Fatalf("a retry got %+v after %+v", again, q.first)
		}
		if o := n.do("s", q.id, q.body+";"); o.Status != state.Reused {
			t.Fatalf("another body got %+v", o)
		}
	}
}

func TestWhatWasKeptGoesWithItsScope(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1, func(w *world) { w.scale, w.retention = 8, time.Minute })
	n := w.nodes[0]
	n.lead()
	n.keepAndQuote("early", 300, 1000)
	n.keepAndQuote("late", 300, 1000)
	n.do("early", "last", "retire")
	n.idle(3 * time.Minute)
	if size := n.size(); size < 300_000 || size > 400_000 {
		t.Errorf("with one scope of 300 KB and no history, %d bytes are stored", size)
	}
	n.do("late", "last", "retire")
	n.idle(3 * time.Minute)
	if size := n.size(); size > 20_000 {
		t.Errorf("with no scope and no history, %d bytes are stored", size)
	}
}

func TestAWriteIsLoggedWithoutWaitingForItsQuotation(t *testing.T) {
	t.Parallel()
	n := running(t, script{})
	all := n.keepAndQuote("s", 1000, 1000)
	n.restart()
	n.lead()
	n.settle()

	draft := n.state.Draft(n.loop.Wall(), 1)
	o, ok := draft.Add(state.Command{Scope: "s", ID: "new", Body: []byte(all[100].body)})
	draft.Close(1)
	if _, complete := n.state.Complete("s", o); !ok || complete {
		t.Fatalf("it ran at once: %v; its quotation was in memory: %v", ok, complete)
	}
	before := n.meter.BytesRead
	n.retry("the quotation", func() bool {
		_, ok := n.state.Complete("s", o)
		return ok
	})
	if read := n.meter.BytesRead - before; read > 64<<10 {
		t.Errorf("the quotation took %d bytes of reads", read)
	}
}

func TestAnAnswerIsNotGivenWithoutItsQuotation(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1, func(w *world) { w.scale, w.retention = 8, time.Minute })
	n := w.nodes[0]
	n.lead()
	q := n.keepAndQuote("s", 1, 100)[0]
	draft := n.state.Draft(w.loop.Wall(), 1)
	waiting, _ := draft.Add(state.Command{Scope: "s", ID: "new", Body: []byte(q.body)})
	draft.Close(1)
	n.do("s", "last", "retire")
	n.idle(3 * time.Minute)
	var o state.Outcome
	n.retry("the quotation", func() (ok bool) {
		o, ok = n.state.Complete("s", waiting)
		return ok
	})
	if o.Status != state.Overloaded {
		t.Errorf("it is answered %+v", o)
	}
}

// At the sizes of a real cluster, a volume of history takes several strides to salvage.
// Leaders are killed meanwhile, at another pace for each seed.
func TestALargeVolumeIsSalvagedWhole(t *testing.T) {
	t.Parallel()
	const count, size = 2000, 1000
	for seed := range uint64(4) {
		w := newWorld(t, seed, 1, func(w *world) { w.retention = time.Minute })
		n := w.nodes[0]
		n.lead()
		all := n.keepAndQuote("s", count, size)
		last := all[count-1].first.Index
		w.sleep(2 * time.Minute)
		pace := time.Duration(1+seed) * 15 * time.Millisecond
		for life := pace; n.history(last, 1).Status != state.Trimmed; life += pace {
			n.state.Maintain(w.loop.Wall())
			w.sleep(life)
			n.restart()
			n.lead()
		}
		for _, q := range all {
			o := n.query("s", []byte(q.body))
			if len(o.Answer) < size {
				t.Fatalf("seed %d: %q has lost its quotation: %q", seed, q.body, o.Answer)
			}
		}
		for _, q := range all {
			again := n.do("s", q.id, q.body)
			if !reflect.DeepEqual(again, q.first) {
				t.Fatalf("seed %d: a retry of %q got index %d after %d", seed, q.body, again.Index, q.first.Index)
			}
		}
	}
}

// The command breaks a limit, and would not if it were run again.
func TestABrokenLimitOutlivesTheHistory(t *testing.T) {
	t.Parallel()
	onlyAtFirst := function(func(tx state.Tx) []byte {
		if tx.Index() == 1 {
			return make([]byte, state.MaxAnswer+1)
		}
		return put(tx, "sold", "yes")
	})
	n := newWorld(t, 1, 1, func(w *world) { w.machine, w.retention = onlyAtFirst, time.Minute }).nodes[0]
	n.lead()
	first := n.do("s", "id", "")
	n.idle(3 * time.Minute)
	history := n.history(1, 1)
	if first.Status != state.OverLimit || history.Status != state.Trimmed {
		t.Fatalf("the command got %+v, and a read of the history %+v", first, history)
	}
	again := n.do("s", "id", "")
	if !reflect.DeepEqual(again, first) {
		t.Errorf("a retry got %+v after %+v", again, first)
	}
}

func TestAReadKeepsItsOutcomeWhileItsQuotationIsFetched(t *testing.T) {
	t.Parallel()
	n := running(t, script{})
	query := []byte(n.keepAndQuote("s", 1000, 1000)[100].body)
	want := n.query("s", query)
	n.restart()
	n.lead()
	n.settle()

	first, _, ok := n.state.Evaluate("s", query)
	if _, complete := n.state.AddQuotation("s", first); !ok || complete {
		t.Fatalf("it ran at once: %v; its quotation was in memory: %v", ok, complete)
	}
	n.do("s", "later", string(query))
	var o state.Outcome
	n.retry("the quotation", func() (ok bool) {
		o, ok = n.state.AddQuotation("s", first)
		return ok
	})
	if o.Index != first.Index || string(o.Answer) != string(want.Answer) {
		t.Errorf("the read at %d is answered %+v", first.Index, o)
	}
}

// A cold leader guesses a note's block from its index, which is far out when short notes follow long ones.
func TestAQuotationIsFoundThoughItsBlockIsGuessedWrongly(t *testing.T) {
	t.Parallel()
	n := running(t, script{})
	quotes := map[string][]quoting{"long": n.keepAndQuote("long", 12, 3000), "short": n.keepAndQuote("short", 400, 10)}
	n.cache = 1
	for _, scope := range []string{"long", "short"} {
		for _, q := range quotes[scope][:12] {
			n.restart()
			n.lead()
			if o := n.do(scope, q.id, q.body); o.Index != q.first.Index || string(o.Answer) != string(q.first.Answer) {
				t.Fatalf("the retry of %s in %s is answered %+v", q.id, scope, o)
			}
		}
	}
}
