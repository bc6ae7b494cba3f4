package records

import (
	"bytes"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// audited returns a group of one node, which has stored three entries in a value each.
func audited(t *testing.T) (bed, Reader) {
	b := newBed(t, 1)
	b.create(b.inspect())
	for range 3 {
		b.run()
	}
	return b, func(q store.Query) (store.Page, error) { return b.shards[0].Load().Read(t.Context(), q) }
}

func (b bed) flaws(through, again Reader) [][]byte {
	a := NewAudit(b.group.Partition(1))
	err := a.ReadThrough(through)
	flaws, errAgain := a.Flaws(again)
	if err != nil || errAgain != nil {
		b.Fatal(err, errAgain)
	}
	return flaws
}

// Bugs XG4 and XA4.
func TestAnAuditFindsWhatTheNextWorkerWouldMiss(t *testing.T) {
	b, read := audited(t)
	withoutBase := func(q store.Query) (store.Page, error) {
		page, err := read(q)
		n := len(page.Items)
		page.Items = slices.Concat(page.Items[:n-2], page.Items[n-1:])
		return page, err
	}
	if flaws := b.flaws(read, read); flaws != nil {
		t.Errorf("a whole record has the flaws %q", flaws)
	}
	if flaws := b.flaws(withoutBase, read); flaws != nil {
		t.Errorf("a value that has landed meanwhile is taken for the flaws %q", flaws)
	}
	if flaws := b.flaws(withoutBase, withoutBase); len(flaws) != 1 || !bytes.Equal(flaws[0], logKey) {
		t.Errorf("a log with a gap has the flaws %q", flaws)
	}
	b.withLogs(func(_ []*record.Access, logs []*wal.Log, done func()) {
		head := logs[0].Head()
		logs[0].SetRoot(state.Root{LogIndex: head.Last, Term: head.LastTerm, Manifest: state.TableID{Maker: 1, Serial: 1, Pieces: 1}})
		done()
	})
	if flaws := b.flaws(read, read); len(flaws) != 1 || bytes.Equal(flaws[0], logKey) {
		t.Errorf("a record without its snapshot has the flaws %q", flaws)
	}
}
