package rsm_test

import (
	"bytes"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

const recovery = 5 * time.Second

func failure(o state.Outcome) error {
	if o.Status != state.Decided {
		return fmt.Errorf("not decided: %s", o.Answer)
	}
	return nil
}

// Bug SM1.
func TestAScanPassesDeletedValues(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	story := func(size int) error {
		n, value := running(t, script{}), strings.Repeat("v", size)
		var deletes []string
		for i := range 100 {
			n.do("s", fmt.Sprint(i), fmt.Sprintf("put k%03d %s", i, value))
			n.settle()
			deletes = append(deletes, fmt.Sprintf("delete k%03d", i))
		}
		n.do("s", "last", strings.Join(deletes, ";")+";put left v")
		n.settle()
		n.idle(time.Minute)
		n.reopen()
		return failure(n.query("s", []byte("scan")))
	}
	if err := story(1); err != nil {
		t.Fatal(err)
	}
	if err := story(400 << 10); err != nil {
		t.Error(err)
	}
}

// Bug XE5.
func TestSmallValuesAreReadWithoutTheirLargeNeighbours(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	story := func(bodyKey string, compresses bool) error {
		n, body := running(t, script{}), strings.Repeat("v", 400<<10)
		if !compresses {
			body = n.noise(len(body))
		}
		var gets []string
		for i := range 100 {
			n.do("s", fmt.Sprint(i), fmt.Sprintf("put doc/%03d/author ann;put "+bodyKey+" %s", i, i, body))
			n.settle()
			gets = append(gets, fmt.Sprintf("need doc/%03d/author", i))
		}
		n.reopen()
		before := n.meter.BytesRead
		err := failure(n.query("s", []byte(strings.Join(gets, ";"))))
		if fetched := n.meter.BytesRead - before; err == nil && fetched > 4<<20 {
			return fmt.Errorf("it fetched %d bytes", fetched)
		}
		return err
	}
	if err := story("text/%03d", false); err != nil {
		t.Fatal(err)
	}
	for _, compresses := range []bool{false, true} {
		if err := story("doc/%03d/body", compresses); err != nil {
			t.Error(err)
		}
	}
}

// fill puts so many keys in scope s, with a kilobyte each.
func (n *node) fill(keys int) {
	for from := 0; from < keys; from += 100 {
		var puts []string
		for i := range 100 {
			puts = append(puts, fmt.Sprintf("put k%05d %1000s", from+i, "v"))
		}
		n.do("s", fmt.Sprint("fill", from), strings.Join(puts, ";"))
	}
	n.settle()
}

// Bug XE1.
func TestACommandThatWasQuickIsReplayedInTime(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	const keys = 12_000
	story := func(lookUps int) error {
		n := running(t, script{})
		n.fill(keys)
		var needs []string
		for i := range lookUps {
			needs = append(needs, fmt.Sprintf("need k%05d", i*keys/lookUps))
		}
		body := []byte(strings.Join(needs, ";"))
		n.query("s", body) // all is in the cache from now on
		before := n.stored.LogIndex
		entry, _ := n.propose(state.Batch{Stamp: n.loop.Wall(), Commands: []state.Command{{Scope: "s", ID: "many", Body: body}}})
		if n.idle(5 * time.Second); n.stored.LogIndex > before {
			return nil // a snapshot covers it
		}
		n.restart()
		n.lead()
		began := n.loop.Now()
		if _, err := n.replay(entry); err != nil {
			t.Fatal(err)
		}
		if took := n.loop.Now() - began; took > recovery {
			return fmt.Errorf("the replay of one command took %v", took)
		}
		return nil
	}
	if err := story(20); err != nil {
		t.Fatal(err)
	}
	if err := story(700); err != nil {
		t.Error(err)
	}
}

// A counter's query scans its whole scope.
type counter struct {
	script
	rows int // that it has been given, in all its runs
}

func (c *counter) Query(tx state.Tx, _ []byte) []byte {
	for range tx.Scan("") {
		c.rows++
	}
	return nil
}

// Bug SM12. The world's time leaves out the processor's, so this counts rows.
func TestAColdScanIsNotBegunAgainAndAgain(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	const keys = 12_000
	c := new(counter)
	n := running(t, c)
	n.fill(keys)
	n.reopen()
	scan := func() error {
		c.rows = 0
		if err := failure(n.query("s", nil)); err != nil || c.rows <= 20*keys {
			return err
		}
		return fmt.Errorf("the scan passed each row %d times", c.rows/keys)
	}
	cold := scan()
	if err := scan(); err != nil {
		t.Fatal("with a warm cache, ", err)
	}
	if cold != nil {
		t.Error(cold)
	}
}

// Bug XE5.
func TestTheLimitOnReadingIsTheSameWithAnyCache(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	n := loneLeader(t, func(w *world) { w.cache = 1 << 30 })
	var needs []string
	for i := range 64 {
		n.do("s", fmt.Sprint(i), fmt.Sprintf("put k%d %s", i, strings.Repeat("v", state.MaxValue)))
		n.settle()
		needs = append(needs, fmt.Sprint("need k", i))
	}
	within := strings.Join(needs[1:], ";")
	for _, n.cache = range []int{1, 1 << 30} {
		n.reopen()
		for range 2 {
			if err := failure(n.query("s", []byte(within+";"+within))); err != nil {
				t.Errorf("with a cache of %d, reading 31.5 MiB twice is %v", n.cache, err)
			}
			if o := n.query("s", []byte(within+";need k0")); string(o.Answer) != lsm.ErrTooMuch.Error() {
				t.Errorf("with a cache of %d, reading over 32 MiB got %s", n.cache, o.Answer)
			}
		}
	}
}

// Bug XE5. These values are too short for blocks of their own. It measures the heap, so it runs alone.
func TestACallKeepsLittleOfWhatItPasses(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	n := loneLeader(t, func(w *world) { w.cache = 1 << 20 })
	var gets []string
	for i := range 2000 {
		n.do("s", fmt.Sprint(i), fmt.Sprintf("put %04d/author ann;put %04[1]d/body %60000s", i, "v"))
		n.await("room", func() bool { return !n.state.Full() })
		gets = append(gets, fmt.Sprintf("get %04d/author", i))
	}
	n.reopen()
	heap := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	for before := heap(); ; n.sleep(time.Second) {
		o, _, ok := n.state.Query("s", []byte(strings.Join(gets, ";")))
		if found := bytes.Count(o.Answer, []byte("ann")); ok && found != len(gets) {
			t.Fatalf("it found %d authors: %.100s", found, o.Answer)
		} else if ok {
			return
		}
		if kept := heap() - before; kept > 64<<20 {
			t.Fatalf("the call keeps %d MB", kept>>20)
		}
	}
}

// Bug SM1.
func TestDeletedValuesThatAScanHasPassedAreFreed(t *testing.T) {
	t.Parallel()
	n := running(t, script{})
	var deletes []string
	for i := range 100 {
		n.do("s", fmt.Sprint(i), fmt.Sprintf("put k%03d %s", i, n.noise(100<<10)))
		deletes = append(deletes, fmt.Sprintf("delete k%03d", i))
	}
	n.settle()
	n.do("s", "last", strings.Join(deletes, ";"))
	scan := func() uint64 {
		n.reopen()
		n.settle()
		before := n.meter.BytesRead
		n.query("s", []byte("scan"))
		return n.meter.BytesRead - before
	}
	if first, second := scan(), scan(); second > first/4 {
		t.Errorf("one leader's scan fetched %d bytes, and the next one's %d", first, second)
	}
}

// Bug XE1. The leader dies before any snapshot can cover the command.
func TestAReplayDoesNotWaitForEachBlockInTurn(t *testing.T) {
	t.Parallel()
	if err := running(t, script{}).replayLookUps(700, recovery/2); err != nil {
		t.Error(err)
	}
}

func (n *node) replayLookUps(lookUps int, limit time.Duration) error {
	const keys = 12_000
	n.fill(keys)
	var needs []string
	for _, i := range n.rand.Perm(lookUps) {
		needs = append(needs, fmt.Sprintf("need k%05d", i*keys/lookUps))
	}
	entry, _ := n.propose(state.Batch{Stamp: n.loop.Wall(), Commands: []state.Command{{Scope: "s", ID: "many", Body: []byte(strings.Join(needs, ";"))}}})
	n.restart()
	n.lead()
	began := n.loop.Now()
	if _, err := n.replay(entry); err != nil || n.loop.Now()-began <= limit {
		return err
	}
	return fmt.Errorf("the replay took %v", n.loop.Now()-began)
}

// Long calls write and delete amid their reading, and some then fail. Between their tries, others change what they have read.
func TestACallThatPassesMuchAgreesWithTheModel(t *testing.T) {
	t.Parallel()
	const keys = 120
	for seed := range uint64(2) {
		w := newWorld(t, seed, 1, func(w *world) { w.scale, w.cache = 1024, 1 })
		n, m, serial := w.nodes[0], newModel(), 0
		n.lead()
		ops := func(count int, verbs ...string) state.Command {
			var all []string
			for range count {
				verb, k := verbs[w.rand.IntN(len(verbs))], w.rand.IntN(keys)
				op := fmt.Sprintf("%s k%03d", verb, k)
				switch verb {
				case "put":
					op += " " + w.noise(4+w.rand.IntN(2)*1500)
				case "cut":
					op += fmt.Sprintf(" k%03d", k+1+w.rand.IntN(3))
				}
				all = append(all, op)
			}
			serial++
			return state.Command{Scope: "s", ID: fmt.Sprint(serial), Body: []byte(strings.Join(all, ";"))}
		}
		try := func(c state.Command) bool {
			draft := n.state.Draft(w.loop.Wall(), 1)
			o, ok := draft.Add(c)
			if ok && !bytes.HasSuffix(c.Body, []byte("nothing")) && o.Status != state.Overloaded {
				if want := m.apply(draft.Close(1))[0]; !bytes.Equal(o.Answer, want.Answer) {
					t.Fatalf("seed %d: command %s has another answer than the model's", seed, c.ID)
				}
			}
			return ok
		}
		run := func(c state.Command) {
			n.retry("a command", func() bool { return try(c) })
			n.state.Flush()
		}
		for range 12 {
			run(ops(keys/2, "put"))
			n.settle()
			run(ops(keys/2, "delete"))
			long := ops(40, "get", "scan", "scan", "delete", "delete", "cut", "put")
			if w.rand.IntN(2) == 0 {
				long.Body = append(long.Body, ";need nothing"...)
			}
			for tries := 0; !try(long); tries++ {
				if w.sleep(50 * time.Millisecond); tries < 40 {
					run(ops(2, "put", "put", "delete", "cut"))
				}
			}
			run(ops(keys, "get"))
		}
	}
}

func TestAScanDeletesNothingForACommandThatFails(t *testing.T) {
	t.Parallel()
	n := loneLeader(t, small)
	n.do("s", "1", fmt.Sprintf("put a %s;put b v;put c %[1]s", n.noise(10_000)))
	n.settle()
	n.do("s", "2", "delete a;delete c")
	n.do("s", "3", "cut b b0;scan;need nothing")
	if err := failure(n.query("s", []byte("need b"))); err != nil {
		t.Error("the key has gone: ", err)
	}
}

// Bug K163. At this scale the scan makes an excerpt from its second try on.
func TestAScanThatMakesAnExcerptFetchesEachTableOnce(t *testing.T) {
	t.Parallel()
	n := loneLeader(t, func(w *world) { w.scale, w.cache, w.machine = 16384, 1, new(counter) })
	for i := range 200 {
		n.do("s", fmt.Sprint(i), fmt.Sprintf("put k%03d %s", i*77%200, n.noise(50)))
		n.await("room", func() bool { return !n.state.Full() })
	}
	n.reopen()
	n.settle()
	n.steady, n.reads = true, map[string]int{}
	n.query("s", []byte("scan"))
	again := 0
	for _, times := range n.reads {
		again += times - 1
	}
	if len(n.reads) < 100 || again > len(n.reads)/20 { // its first try has no hold
		t.Errorf("it makes %d reads, and %d of them again", len(n.reads), again)
	}
}
