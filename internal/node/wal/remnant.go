package wal

import (
	"errors"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// LoadRemnant reads what is left of a damaged record: its newest snapshot, and the entries after that up to
// the damage. It is only for an operator who accepts the loss of the rest, and so it is a record that is lost.
func LoadRemnant(a *record.Access, n group.Node, done func(Record, error)) {
	l := &loader{job: a.Job(), node: n}
	l.done = func(_ Record, err error) {
		if err != nil && !errors.Is(err, codec.ErrDamaged) {
			done(Record{}, err)
			return
		}
		done(remnant(a.Group.Partition(n), l.items), nil)
	}
	l.onwards(everyValue)
}

func remnant(partition string, items []store.Item) Record {
	var (
		root  state.Root
		term  uint64
		whole []store.Item
		ends  []int // of the runs of whole values
	)
	broken := true
	for _, it := range items {
		v, err := decode(partition, it)
		switch {
		case isSavedTail(it):
		case err != nil || !IsValue(it.Key) || v.Abandoned():
			broken = true
		default:
			if whole, term = append(whole, it), max(term, v.Term); v.Root.LogIndex >= root.LogIndex {
				root = v.Root
			}
			if !broken {
				ends = ends[:len(ends)-1]
			}
			ends, broken = append(ends, len(whole)), false
		}
	}
	r := Record{View: View{Head: Head{HardState{Term: term}, root, root.LogIndex, root.Term, root.Sum}}}
	for _, end := range slices.Backward(ends) {
		was, err := Assemble(partition, whole[:end])
		if err != nil {
			continue
		}
		// The snapshot may be from after the damage. The tables of an older one are gone by now.
		covered := root.LogIndex - was.Root.LogIndex
		if was.Last > root.LogIndex && (covered == 0 || endsRoot(was.Entries[covered-1], root)) {
			r.Entries, r.Last, r.LastTerm, r.LastSum, r.Era = was.Entries[covered:], was.Last, was.LastTerm, was.LastSum, was.Era
		}
		break
	}
	return r
}
