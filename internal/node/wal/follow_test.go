package wal

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A longRig has stored a hundred entries, each in a value of its own.
func longRig(t *testing.T, epoch Epoch, history string) *rig {
	r := newRig(t, &disk{items: map[string][]byte{}}, 1)
	r.stores(func() { r.Join(epoch, 2) })
	r.grow(100, 1, history)
	return r
}

func TestFollowStoresOnlyWhatDiffers(t *testing.T) {
	for name, differ := range map[string]func(other *rig){
		"longer": func(other *rig) { other.grow(103, 1, "") },
		"forked": func(other *rig) {
			other.stores(func() { other.Append(98, Entry{Term: 2, Data: nil}) })
			other.grow(101, 2, "")
		},
		"shorter": func(other *rig) { other.stores(func() { other.Append(90, Entry{Term: 2, Data: nil}) }) },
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

// Whatever has landed, the record is a version that the log has had, and none older than was stored.
func TestFollowAtEveryStep(t *testing.T) {
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 0))
		r := newRig(t, &disk{items: map[string][]byte{}}, 1)
		r.stores(func() { r.Join(7, 1) })
		had := map[string]Version{r.state(): r.Version()}
		for step := range 300 {
			if seed%2 == 0 {
				r.room = 25
			}
			r.turn(func() { r.actOrFollow(rng, step) })
			had[r.state()] = r.Version()

			got, err := Assemble(partition, r.disk.list())
			version, ok := had[fmt.Sprint(got.Head, got.Entries)]
			if stored, _ := r.Stored(); err != nil || !ok || version < stored {
				t.Fatalf("seed %d, step %d: recovered version %d (known: %v), after %d was stored: %v", seed, step, version, ok, stored, err)
			}
		}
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
		other.Entries = append(other.Entries, Entry{Term: head.Term + 1, Data: fmt.Append(nil, step)})
	}
	other.Last = head.Root.LogIndex + uint64(len(other.Entries))
	r.SetVote(head.Term+1, 0)
	r.Follow(other)
}
