package wal

import (
	"math/rand/v2"
	"testing"
)

func TestASumIsThatOfTheEntryNowInItsPlace(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	r := newRig(t, &disk{items: map[string][]byte{}}, 1)
	for step := range 5000 {
		r.turn(func() {
			if head := r.Head(); step%50 == 0 && head.Last > head.Root.LogIndex {
				r.Cut(head.Last)
			} else {
				r.act(rng, step)
			}
		})
		for at := r.First(); at <= r.Head().Last; at++ {
			if got, want := r.Sum(at), sumOf(r.Entry(at)); got != want {
				t.Fatalf("step %d: the sum at %d is %x, and its entry's is %x", step, at, got, want)
			}
		}
	}
}
