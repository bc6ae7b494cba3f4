package rsm_test

import (
	"crypto/rand"
	"fmt"
	"iter"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/node/rsm"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// fed is a script whose keys are its items. A value that is a number quotes that index, and "get all" counts as changing every item.
type fed struct{ script }

func (fed) Items(tx state.Tx, from string) iter.Seq[state.Item] {
	return func(yield func(state.Item) bool) {
		for key, value := range tx.Scan(from) {
			quote, _ := strconv.ParseUint(string(value), 10, 64)
			if !yield(state.Item{Key: key, Value: value, Quote: quote}) {
				return
			}
		}
	}
}

func (f fed) Changes(tx state.Tx, command, _ []byte, from string) iter.Seq[state.Item] {
	switch string(command) {
	case "get all":
		return f.Items(tx, from)
	case "get trouble":
		panic("trouble")
	}
	return func(func(state.Item) bool) {}
}

func (n *node) feed(from uint64, view []byte) (o state.Outcome) {
	n.retry("a feed", func() (ok bool) { o, _, ok = n.state.Feed(from, view, state.MaxHistory); return ok })
	return o
}

// changedBy returns the values that the command at an index has changed.
func (n *node) changedBy(index uint64) (values []string, _ state.Status) {
	for v, more := (state.View{Kind: state.ViewCommand, Index: index}), true; more; {
		o := n.feed(0, v.Encode())
		if o.Status != state.Decided {
			return nil, o.Status
		}
		sight, _ := state.DecodeSight(o.Answer)
		items, _ := state.DecodeChanges(sight.Items)
		for _, c := range items.List {
			values = append(values, string(c.Value))
		}
		v.From, more = sight.Next, sight.More
	}
	return values, state.Decided
}

func TestARetiredScopeStaysForFeedsUntilItsLastCommandIsTrimmed(t *testing.T) {
	t.Parallel()
	n := newWorld(t, 1, 1, func(w *world) { w.machine, w.scale, w.retention, w.life = fed{}, 8, 4*time.Minute, 20*time.Second }).nodes[0]
	n.lead()
	secrets := []string{rand.Text(), rand.Text()}
	for i, secret := range secrets { // the history gives up the first before the retirement, and the second after
		n.do("s", secret, fmt.Sprint("put k", i, " ", n.do("s", fmt.Sprint(i), "keep "+secret).Index))
		n.settle()
		n.idle(3 * time.Minute)
	}
	n.do("neighbour", "1", "put k "+n.noise(100))
	all := n.do("s", "all", "get all").Index
	n.do("s", "last", "retire")
	n.do("neighbour", "2", "retire")
	n.settle()
	n.state.Flush()
	n.settle()
	for i := range 100 { // for merges
		n.do("t", fmt.Sprint(i), fmt.Sprint("put k", i, " ", n.noise(1000)))
		n.settle()
	}
	n.passLives(3 * time.Minute)
	if n.query("s", []byte("get k0")).Status != state.Retired {
		t.Error("the scope is not retired")
	}
	if values, _ := n.changedBy(all); len(values) != 2 || !strings.HasSuffix(values[0], secrets[0]) || !strings.HasSuffix(values[1], secrets[1]) {
		t.Fatalf("a feed that is behind the retirement is shown %q", values)
	}

	if n.passLives(4 * time.Minute); n.holds(secrets[0]) || n.holds(secrets[1]) {
		t.Error("the retired scope outlasts its history")
	}
	if _, status := n.changedBy(all); status != state.Trimmed || n.feed(all, nil).Status != state.Trimmed {
		t.Error("a feed goes on from what has been trimmed")
	}
}

// Another scope's retirement has the merges look for dead rows in the same tables.
func TestAMergeKeepsTheRowsThatLinger(t *testing.T) {
	t.Parallel()
	n := newWorld(t, 1, 1, func(w *world) { w.machine, w.retention, w.life = fed{}, 4*time.Minute, 20*time.Second }).nodes[0]
	n.lead()
	early, late := rand.Text(), rand.Text()
	n.do("a", "1", "put k "+early)
	n.do("b", "1", "put k "+late)
	n.do("a", "2", "retire")
	n.settle()
	n.passLives(4 * time.Minute)
	all := n.do("b", "all", "get all").Index
	n.do("b", "2", "retire")
	n.state.Flush()
	n.settle()
	if n.passLives(3 * time.Minute); n.holds(early) {
		t.Fatal("the first scope has not been swept")
	}
	if values, _ := n.changedBy(all); len(values) != 1 || values[0] != late {
		t.Errorf("a feed that is behind the retirement is shown %q", values)
	}
}

// The program that retired it had no feed.
func TestAFeedIsResetAtAScopeThatHasNotLingered(t *testing.T) {
	t.Parallel()
	n := running(t, script{})
	n.do("s", "1", "put k v")
	all := n.do("s", "2", "get all").Index
	n.do("s", "3", "retire")
	if o := n.feed(1, nil); o.Status != state.Failed || string(o.Answer) != rsm.NoFeed {
		t.Errorf("a machine with no feed answers %+v", o)
	}
	n.state.Flush()
	n.settle()
	n.machine = fed{}
	n.restart()
	n.lead()
	if o := n.feed(all, nil); o.Status != state.Trimmed {
		t.Errorf("the feed goes on without the scope's items: %+v", o)
	}
}

func TestACommandThatChangesManyItemsIsListedInPages(t *testing.T) {
	t.Parallel()
	n := running(t, fed{})
	const items = 6000
	for i := range items / 100 {
		var puts []string
		for j := range 100 {
			puts = append(puts, fmt.Sprintf("put k%d-%d v", i, j))
		}
		n.do("s", fmt.Sprint(i), strings.Join(puts, ";"))
	}
	all := n.do("s", "all", "get all").Index
	for _, o := range []state.Outcome{n.feed(1, nil), n.state.TailChanges(all, all)} {
		if page, err := state.DecodeChanges(o.Answer); err != nil || len(page.List) != 1 || page.List[0].Kind != state.ManyItems || page.Next != all+1 {
			t.Errorf("the page is %+v, %v", page, err)
		}
	}
	if values, _ := n.changedBy(all); len(values) != items {
		t.Errorf("%d items are listed", len(values))
	}

	bad := n.do("s", "bad", "get trouble").Index
	if n.feed(bad, nil).Status != state.Failed || n.state.TailChanges(bad, bad).Status != state.Behind {
		t.Error("a feed passes a command at which the machine panics")
	}
}
