package rsm_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

// blobs is a machine that puts 500 KB under the key that a command names. It reads nothing.
type blobs struct{}

func (blobs) Query(state.Tx, []byte) []byte { return nil }

func (blobs) Apply(tx state.Tx, command []byte) []byte {
	tx.Put(string(command), make([]byte, 500<<10))
	return []byte("stored")
}

// To find a request ID, a new leader consults a table of each run, and merges lag behind a burst of long
// values. What it fetches for that must not count against the 32 MiB that a call may read.
func TestTheRetryOfASavedWriteNeverFailsForReadingTooMuch(t *testing.T) {
	w := newWorld(t, 1, 1, func(w *world) { w.machine = blobs{} })
	n := w.nodes[0]
	n.lead()
	id := func(i int) string { return fmt.Sprintf("%08x-d9cb-469f-a165-70867728950e", i) }
	var first state.Outcome
	for i := range 1000 {
		if o := n.do("s", id(i), fmt.Sprint("k", i)); i == 0 {
			first = o
		}
		n.await("room", func() bool { return !n.state.Full() })
	}
	last := n.state.LogIndex()
	n.await("a snapshot", func() bool { n.state.Flush(); return n.stored.LogIndex == last })

	n.restart()
	n.lead()
	again := n.do("s", id(0), "k0")
	for tries := 0; again.Status == state.Overloaded && tries < 10; tries++ { // as the client does
		w.sleep(100 * time.Millisecond)
		again = n.do("s", id(0), "k0")
	}
	if again.Status != state.Decided || again.Index != first.Index {
		t.Errorf("the write was saved at index %d, and its retry gets status %d: %s", first.Index, again.Status, again.Answer)
	}
}
