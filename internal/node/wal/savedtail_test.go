package wal

import (
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

// savedTailOf returns a saved tail of entries in some terms, after a root.
func savedTailOf(root state.Root, terms ...uint64) SavedTail {
	m := SavedTail{Head: Head{Root: root, Last: root.LogIndex, LastTerm: root.Term}}
	for _, term := range terms {
		m.Entries, m.Last, m.LastTerm = append(m.Entries, Entry{Term: term}), m.Last+1, term
	}
	return m
}

func TestALogIsExtendedFromASavedTail(t *testing.T) {
	own := savedTailOf(state.Root{LogIndex: 2, Term: 1}, 1, 2, 2)
	for name, c := range map[string]struct {
		savedTail SavedTail
		want      []uint64 // the terms after the root
	}{
		"from before the snapshot": {savedTailOf(state.Root{}, 1, 1, 1, 2, 2, 2), []uint64{1, 2, 2, 2}},
		"from within the log":      {savedTailOf(state.Root{LogIndex: 4, Term: 2}, 2, 3), []uint64{1, 2, 2, 3}},
		"shorter, in a later term": {savedTailOf(state.Root{LogIndex: 3, Term: 1}, 3), []uint64{1, 3}},
		"longer, in an older term": {savedTailOf(state.Root{LogIndex: 3, Term: 1}, 1, 1, 1), []uint64{1, 2, 2}},
		"from beyond the log":      {savedTailOf(state.Root{LogIndex: 6, Term: 2}, 2), []uint64{1, 2, 2}},
		"from another log":         {savedTailOf(state.Root{LogIndex: 4, Term: 3}, 3), []uint64{1, 2, 2}},
		"within the snapshot":      {savedTailOf(state.Root{}, 1), []uint64{1, 2, 2}},
	} {
		r := filled(t, 0)
		r.turn(func() {
			r.Reset(own.Root, slices.Clone(own.Entries))
			r.Extend(c.savedTail)
		})
		r.settle()
		stored := newRig(t, r.disk, 2)
		var got []uint64
		for _, e := range stored.entries {
			got = append(got, e.Term)
		}
		if !slices.Equal(got, c.want) || stored.Head().Root != own.Root {
			t.Errorf("a saved tail %s leaves %v after %v", name, got, stored.Head().Root)
		}
	}
}

// The log's last term is that of the saved tail's root or later, so its head shows no gap.
func TestASavedTailThatIsAheadAndDoesNotJoinTheLogIsNotPassedOver(t *testing.T) {
	own := savedTailOf(state.Root{LogIndex: 2, Term: 1}, 1, 3)
	r := Record{View: View{Head: own.Head}, Entries: own.Entries}
	committed := state.Root{LogIndex: 4, Term: 2}
	if !r.CannotTake(savedTailOf(committed, 4)) {
		t.Error("the log passes for one that has all of the saved tail")
	}
	if r.CannotTake(savedTailOf(committed, 2)) || r.CannotTake(savedTailOf(state.Root{LogIndex: 3, Term: 1}, 2, 4)) {
		t.Error("a saved tail that is behind, or that joins the log, would stop the group")
	}
}

func TestASavedTailCountsOnlyInItsEra(t *testing.T) {
	m := savedTailOf(state.Root{LogIndex: 4, Term: 2}, 2)
	m.Era = 5
	view := func(joined Epoch, era Era, last uint64) View {
		return View{Head: Head{HardState: HardState{Joined: joined, Era: era}, Last: last, LastTerm: 2}}
	}
	for name, c := range map[string]struct {
		records     []View
		counts, gap bool
	}{
		"a record has its root":      {[]View{view(7, 5, 3), view(7, 5, 4)}, true, false},
		"only a lost record has":     {[]View{view(7, 5, 3), view(0, 5, 4)}, true, true},
		"the loss has been accepted": {[]View{view(7, 6, 3), view(0, 5, 3)}, false, false},
	} {
		if m.Counts(c.records) != c.counts || m.ShowsGap(c.records) != c.gap {
			t.Errorf("the saved tail is misjudged when %s", name)
		}
	}
}

func TestASavedTailStaysUntilItsRecordHasRejoined(t *testing.T) {
	before := filled(t, 3)
	before.turn(func() { before.Join(7, 1) })
	before.settle()
	r := filled(t, 0)
	stored := func() []SavedTail { return savedTails(partition, r.disk.list()) }
	for incarnation := range 3 {
		r = newRig(t, r.disk, r.access.Claim.Incarnation+1)
		r.turn(func() { r.Remember(before.Mark(Mark{}), stored()); r.SetVote(uint64(2+incarnation), 0) })
		r.settle()
		r.turn(r.Rewrite)
		r.settle()
		if all := stored(); len(all) != 1 || len(all[0].Entries) != 3 || r.Head().Last != 0 {
			t.Fatalf("the saved tails are %+v, beside %+v", all, r.Head())
		}
	}
	r.turn(func() { r.Rewrite(); r.Join(8, 9) })
	r.settle()
	if len(r.disk.items) != 1 {
		t.Errorf("%d values are left", len(r.disk.items))
	}
}

// Bug V12. The log and the saved tail do not fit one write, so no rewrite of the log may land before the saved tail.
func TestASavedTailIsNotCrowdedOutByARewrite(t *testing.T) {
	entries := []Entry{{Term: 1, Data: make([]byte, MaxTail-100)}}
	for name, rewrite := range map[string]func(*rig){
		"it has too many values": func(r *rig) { r.values.older = slices.Insert(r.values.list(), 0, make([]kept, maxValues)...) },
		"a peer has misread it":  func(r *rig) { r.Rewrite() },
	} {
		r := filled(t, 0)
		r.turn(func() { r.Reset(state.Root{}, entries); r.Join(7, 1) })
		r.settle()
		r.turn(func() { r.Append(2, Entry{Term: 1}) })
		had := r.Mark(Mark{})
		r = newRig(t, r.disk, r.access.Claim.Incarnation+1)
		r.turn(func() { r.Lose(); r.Remember(had, nil); rewrite(r); r.SetVote(2, 0) })
		for len(r.disk.flight) > 0 {
			w := r.disk.flight[0]
			r.disk.flight = r.disk.flight[1:]
			r.turn(func() { r.disk.land(w); w.done(w.Check()) })
			stored, err := Assemble(partition, r.disk.list())
			if n := len(savedTails(partition, r.disk.list())); err != nil || stored.Term == 2 && n != 1 {
				t.Fatalf("%s: the record shows term %d beside %d saved tails: %v", name, stored.Term, n, err)
			}
		}
		if version, _ := r.Stored(); version != r.Version() {
			t.Errorf("%s: version %d of %d is stored", name, version, r.Version())
		}
	}
}
