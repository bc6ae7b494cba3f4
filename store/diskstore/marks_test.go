package diskstore

import (
	"sync/atomic"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
)

const marksPartition = CountPrefix + "0/steps"

// openMarked opens a store whose tags follow from their steps, and returns the last step that it has told of.
func openMarked(t *testing.T, dir string) (*Store, *atomic.Uint64) {
	s, last := golden.Must(Open(dir)), new(atomic.Uint64)
	t.Cleanup(func() { s.Close() })
	last.Store(max(uint64(golden.Must(s.Read(t.Context(), store.Counter(marksPartition))).Incarnation), 1))
	s.MarkCommits(Marker{marksPartition, func() uint16 { return uint16(3 * (last.Load() + 1)) }, func(step uint64, _ uint16) { last.Store(step) }})
	return s, last
}

func TestWhichCommitsAreMarked(t *testing.T) {
	dir := t.TempDir()
	s, last := openMarked(t, dir)
	put := store.Batch{Puts: []store.Item{{Key: []byte("k"), Value: []byte("v")}}}
	var record, count store.Claim
	for _, c := range []struct {
		name   string
		marked bool
		do     func()
	}{
		{"a bid", true, func() { record = golden.Must(s.Claim(t.Context(), store.Bid{Partition: "p", Incarnation: 2})) }},
		{"one that loses", false, func() { s.Claim(t.Context(), store.Bid{Partition: "p", Incarnation: 1}) }},
		{"a write", true, func() { golden.Must(0, s.Write(t.Context(), record, put)) }},
		{"a delete", true, func() { golden.Must(0, s.Write(t.Context(), record, store.Batch{Deletes: [][]byte{[]byte("k")}})) }},
		{"a test of a claim", false, func() { golden.Must(0, s.Write(t.Context(), record, store.Batch{})) }},
		{"a count's bid", false, func() {
			count = golden.Must(s.Claim(t.Context(), store.Bid{Partition: CountPrefix + "0", Incarnation: 1}))
		}},
		{"a count", false, func() { golden.Must(0, s.Write(t.Context(), count, put)) }},
		{"a mark that is asked for", true, func() { golden.Must(0, s.Mark(t.Context())) }},
	} {
		before := last.Load()
		if c.do(); (last.Load() == before+1) != c.marked || last.Load() > before+1 {
			t.Errorf("%s takes the step from %d to %d", c.name, before, last.Load())
		}
	}
	s.Close()
	if _, stored := openMarked(t, dir); stored.Load() != last.Load() {
		t.Errorf("it has told of step %d, and opens at %d", last.Load(), stored.Load())
	}
}

func TestAStoreKeepsItsLastTags(t *testing.T) {
	dir := t.TempDir()
	s, last := openMarked(t, dir)
	for range keptMarks + 2*droppedAtOnce {
		golden.Must(0, s.Mark(t.Context()))
	}
	s.Close()
	s, _ = openMarked(t, dir)
	for back, kept := range map[uint64]bool{0: true, keptMarks - 1: true, keptMarks + droppedAtOnce: false} {
		step, want := last.Load()-back, uint16(0)
		if kept {
			want = uint16(3 * step)
		}
		if tag := golden.Must(TagOf(t.Context(), s, marksPartition, step)); tag != want {
			t.Errorf("%d steps back the tag is %d, want %d", back, tag, want)
		}
	}
}
