package rsm_test

import (
	"crypto/rand"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/node/rsm"
	"github.com/ferrybook/mayfly/internal/proto/mail"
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
	case "get version":
		return slices.Values([]state.Item{{Key: "version", Value: fmt.Append(nil, tx.Version())}})
	case "get large":
		return slices.Values([]state.Item{{Key: "large", Value: make([]byte, state.MaxAnswer)}})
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

// changes returns all from an index on.
func (n *node) changes(from uint64) (all []state.Change) {
	n.Helper()
	for from <= n.state.Index() {
		o := n.feed(from, nil)
		page, err := state.DecodeChanges(o.Answer)
		if o.Status != state.Decided || err != nil {
			n.Fatalf("the feed from %d is answered %v, %q", from, o.Status, o.Answer)
		}
		all, from = append(all, page.List...), page.Next
	}
	return all
}

// Bug BM4.
func TestAFeedReadsEachCommandAsTheVersionThatRanIt(t *testing.T) {
	t.Parallel()
	n := newWorld(t, 1, 1, func(w *world) { w.machine, w.newest = fed{}, 4 }).nodes[0]
	n.lead()
	for i, version := range []uint32{1, 1, 2, 2, 4} {
		n.propose(state.Batch{Stamp: epoch, Version: version, Commands: []state.Command{{Scope: "s", ID: fmt.Sprint(i), Body: []byte("get version")}}})
	}
	for _, leader := range []string{"the first leader", "the next"} {
		versions := ""
		for _, c := range n.changes(1) {
			versions += string(c.Value)
		}
		if versions != "11224" {
			t.Errorf("%s reads the commands as versions %q", leader, versions)
		}
		n.settle()
		n.reopen()
		n.history(1, 1)
	}
}

// Bug BM5. The consumer has gone past the command that diverges, and past one that does not.
func TestAnAcceptedDivergenceResetsEveryEarlierPosition(t *testing.T) {
	t.Parallel()
	old := running(t, function(func(state.Tx) []byte { return []byte("otherwise") }))
	command, _ := old.propose(state.Batch{Stamp: epoch, Commands: []state.Command{{Scope: "s", ID: "1", Body: []byte("put k v")}}})
	tick, _ := old.propose(state.Batch{Stamp: epoch + 5})

	n := running(t, fed{})
	n.state.AcceptDivergence(2)
	for _, entry := range []state.Batch{command, tick} {
		if _, err := n.replay(entry); err != nil {
			t.Fatal(err)
		}
	}
	all := state.View{Kind: state.ViewAll}.Encode()
	if o := n.feed(0, all); o.Status != state.Overloaded {
		t.Errorf("what the next leader may yet undo is listed: %+v", o)
	}
	n.settle()
	if _, until, _ := n.state.Feed(0, all, state.MaxHistory); until == 0 || until > n.state.At() {
		t.Errorf("a listing at an index that old positions have holds until %d", until)
	}
	n.propose(state.Batch{Stamp: epoch + 9})
	for range 2 {
		for from := uint64(1); from <= 3; from++ {
			if n.feed(from, nil).Status != state.Trimmed || n.state.TailChanges(from, 3).Status != state.Behind {
				t.Errorf("the feed goes on from %d, which the old program has served", from)
			}
		}
		if o := n.feed(n.feed(0, all).Index+1, nil); o.Status != state.Decided {
			t.Errorf("a new position is answered %+v", o)
		}
		n.settle()
		n.reopen()
	}
}

// A leaver retires its scope with a message under way, and says so as the manual of 0.4.0 asked. Its Replied notes an item.
type leaver struct{ fed }

func (leaver) Apply(tx state.Tx, _ []byte) []byte {
	tx.Send(tx.Scope(), state.Address{Group: "g", Scope: "other"}, nil, 0)
	tx.Retire()
	return nil
}

func (leaver) Replied(tx state.Tx, _ string, _ []byte, _ state.Reply) { tx.Note([]byte("replied")) }

func (leaver) Recheck(state.Tx, string) {}

func (leaver) Changes(_ state.Tx, _, answer []byte, _ string) iter.Seq[state.Item] {
	return slices.Values([]state.Item{{Key: "k", Value: answer, Retired: len(answer) == 0}})
}

// Bug BM7.
func TestAFeedTellsOfARetirementOnceAndWhenItTakesEffect(t *testing.T) {
	t.Parallel()
	n := running(t, leaver{})
	n.do("s", "1", "leave")
	if told := n.changes(1); len(told) > 0 {
		t.Fatalf("while the scope lives, the feed has %+v", told)
	}
	letter := n.letters()[0]
	n.run(letter.Settlement(state.Response{From: letter.To, Status: state.Decided}))
	if told := n.changes(1); len(told) != 2 || told[0].Kind != state.ItemSet || told[1].Kind != state.ScopeRetired {
		t.Errorf("after the last reply, the feed has %+v", told)
	}
}

// stock gives a scope so many items of 100 KB, and has a new leader take over.
func (n *node) stock(items int) {
	noise := n.noise(100_000)
	for i := range items {
		n.do("s", fmt.Sprint(i), fmt.Sprintf("list;put k%04d %s", i, noise))
		n.await("room", func() bool { return !n.state.Full() })
	}
	n.settle()
	n.reopen()
	n.settle()
}

// Bugs BM2 and BM3. None of these pages has anything to send, so only what it reads can end it.
func TestAPageEndsByWhatItReads(t *testing.T) {
	t.Parallel()
	const items = 120
	n := newWorld(t, 1, 1, func(w *world) { w.machine, w.cache = fed{}, 64<<20 }).nodes[0]
	n.lead()
	n.stock(items)
	for _, cache := range []string{"cold", "warm"} {
		pages := 0
		for v, more := (state.View{Kind: state.ViewDue}), true; more; pages++ {
			sight, _ := state.DecodeSight(n.feed(0, v.Encode()).Answer)
			v.From, more = sight.Next, sight.More
		}
		if pages < 2 || pages > 6 {
			t.Errorf("with a %s cache, 12 MB of items are read in %d pages", cache, pages)
		}
		pages = 0
		for from := uint64(1); from <= items; pages++ {
			from = state.NextOfPage(n.feed(from, nil).Answer)
		}
		if pages < 2 || pages > 6 {
			t.Errorf("with a %s cache, 12 MB of history are read in %d pages", cache, pages)
		}
	}
}

// Bug BM9. The pages are begun, and then left with all that they have fetched.
func TestPagesGetNoCustomerRefused(t *testing.T) {
	t.Parallel()
	const items, pages = 420, 10
	n := newWorld(t, 1, 1, func(w *world) { w.machine, w.cache = fed{}, 1<<20 }).nodes[0]
	n.lead()
	n.stock(items)
	before := n.meter.BytesRead
	for page := range pages {
		v := state.View{Kind: state.ViewNames}
		for i := range 40 {
			v.Names = append(v.Names, state.Name{Scope: "s", Key: fmt.Sprintf("k%04d", 40*page+i)})
		}
		n.state.Feed(0, v.Encode(), state.MaxHistory)
		n.sleep(200 * time.Millisecond)
	}
	if o := n.query("s", []byte("need k0419")); o.Status != state.Decided {
		t.Errorf("beside the pages, a customer is answered %+v", o)
	}
	if kept := n.meter.BytesRead - before; kept > 32<<20 {
		t.Errorf("the pages keep %d MB", kept>>20)
	}
}

// bulky has only the largest items, which end with the command that their scope kept first.
type bulky struct{ script }

func (bulky) Items(_ state.Tx, from string) iter.Seq[state.Item] {
	return func(yield func(state.Item) bool) {
		for _, key := range []string{"a", "b", "c"} {
			if key >= from && !yield(state.Item{Key: key, Value: make([]byte, state.MaxAnswer), Quote: 1}) {
				return
			}
		}
	}
}

func (m bulky) Changes(tx state.Tx, _, _ []byte, _ string) iter.Seq[state.Item] {
	return m.Items(tx, "c")
}

// Bug BD1.
func TestAViewAndItsChangesFitOneLetter(t *testing.T) {
	t.Parallel()
	n := running(t, bulky{})
	n.do("s", "1", "list;keep "+n.noise(state.MaxBody-10))
	n.do("s", "2", "get k")
	o := n.feed(1, state.View{Kind: state.ViewAll}.Encode())
	sight, _ := state.DecodeSight(o.Answer)
	if items, _ := state.DecodeChanges(sight.Items); len(items.List) != 2 || len(o.Answer) > mail.MaxAnswer {
		t.Errorf("the answer has %d items, in %d bytes", len(items.List), len(o.Answer))
	}
	if changes, err := state.DecodeChanges(sight.Changes); err != nil || changes.Next != uint64(1+len(changes.List)) {
		t.Errorf("after %d changes, the rest are to be asked for from %d: %v", len(changes.List), changes.Next, err)
	}
}

func TestItemsAreFoundByNameAmongOthers(t *testing.T) {
	t.Parallel()
	n := running(t, fed{})
	var v state.View
	var want []state.Name
	for _, scope := range []string{"a", "b", "empty"} {
		for i := range 300 {
			name := state.Name{Scope: scope, Key: fmt.Sprintf("k%03d", i)}
			exists, asked := scope != "empty" && i%7 != 0 && i < 290, i < 50 || i%40 == 0 || i > 280
			if exists {
				n.do(scope, name.Key, "put "+name.Key+" v")
			}
			if asked {
				v.Names = append(v.Names, name)
			}
			if asked && exists {
				want = append(want, name)
			}
		}
	}
	var got []state.Name
	for v.Kind = state.ViewNames; len(v.Names) > 0; {
		var o state.Outcome
		n.retry("a page", func() (ok bool) { o, _, ok = n.state.Feed(0, v.Encode(), 500); return ok })
		sight, _ := state.DecodeSight(o.Answer)
		items, _ := state.DecodeChanges(sight.Items)
		for _, c := range items.List {
			got = append(got, c.Name)
		}
		if !sight.More {
			break
		}
		v.Names = v.Names[slices.Index(v.Names, sight.Next):]
	}
	if !slices.Equal(got, want) {
		t.Errorf("these are found: %v", got)
	}
}
