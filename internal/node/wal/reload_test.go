package wal

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A longRig has stored a hundred entries, each in a value of its own.
func longRig(t *testing.T, epoch Epoch, history string) *rig {
	r := newRig(t, &disk{items: map[string][]byte{}}, 1)
	r.stores(func() { r.Join(epoch, 2) })
	r.grow(100, 1, history)
	return r
}

func (r *rig) loseValue(fromEnd int) {
	items := r.disk.list()
	delete(r.disk.items, string(items[len(items)-fromEnd].Key))
}

func TestReloadGivesWhatLoadDoes(t *testing.T) {
	const epoch = 7
	for name, c := range map[string]struct {
		differ func(*rig)
		short  bool
	}{
		"the same":            {func(*rig) {}, true},
		"an unstored entry":   {func(r *rig) { r.turn(func() { r.Append(101, Entry{1, nil}) }) }, true},
		"an unconfirmed one":  {func(r *rig) { r.turn(func() { r.Append(101, Entry{1, []byte("x")}) }); r.disk.land(r.disk.flight[0]) }, true},
		"an unstored root":    {func(r *rig) { r.turn(func() { r.SetRoot(state.Root{LogIndex: 9, Term: 1}) }) }, true},
		"a forgotten start":   {func(r *rig) { r.turn(func() { r.SetRoot(state.Root{LogIndex: 9, Term: 1}); r.Forget(9) }) }, false},
		"another ending":      {func(r *rig) { r.turn(func() { r.Append(100, Entry{2, nil}) }) }, false},
		"a shorter memory":    {func(r *rig) { r.turn(func() { r.Append(90, Entry{2, nil}) }) }, false},
		"an older disk":       {func(r *rig) { r.loseValue(1) }, false},
		"an empty disk":       {func(r *rig) { clear(r.disk.items) }, false},
		"a missing value":     {func(r *rig) { r.loseValue(50) }, false},
		"a damaged last one":  {func(r *rig) { r.disk.list()[len(r.disk.items)-1].Value[60] ^= 1 }, false},
		"another epoch's log": {func(r *rig) { r.disk.items = longRig(t, epoch+1, "another history").disk.items }, false},
	} {
		r := longRig(t, epoch, "")
		c.differ(r)

		var got, want Record
		var gotErr, wantErr error
		access, whole, part := *r.access, &counted{disk: r.disk}, &counted{disk: r.disk}
		access.Shards = whole
		Load(&access, 1, func(r Record, err error) { want, wantErr = r, err })
		access.Shards = part
		r.Mark(Mark{}).Reload(&access, func(r Record, err error) { got, gotErr = r, err })
		if fmt.Sprint(gotErr) != fmt.Sprint(wantErr) || got.View != want.View || !reflect.DeepEqual(got.Entries, want.Entries) {
			t.Errorf("%s: it gives another log than the record's", name)
		}
		if c.short && part.bytes > whole.bytes/10 {
			t.Errorf("%s: it read %d bytes of %d", name, part.bytes, whole.bytes)
		}
	}
}

func (r *rig) reload() {
	access := *r.access
	access.Shards, access.Claim.Incarnation = &counted{disk: r.disk}, 2
	r.Mark(Mark{}).Reload(&access, func(rec Record, _ error) { r.Log = Open(&access, rec, func() {}) })
}

func TestDamageThatAReloadPassesOverIsMendedSoon(t *testing.T) {
	r := longRig(t, 7, "")
	r.disk.list()[50].Value[60] ^= 1
	r.reload()
	r.loop.Turn(r.loop.Now()+2*readBackAfter, 0)
	r.stores(func() {})
	if got, err := Assemble(partition, r.disk.list()); err != nil || len(got.Entries) != 100 {
		t.Fatalf("the record does not read back: %v", err)
	}
}

func TestAReloadedLogKeepsItsValuesUntilASnapshotCoversThem(t *testing.T) {
	r := longRig(t, 7, "")
	r.reload()
	r.stores(func() { r.SetRoot(state.Root{LogIndex: 50, Term: 1}) })
	if got, err := Assemble(partition, r.disk.list()); err != nil || fmt.Sprint(got.Head, got.Entries) != r.state() {
		t.Fatalf("the record does not read back: %v", err)
	}
	if r.stores(func() { r.SetRoot(state.Root{LogIndex: 100, Term: 1}) }); len(r.disk.items) != 1 {
		t.Errorf("%d values are left", len(r.disk.items))
	}
}

func TestFollowStoresOnlyWhatDiffers(t *testing.T) {
	for name, differ := range map[string]func(other *rig){
		"longer":  func(other *rig) { other.grow(103, 1, "") },
		"forked":  func(other *rig) { other.stores(func() { other.Append(98, Entry{2, nil}) }); other.grow(101, 2, "") },
		"shorter": func(other *rig) { other.stores(func() { other.Append(90, Entry{2, nil}) }) },
	} {
		own, other := longRig(t, 7, ""), longRig(t, 8, "")
		differ(other)
		want, _ := Assemble(partition, other.disk.list())
		own.turn(func() { own.Follow(want) })
		if size := own.disk.flight[0].Size(); size > 3000 {
			t.Errorf("%s: it wrote %d bytes", name, size)
		}
		own.stores(func() {})
		if got, err := Assemble(partition, own.disk.list()); err != nil || fmt.Sprint(got.Entries) != fmt.Sprint(want.Entries) {
			t.Errorf("%s: it has stored another log: %v", name, err)
		}
	}
}

// Whatever has landed, and however old the disk is, Reload gives what Load does. Nor is
// anything lost by the log that goes on from there.
func TestReloadAtEveryStep(t *testing.T) {
	recalled := 0
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 0))
		r := newRig(t, &disk{items: map[string][]byte{}}, 1)
		r.stores(func() { r.Join(7, 1) })
		disks, had := []*disk{r.disk}, map[string]Version{r.state(): r.Version()}
		for step := range 300 {
			if seed%2 == 0 {
				r.room = 25
			}
			r.turn(func() { r.actOrFollow(rng, step) })
			had[r.state()] = r.Version()
			if rng.IntN(20) == 0 {
				disks = append(disks, &disk{items: maps.Clone(r.disk.items)})
			}

			var got Record
			mark, access := r.Mark(Mark{}), *r.access
			mark.log.tail = longTail
			for _, d := range []*disk{disks[rng.IntN(len(disks))], r.disk} {
				access.Shards = &counted{disk: d}
				mark.Reload(&access, func(r Record, _ error) { got = r })
				if want, err := Assemble(partition, d.list()); err != nil || fmt.Sprint(got.Head, got.Entries) != fmt.Sprint(want.Head, want.Entries) {
					t.Fatalf("seed %d, step %d: it gives another log than the record's: %v", seed, step, err)
				}
			}
			version, ok := had[fmt.Sprint(got.Head, got.Entries)]
			if stored, _ := r.Stored(); !ok || version < stored {
				t.Fatalf("seed %d, step %d: recovered version %d (known: %v), after %d was stored", seed, step, version, ok, stored)
			}
			if got.recalled && rng.IntN(30) == 0 {
				recalled++
				r.loop, r.disk.flight = loop.New(1), nil
				access.Loop = r.loop
				access.Claim.Incarnation++
				r.Log = Open(&access, got, func() {})
				had = map[string]Version{r.state(): 0}
				r.turn(func() { r.SetVote(mark.log.head.Term+1, 0) }) // so that no entry's term is used again
				had[r.state()] = r.Version()
			}
		}
	}
	if recalled < 50 {
		t.Errorf("only %d logs went on from memory", recalled)
	}
}

// actOrFollow is act, but at times it takes another's log, which may be shorter or end otherwise.
func (r *rig) actOrFollow(rng *rand.Rand, step int) {
	head := r.Head()
	if rng.IntN(20) > 0 {
		// act may make up a log of one entry. That gets a new term, since no leader puts two entries at one position.
		if r.act(rng, step); r.touched == 0 && len(r.entries) == 1 {
			r.SetVote(r.Head().Term+1, 0)
			r.Reset(state.Root{LogIndex: r.Head().Last, Term: r.Head().Term}, nil)
		}
		return
	}
	other := Record{View: View{Head: head}}
	other.Entries = slices.Clone(r.entries[head.Root.LogIndex-r.start:][:rng.Uint64N(head.Last-head.Root.LogIndex+1)])
	for range rng.IntN(4) {
		other.Entries = append(other.Entries, Entry{head.Term + 1, fmt.Append(nil, step)})
	}
	other.Last = head.Root.LogIndex + uint64(len(other.Entries))
	r.SetVote(head.Term+1, 0)
	r.Follow(other)
}
