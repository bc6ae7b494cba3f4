package rsm_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// documents is a machine with values of 256 KB. "new k" makes one, and "see k l" reads some.
type documents struct{}

// The query "k n" reads n of them from k on, each only once it has the last.
func (documents) Query(tx state.Tx, query []byte) []byte {
	var first, count int
	_, _ = fmt.Sscan(string(query), &first, &count)
	for i := range count {
		if _, ok := tx.Get(fmt.Sprint(first + i)); !ok {
			break
		}
	}
	return nil
}

func (documents) Apply(tx state.Tx, command []byte) (answer []byte) {
	words := strings.Fields(string(command))
	for _, key := range words[1:] {
		if words[0] == "see" {
			value, _ := tx.Get(key)
			answer = fmt.Append(answer, len(value))
			continue
		}
		value, x := make([]byte, 256<<10), tx.Index()
		for i := range value { // it must not compress
			x = x*6364136223846793005 + 1442695040888963407
			value[i] = byte(x >> 56)
		}
		tx.Put(key, value)
	}
	return answer
}

// Commands that read much and write little make no snapshot due. A new leader has to fetch
// all that they read, and answers nothing meanwhile.
func TestAReplayDoesNotFetchMoreThanARecoveryHasTimeFor(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	const count = 400
	w := newWorld(t, 1, 1, func(w *world) { w.machine = documents{} })
	n := w.nodes[0]
	n.lead()
	for i := range count {
		n.do("s", fmt.Sprint("new", i), fmt.Sprint("new ", i))
		n.await("room", func() bool { return !n.state.Full() })
	}
	n.settle()

	first := n.state.LogIndex()
	var log []state.Batch
	for i := range 600 {
		body := fmt.Sprint("see ", w.rand.IntN(count), w.rand.IntN(count), w.rand.IntN(count), w.rand.IntN(count))
		entry, _ := n.propose(state.Batch{Stamp: n.loop.Wall(), Commands: []state.Command{{Scope: "s", ID: fmt.Sprint(i), Body: []byte(body)}}})
		log = append(log, entry)
	}

	n.restart()
	n.lead()
	before := n.meter.BytesRead
	tail := log[n.state.LogIndex()-first:]
	for _, entry := range tail {
		if _, err := n.replay(entry); err != nil {
			t.Fatal(err)
		}
	}
	fetched := float64(n.meter.BytesRead - before)
	if seconds := fetched / record.DefaultBandwidth; seconds > 2 {
		t.Errorf("the replay of %d commands fetches %.0f MB, which takes a worker %.1f s", len(tail), fetched/1e6, seconds)
	}
}

// A new leader may be slower than the one that ran the commands first, so they are counted too.
func TestAReplayHasFewCommandsHoweverShortTheyAre(t *testing.T) {
	w := newWorld(t, 1, 1, func(w *world) { w.machine = documents{} })
	n := w.nodes[0]
	n.lead()
	for i := range 300 {
		batch := state.Batch{Stamp: n.loop.Wall()}
		for j := range 100 {
			batch.Commands = append(batch.Commands, state.Command{Scope: "s", ID: strconv.FormatInt(int64(100*i+j), 36), Body: []byte("x")})
		}
		n.propose(batch)
		n.await("any checkpoint", func() bool { return !n.state.Busy() })
		if left := 100 * (n.state.LogIndex() - n.stored.LogIndex); left > 4200 {
			t.Fatalf("no snapshot covers the last %d commands", left)
		}
	}
}

// talkative is a machine whose answers are 200 KB.
type talkative struct{ documents }

func (talkative) Apply(tx state.Tx, _ []byte) []byte {
	answer := make([]byte, 200<<10)
	_, _ = rand.NewChaCha8([32]byte{byte(tx.Index()), byte(tx.Index() >> 8)}).Read(answer) // it must not compress
	return answer
}

// Bug Z13. A retry writes nothing, but is logged, and its replay fetches the first answer.
func TestAReplayOfRetriesDoesNotFetchMoreThanARecoveryHasTimeFor(t *testing.T) {
	t.Parallel()
	const count = 400
	w := newWorld(t, 1, 1, func(w *world) { w.machine = talkative{} })
	n := w.nodes[0]
	n.lead()
	for i := range count {
		n.do("s", fmt.Sprint(i), "x")
		n.await("room", func() bool { return !n.state.Full() })
	}
	n.settle()

	first := n.state.LogIndex()
	var log []state.Batch
	for i := range count {
		entry, _ := n.propose(state.Batch{Stamp: n.loop.Wall(), Commands: []state.Command{{Scope: "s", ID: fmt.Sprint(i), Body: []byte("x")}}})
		log = append(log, entry)
	}

	n.restart()
	n.lead()
	before := n.meter.BytesRead
	tail := log[n.state.LogIndex()-first:]
	for _, entry := range tail {
		if _, err := n.replay(entry); err != nil {
			t.Fatal(err)
		}
	}
	if fetched := n.meter.BytesRead - before; fetched > 48<<20 {
		t.Errorf("the replay of %d retries fetches %d MB", len(tail), fetched>>20)
	}
}

// Bug Z13. Retries count as commands.
func TestAReplayHasFewRetriesHoweverShortTheyAre(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1, func(w *world) { w.machine = documents{} })
	n := w.nodes[0]
	n.lead()
	retries := slices.Repeat([]state.Command{{Scope: "s", ID: "a", Body: []byte("x")}}, 100)
	for range 300 {
		n.propose(state.Batch{Stamp: n.loop.Wall(), Commands: retries})
		n.await("any checkpoint", func() bool { return !n.state.Busy() })
		if left := 100 * (n.state.LogIndex() - n.stored.LogIndex); left > 4200 {
			t.Fatalf("no snapshot covers the last %d retries", left)
		}
	}
}

// Each query reads 20 MB, one value after another, and keeps it all until it ends.
func TestWhatCallsKeepInMemoryHasATotal(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	const calls, each, maxAtOnce = 6, 80, 16 << 20 // a call that is refused before then has kept nothing
	w := newWorld(t, 1, 1, func(w *world) { w.machine = documents{} })
	n := w.nodes[0]
	n.lead()
	for i := range calls * each {
		n.do("s", fmt.Sprint("new", i), fmt.Sprint("new ", i))
		n.await("room", func() bool { return !n.state.Full() })
	}
	n.settle()
	n.restart()
	n.lead()
	n.settle()

	var waiting []string
	for i := range calls {
		waiting = append(waiting, fmt.Sprint(i*each, each))
	}
	before, ended := n.meter.BytesRead, false
	for try := 0; len(waiting) > 0; try++ {
		waiting = slices.DeleteFunc(waiting, func(query string) bool {
			o, _, ok := n.state.Query("s", []byte(query))
			if kept := n.meter.BytesRead - before; !ended && kept > 64<<20 {
				t.Fatalf("the calls keep %d MB", kept>>20)
			}
			ended = ended || ok && n.meter.BytesRead-before > maxAtOnce
			return ok && o.Status == state.Decided
		})
		if try > 10_000 {
			t.Fatalf("%d calls are never answered", len(waiting))
		}
		if n.woken = false; len(waiting) > 0 {
			n.await("a fetch", func() bool { return n.woken })
		}
	}
}

// The callers of some large queries give up. Nothing tries those again, and they fill the room.
func TestQueriesThatWereGivenUpSoonLeaveRoomForOthers(t *testing.T) {
	t.Parallel()
	const calls, each = 2, 100
	w := newWorld(t, 1, 1, func(w *world) { w.machine = documents{} })
	n := w.nodes[0]
	n.lead()
	for i := range calls * each {
		n.do("s", fmt.Sprint("new", i), fmt.Sprint("new ", i))
		n.await("room", func() bool { return !n.state.Full() })
	}
	n.settle()
	n.restart()
	n.lead()
	n.settle()
	fetch := func(call int, bytes uint64) {
		for before := n.meter.BytesRead; n.meter.BytesRead-before < bytes; w.sleep(time.Millisecond) {
			n.state.Maintain(w.loop.Wall())
			if o, _, ok := n.state.Query("s", fmt.Append(nil, call*each, each)); ok {
				t.Fatalf("query %d has ended: %+v", call, o)
			}
		}
	}
	fetch(0, 1<<20)
	fetch(1, 18<<20)
	fetch(0, 18<<20) // the eldest may always fetch more

	began := w.loop.Now()
	for n.query("s", fmt.Append(nil, each-1, 1)).Status != state.Decided {
		w.sleep(100 * time.Millisecond)
		n.state.Maintain(w.loop.Wall())
	}
	if took := w.loop.Now() - began; took > 3*time.Second {
		t.Errorf("a small query was refused for %v", took)
	}
}
