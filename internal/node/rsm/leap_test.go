package rsm_test

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

func TestTheHistoryAndTheReceiptsOutlastALeapOfTheIndex(t *testing.T) {
	t.Parallel()
	w, n := grown(t, 200)
	n.lead()
	var log []state.Batch
	write := func(id string) state.Outcome {
		entry, outcomes := n.propose(state.Batch{Stamp: n.loop.Wall(), Commands: []state.Command{{Scope: "s", ID: id, Body: []byte("put k0 " + id)}}})
		log = append(log, entry)
		return outcomes[0]
	}
	before, floor := write("before"), state.Floor(epoch)
	leap := n.state.Draft(n.loop.Wall(), 1)
	leap.Leap(floor)
	log = append(log, leap.Close(1))
	n.state.Maintain(n.loop.Wall())
	w.await("a snapshot of the leap", func() bool { return n.stored.LogIndex == n.state.LogIndex() })
	after := write("after")
	if after.Index != floor+1 {
		t.Fatalf("after a leap to %d a command has index %d", floor, after.Index)
	}

	next := w.nodes[1]
	next.lead()
	for _, entry := range log {
		if _, err := next.replay(entry); err != nil {
			t.Fatal(err)
		}
	}
	next.settle()
	next.restart()
	next.lead()
	page, err := state.DecodePage(next.history(before.Index, 10).Answer)
	if err != nil || len(page.Decisions) != 2 || page.Decisions[1].Index != after.Index || page.Next != after.Index+1 {
		t.Errorf("the history is %+v, %v", page, err)
	}
	for id, first := range map[string]state.Outcome{"before": before, "after": after} {
		if again := next.do("s", id, "put k0 "+id); !reflect.DeepEqual(again, first) {
			t.Errorf("a retry got %+v after %+v", again, first)
		}
	}
}

func TestAPageThatSpansALeapIsFetchedSideBySide(t *testing.T) {
	t.Parallel()
	const tables = 30
	n := newWorld(t, 1, 1, func(w *world) { w.scale = 1024 }).nodes[0]
	n.lead()
	first := n.do("s", "before", "put k before")
	leap := n.state.Draft(n.loop.Wall(), 1)
	leap.Leap(state.Floor(epoch))
	leap.Close(1)
	for i := range tables {
		n.do("s", fmt.Sprint(i), "put k after")
		n.state.Cover(n.state.LogIndex())
		n.settle()
	}
	n.restart()
	n.lead()
	var o state.Outcome
	waits := -1
	n.retry("the page", func() (ok bool) {
		n.sleep(time.Second) // for all the fetches of the last try
		waits++
		o, ok = n.state.HistoryWithin(first.Index, 2*tables, state.MaxHistory)
		return ok
	})
	if page, _ := state.DecodePage(o.Answer); len(page.Decisions) != tables+1 || waits > tables/3 {
		t.Errorf("%d decisions took %d fetches in a row", len(page.Decisions), waits)
	}
}
