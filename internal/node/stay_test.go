package node

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestStaysAreAMap(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	var got stays
	want := map[requestID]stay{}
	for step := range 20_000 {
		id := requestID{dice.Uint64N(3), 0, [...]string{"a", "b", "c"}[dice.IntN(3)]}
		s, has := want[id]
		if got.has(id) != has {
			t.Fatalf("step %d: has %v is not %v", step, id, has)
		}
		if !has && dice.IntN(3) > 0 {
			want[id] = stay{arrived: time.Duration(step)}
			got.add(id, want[id])
		} else if taken, ok := got.take(id); taken != s || ok != has {
			t.Fatalf("step %d: took %v, not %v", step, taken, s)
		} else {
			delete(want, id)
		}
		groupClients := map[string]bool{}
		for id := range want {
			groupClients[id.groupClient] = true
		}
		if got.len() != len(want) || !slices.Equal(got.groupClients(), slices.Sorted(maps.Keys(groupClients))) {
			t.Fatalf("step %d: %v are not %v", step, got, want)
		}
	}
}
