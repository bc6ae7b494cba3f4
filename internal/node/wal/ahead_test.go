package wal

import (
	"bytes"
	"fmt"
	"reflect"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// A counted disk answers reads at once, and adds up their bytes.
type counted struct {
	*disk
	bytes int
}

func (d *counted) Read(_ int, q store.Query, done func(store.Page, error)) {
	p := store.Page{Boot: 1, Incarnation: 1}
	for _, it := range d.list() {
		if q.KeysOnly {
			it.Value = nil
		}
		if bytes.Compare(it.Key, q.From) >= 0 {
			p.Items = append(p.Items, it)
		}
	}
	d.bytes += p.Size()
	done(p, nil)
}

// stores makes one change, and has it confirmed.
func (r *rig) stores(change func()) {
	for r.turn(change); len(r.disk.flight) > 0 || r.dirty; r.turn(func() {}) {
		for len(r.disk.flight) > 0 {
			w := r.disk.flight[0]
			r.disk.flight = r.disk.flight[1:]
			r.disk.land(w)
			r.turn(func() { w.done(nil) })
		}
	}
}

// grow stores entries one by one, up to a log index.
func (r *rig) grow(last, term uint64, history string) {
	for i := r.Head().Last + 1; i <= last; i++ {
		r.stores(func() { r.Append(i, Entry{Term: term, Data: fmt.Appendf(nil, "%500s %d %d", history, i, term)}) })
	}
}

func TestLoadAheadGivesWhatLoadDoes(t *testing.T) {
	for name, c := range map[string]struct {
		differ func(own, other *rig)
		short  bool
	}{
		"a prefix":       {func(own, other *rig) {}, true},
		"a later term":   {func(own, other *rig) { other.grow(102, 2, "") }, true},
		"a later root":   {func(own, other *rig) { other.stores(func() { other.SetRoot(state.Root{LogIndex: 9, Term: 1}) }) }, true},
		"far ahead":      {func(own, other *rig) { other.grow(300, 1, "") }, false},
		"another ending": {func(own, other *rig) { own.grow(102, 1, ""); other.grow(103, 2, "") }, false},
		"another branch": {func(own, other *rig) { own.grow(102, 1, "another branch") }, false},
		"many terms": {func(own, other *rig) {
			other.grow(103, 1, "")
			for range spareValues {
				other.stores(func() { other.SetVote(other.Head().Term+1, 0) })
			}
		}, false},
		"an earlier root": {func(own, other *rig) {
			own.stores(func() { own.SetRoot(state.Root{LogIndex: 9, Term: 1}); own.Forget(9) })
		}, false},
		"lost": {func(own, other *rig) {
			own.stores(func() { own.Reset(state.Root{}, nil); own.Lose() })
			own.grow(99, 1, "another history")
			own.grow(100, 1, "")
		}, false},
		"another era": {func(own, other *rig) {
			own.stores(func() { own.Reset(state.Root{}, nil); own.SetEra(1) })
			own.grow(99, 1, "another history")
			own.grow(100, 1, "")
		}, false},
	} {
		own, other := newRig(t, &disk{items: map[string][]byte{}}, 1), newRig(t, &disk{items: map[string][]byte{}}, 1)
		for _, r := range []*rig{own, other} {
			r.stores(func() { r.Join(Provisioned, 2) })
			r.grow(100, 1, "")
		}
		c.differ(own, other)
		other.grow(103, other.Head().LastTerm, "")

		var got, want Record
		access, whole, part := *other.access, &counted{disk: other.disk}, &counted{disk: other.disk}
		access.Shards = whole
		Load(&access, 1, func(r Record, _ error) { want = r })
		access.Shards = part
		own.LoadAhead(&access, 1, other.Head(), func(r Record, _ error) { got = r })
		if want.Head != other.Head() || got.View != want.View || !reflect.DeepEqual(got.Entries, want.Entries) {
			t.Errorf("%s: it gives another log than the record's", name)
		}
		if c.short && part.bytes > whole.bytes/3 {
			t.Errorf("%s: it read %d bytes of %d", name, part.bytes, whole.bytes)
		}
	}
}
