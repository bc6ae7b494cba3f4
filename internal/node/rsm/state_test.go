package rsm_test

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

func small(w *world) { w.scale = 64 }

// grow has the node put some keys in a scope, and checkpoint them.
func (n *node) grow(scope string, keys int) {
	for i := range keys {
		n.do(scope, fmt.Sprint("id", i), fmt.Sprintf("put k%d %x", i, n.rand.Uint64()))
		n.sleep(20 * time.Millisecond)
	}
	n.settle()
}

// grown returns a group of three that all hold one snapshot, and its cold leader.
func grown(t *testing.T, keys int) (*world, *node) {
	w := newWorld(t, 1, 3, small)
	n := w.nodes[0]
	n.lead()
	n.grow("s", keys)
	for _, follower := range w.nodes[1:] {
		if err := follower.copy(n); err != nil {
			t.Fatal(err)
		}
	}
	w.sleep(5 * time.Second)
	n.restart()
	return w, n
}

func (n *node) readAll(keys int) {
	n.Helper()
	for i := range keys {
		if o := n.query("s", fmt.Append(nil, "need k", i)); o.Status != state.Decided {
			n.Fatalf("key %d: %+v", i, o)
		}
	}
}

// pieces returns the items of the partition that have values.
func (n *node) pieces() (pieces []store.Item) {
	for _, it := range n.items() {
		if len(it.Value) > 0 {
			pieces = append(pieces, it)
		}
	}
	return pieces
}

func (n *node) damageAll() {
	for i, it := range n.pieces() {
		if i%2 == 0 {
			n.tamper(store.Batch{Deletes: [][]byte{it.Key}})
			continue
		}
		it.Value = bytes.Clone(it.Value)
		it.Value[i%len(it.Value)] ^= 4
		n.tamper(store.Batch{Puts: []store.Item{it}})
	}
}

func TestARequestTakesEffectOnceAcrossSnapshots(t *testing.T) {
	t.Parallel()
	_, n := grown(t, 200)
	n.lead()
	body := "put k0 again;get " + strings.Repeat("x", 40)
	first := n.do("s", "mine", body)
	n.grow("t", 200)
	n.restart()
	n.lead()
	if again := n.do("s", "mine", body); !reflect.DeepEqual(again, first) {
		t.Errorf("a retry got %+v after %+v", again, first)
	}
	if o := n.do("s", "mine", body+"x"); o.Status != state.Reused {
		t.Errorf("another body got %+v", o)
	}
	if o := n.do("t", "mine", body); o.Status != state.Decided || o.Index <= first.Index {
		t.Errorf("another scope got %+v", o)
	}
}

func TestANewIDCostsNoRead(t *testing.T) {
	t.Parallel()
	w, n := grown(t, 1000)
	n.lead()
	for i := range 200 { // brings the indexes
		n.retry("indexes", func() bool { return n.state.Prefetch(state.Command{Scope: "s", ID: fmt.Sprint("id", 5*i, "+")}) })
	}
	w.sleep(time.Second)
	missed := 0
	for i := range 10_000 {
		if !n.state.Prefetch(state.Command{Scope: "s", ID: fmt.Sprint("id", i%1000, "-", i)}) {
			missed++
			w.sleep(time.Second)
		}
	}
	if missed > 10 {
		t.Errorf("%d of 10,000 new IDs missed", missed)
	}
}

func TestAMachineMayPanicOnlyAfterAMiss(t *testing.T) {
	t.Parallel()
	_, n := grown(t, 200)
	n.lead()
	n.readAll(200)
	if o := n.do("s", "x", "need nothing"); o.Status != state.Failed {
		t.Errorf("the panic was swallowed: %+v", o)
	}
}

func TestAHungShardCostsLittle(t *testing.T) {
	t.Parallel()
	w, n := grown(t, 200)
	w.hung[0] = true
	began := w.loop.Now()
	n.lead()
	n.readAll(1)
	if took := w.loop.Now() - began; took >= store.Timeout/4 {
		t.Errorf("the first answer took %v", took)
	}
}

func TestDamageIsRepairedFromAPeer(t *testing.T) {
	t.Parallel()
	w, n := grown(t, 200)
	n.damageAll()
	w.nodes[1].damageAll()
	n.lead()
	n.readAll(200)
	w.sleep(5 * time.Second)

	w.hung[1], w.hung[2] = true, true
	n.restart()
	n.lead()
	n.readAll(200)
}

func TestATableThatNobodyHasIsLost(t *testing.T) {
	t.Parallel()
	w, n := grown(t, 200)
	for _, each := range w.nodes {
		each.damageAll()
	}
	w.hung[1], w.hung[2] = true, true
	n.lead()
	if w.sleep(time.Minute); n.lost != nil {
		t.Fatalf("lost before any peer was heard: %v", n.lost)
	}
	w.hung[1] = false
	w.await("the loss", func() bool { return n.lost != nil })
	if _, _, ok := n.state.Query("s", nil); ok {
		t.Error("a query was answered")
	}
}

func TestACopyPassesOverADamagedPeer(t *testing.T) {
	t.Parallel()
	w, n := grown(t, 200)
	n.lead()
	n.grow("t", 200)
	second, third := w.nodes[1], w.nodes[2]
	if err := second.copy(n); err != nil {
		t.Fatal(err)
	}
	n.damageAll()
	if err := third.copy(n); err != nil {
		t.Fatal(err)
	}
	if w.sleep(5 * time.Second); !reflect.DeepEqual(third.items(), second.items()) {
		t.Error("the copy differs")
	}
}

func TestACopySurvivesItsWorkers(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	w := newWorld(t, 1, 3, small)
	n, follower := w.nodes[0], w.nodes[1]
	n.lead()
	n.grow("s", 12000)
	lives, done := 0, false
	for ; !done; lives++ {
		follower.restart()
		follower.shelf.Copy(n.stored, n.self, func(err error) { done = err == nil })
		w.sleep(100 * time.Millisecond)
	}
	w.sleep(5 * time.Second)
	if written := int(follower.meter.BytesWritten); lives < 3 || written > n.size()*3/2 {
		t.Errorf("%d workers wrote %d bytes to copy %d", lives, written, n.size())
	}
}

func TestShortPagesDoNotMakeAListingLong(t *testing.T) {
	t.Parallel()
	w, n := grown(t, 3000)
	follower := w.nodes[1]
	follower.restart()
	w.page = 1
	before, began := follower.meter, w.loop.Now()
	if err := follower.copy(n); err != nil || follower.meter.Writes > before.Writes {
		t.Fatalf("it had every table, and wrote %d times: %v", follower.meter.Writes-before.Writes, err)
	}
	if reads, took := follower.meter.Reads-before.Reads, w.loop.Now()-began; took > time.Duration(reads)*8*time.Millisecond {
		t.Errorf("%d reads took %v, as if one after another", reads, took)
	}
}

func TestManyMakersDoNotMakeAListingLong(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1, small)
	n := w.nodes[0]
	const makers = 100
	for i := range makers {
		n.lead()
		n.grow(fmt.Sprint("s", i), 1)
		n.restart()
	}
	w.page = 1
	began := w.loop.Now()
	if err := n.copy(n); err != nil { // which lacks nothing
		t.Fatal(err)
	}
	if took := w.loop.Now() - began; took > makers*10*time.Millisecond {
		t.Errorf("the listing took %v, or a store call for each maker", took)
	}
}

// Bug L5. The makers within a sixteenth were still listed one after another.
func TestHundredsOfMakersDoNotMakeAListingLong(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1, small)
	n := w.nodes[0]
	for i := range 400 {
		n.lead()
		n.grow(fmt.Sprint("s", i), 1)
		n.restart()
	}
	w.page = 1
	began := w.loop.Now()
	if err := n.copy(n); err != nil { // which lacks nothing
		t.Fatal(err)
	}
	if took := w.loop.Now() - began; took > 650*time.Millisecond {
		t.Errorf("the listing took %v", took)
	}
}

func TestADeletedTableIsNotCopiedUnderTheSameClaim(t *testing.T) {
	t.Parallel()
	w, n := grown(t, 200)
	old, follower := w.nodes[2], w.nodes[1]
	n.lead()
	n.grow("t", 200)
	if err := follower.copy(n); err != nil {
		t.Fatal(err)
	}
	w.sleep(5 * time.Second)
	if err := follower.copy(old); !errors.Is(err, errReclaimed) {
		t.Fatalf("going back to a collected root: %v", err)
	}
	if err := follower.copy(old); err != nil {
		t.Fatal(err)
	}
}

// unconfirmedDeletes is a store whose deletes land, and are at once reported to have failed.
type unconfirmedDeletes struct{ *world }

func (u unconfirmedDeletes) Write(shard int, c store.Claim, b store.Batch, done func(error)) {
	if len(b.Deletes) == 0 {
		u.world.Write(shard, c, b, done)
		return
	}
	u.world.Write(shard, c, b, func(error) {})
	u.loop.Defer(func() { done(errUnknown) })
}

// keysAmong counts the items whose keys the node's partition has.
func (n *node) keysAmong(items []store.Item) (count int) {
	for _, own := range n.items() {
		if slices.ContainsFunc(items, func(it store.Item) bool { return bytes.Equal(it.Key, own.Key) }) {
			count++
		}
	}
	return count
}

// A delete that has failed may have landed. A later leader's snapshot has a manifest of its
// own, and names the same tables.
func TestATableWhoseDeleteFailedIsNotCountedOn(t *testing.T) {
	t.Parallel()
	w, n := grown(t, 200)
	heir, follower := w.nodes[2], w.nodes[1]
	heir.lead()
	heir.do("u", "id", "put k v")
	heir.state.Flush()
	heir.settle()
	w.sleep(5 * time.Second)
	shared := follower.keysAmong(heir.items())
	n.lead()
	for i := 0; n.keysAmong(heir.items()) == shared; i++ { // until a merge has replaced some of those
		n.grow(fmt.Sprint("t", i), 200)
		w.sleep(5 * time.Second)
	}
	if err := follower.copy(n); err != nil {
		t.Fatal(err)
	}
	follower.access.Shards = unconfirmedDeletes{w}
	w.sleep(10 * time.Second)
	if err := follower.copy(heir); !errors.Is(err, errReclaimed) {
		t.Fatalf("a copy that needs those tables: %v", err)
	}
}

func TestARootThatIsNotYetStoredIsNotCollected(t *testing.T) {
	t.Parallel()
	w, n := grown(t, 200)
	follower, before := w.nodes[1], w.nodes[1].items()
	n.lead()
	n.grow("t", 400)
	follower.shelf.Copy(n.stored, n.self, func(error) {})
	w.sleep(time.Minute)
	have := map[string]bool{}
	for _, it := range follower.items() {
		have[string(it.Key)] = true
	}
	for _, it := range append(before, n.items()...) {
		if !have[string(it.Key)] {
			t.Fatalf("%x is gone", it.Key)
		}
	}
}

func TestDiskLevelsOff(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1, func(w *world) { w.scale, w.retention = 16, 20*time.Second })
	n := w.nodes[0]
	n.lead()
	const scopes, live = 120, 8
	var sizes []int
	for i := range scopes {
		if n.grow(fmt.Sprint("s", i), 150); i >= live {
			n.do(fmt.Sprint("s", i-live), "last", "retire")
		}
		if n.settle(); i%10 == 9 {
			n.restart()
			n.lead()
		}
		sizes = append(sizes, n.size())
	}
	sum := func(sizes []int) (n int) {
		for _, size := range sizes {
			n += size
		}
		return n
	}
	if early, late := sum(sizes[20:60]), sum(sizes[80:]); late > early*5/4 {
		t.Errorf("the partition grew from %d to %d bytes", early/40, late/40)
	}
}

func TestAnIdleGroupTrimsItsHistoryAndThenRests(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1, func(w *world) { w.retention = time.Minute })
	n := w.nodes[0]
	n.lead()
	last := n.do("s", "1", "put k v")
	idle := func(seconds int) {
		for range seconds {
			w.sleep(time.Second)
			n.state.Maintain(w.loop.Wall())
		}
	}
	if idle(55); n.history(1, 10).Status != state.Decided {
		t.Error("trimmed too soon")
	}
	idle(50)
	if o := n.history(1, 10); o.Status != state.Trimmed || o.Index != last.Index+1 {
		t.Errorf("history: %+v", o)
	}
	before := n.meter
	if idle(300); n.meter != before {
		t.Errorf("store calls went from %+v to %+v", before, n.meter)
	}
}

// deadline is a Machine whose queries ask whether two times have come.
type deadline struct{ script }

func (deadline) Query(tx state.Tx, _ []byte) []byte {
	return fmt.Append(nil, tx.Reached(epoch+900), tx.Reached(epoch+500))
}

func TestAQuerySaysUntilWhenItHolds(t *testing.T) {
	t.Parallel()
	n := newWorld(t, 1, 1, func(w *world) { w.machine = deadline{} }).nodes[0]
	n.lead()
	for _, step := range []struct{ stamp, until int64 }{{epoch, epoch + 500}, {epoch + 500, epoch + 900}, {epoch, epoch + 900}, {epoch + 901, 0}} {
		n.propose(state.Batch{Stamp: step.stamp})
		if o, until, _ := n.state.Query("s", nil); until != step.until {
			t.Errorf("after stamp %d: %s until %d", step.stamp, o.Answer, until)
		}
	}
}

func TestTheLargestValuesFitTheStore(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, func(*world) {})
	n := w.nodes[0]
	n.lead()
	value := make([]byte, lsm.MaxValue)
	for i := range 24 {
		for j := range value {
			value[j] = byte(w.rand.Uint32()) | 0x80
		}
		n.do("s", fmt.Sprint(i), fmt.Sprintf("put k%d %s", i, value))
		w.sleep(time.Duration(i%3) * 50 * time.Millisecond)
	}
	n.settle()
	if err := w.nodes[1].copy(n); err != nil {
		t.Fatal(err)
	}
	w.nodes[1].lead()
	w.nodes[1].readAll(24)
}

func FuzzDecodeBatch(f *testing.F) {
	f.Add(state.Batch{Stamp: epoch, Commands: []state.Command{{Scope: "s", ID: "1", Body: []byte("x")}}}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		b, err := state.DecodeBatch(data)
		if again, _ := state.DecodeBatch(b.Encode()); err == nil && !reflect.DeepEqual(again, b) {
			t.Errorf("%+v came back as %+v", b, again)
		}
	})
}

func FuzzDecodePage(f *testing.F) {
	f.Add(state.Page{Next: 2, Decisions: []state.Decision{{Index: 1, At: epoch, Answer: []byte("x")}}}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		p, err := state.DecodePage(data)
		if again, _ := state.DecodePage(p.Encode()); err == nil && !reflect.DeepEqual(again, p) {
			t.Errorf("%+v came back as %+v", p, again)
		}
	})
}

func TestALogThatIsCostlyToReplayIsKeptShort(t *testing.T) {
	t.Parallel()
	const keys = 100
	w := newWorld(t, 1, 1, func(*world) {})
	n := w.nodes[0]
	n.lead()
	for i := range keys { // a block each
		n.do("s", fmt.Sprint("put", i), fmt.Sprintf("put k%d %040000d", i, i))
		n.settle()
	}
	before := n.stored
	for i := range keys {
		n.do("s", fmt.Sprint("need", i), fmt.Sprintf("need k%d %01000d", i, i))
	}
	if w.sleep(time.Second); n.stored == before {
		t.Error("a new leader would have to fetch every block")
	}
}

// A backlog's fetches must overlap even when the cache can keep none of them.
func TestABacklogIsNotAppliedOneFetchAtATime(t *testing.T) {
	t.Parallel()
	const keys = 300
	w, n := grown(t, keys)
	b := state.Batch{Stamp: w.loop.Wall()}
	for i := range keys {
		b.Commands = append(b.Commands, state.Command{Scope: "s", ID: fmt.Sprint("again", i), Body: fmt.Append(nil, "need k", i)})
	}
	other := w.nodes[1]
	other.lead()
	b, _ = other.propose(b)
	other.state.Close()
	w.cache = 1
	n.restart()
	n.lead()
	began := w.loop.Now()
	n.retry("the backlog", func() bool {
		done, err := n.state.Replay(1, b, func(state.Outcome) {})
		if err != nil {
			t.Fatal(err)
		}
		if done {
			return true
		}
		for _, c := range b.Commands[n.state.Next():] {
			if !n.state.Anticipate(c) {
				break
			}
		}
		return false
	})
	if took := w.loop.Now() - began; took > time.Second {
		t.Errorf("%d commands took %v of simulated time", keys, took)
	}
}
