// Package storetest is the conformance suite that every [store.Store] passes.
package storetest

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/store"
)

// A Subject is an empty store under test. Whoever made it cleans it up.
type Subject struct {
	Store store.Store
	// Restart does whatever gives the shard a new boot and keeps its data, and
	// returns the store to use from then on.
	Restart func() store.Store
	// Break takes away what the store keeps its data in, as abruptly as it can, until
	// Restart. Calls may be under way.
	Break func()
}

// Run runs the suite, with a new subject for each test.
func Run(t *testing.T, open func(*testing.T) Subject) {
	RunUnbroken(t, open)
	t.Run("CallsFailWhileTheStoreIsDown", func(t *testing.T) { callsFailWhileTheStoreIsDown(&tester{t, open(t)}) })
	t.Run("CallsThatAreCutShortClaimNothing", func(t *testing.T) { callsThatAreCutShortClaimNothing(&tester{t, open(t)}) })
}

// RunUnbroken is the suite for a store in memory, which has nothing to break.
func RunUnbroken(t *testing.T, open func(*testing.T) Subject) {
	for _, test := range []struct {
		name string
		run  func(*tester)
	}{
		{"OnlyHigherBidsWin", onlyHigherBidsWin},
		{"RacingBidsHaveOneWinner", racingBidsHaveOneWinner},
		{"RepeatedBidWinsUntilOutbid", repeatedBidWinsUntilOutbid},
		{"FenceStopsEveryKindOfWrite", fenceStopsEveryKindOfWrite},
		{"FenceOutlivesTheItems", fenceOutlivesTheItems},
		{"NothingLandsAfterTheNextClaim", nothingLandsAfterTheNextClaim},
		{"LateAndRepeatedWritesLand", lateAndRepeatedWritesLand},
		{"RestartEndsEveryClaim", restartEndsEveryClaim},
		{"PartitionsAreSeparate", partitionsAreSeparate},
		{"Limits", limits},
		{"Ranges", ranges},
		{"Pages", pages},
		{"ReadsSeeWholeBatchesInOrder", readsSeeWholeBatchesInOrder},
		{"EachPartHasItsOwnVerdict", eachPartHasItsOwnVerdict},
		{"MultiWritesRaceWithClaims", multiWritesRaceWithClaims},
		{"RandomCallsMatchTheModel", randomCallsMatchTheModel},
	} {
		t.Run(test.name, func(t *testing.T) { test.run(&tester{t, open(t)}) })
	}
}

// A tester makes calls that are expected to succeed.
type tester struct {
	*testing.T
	Subject
}

func (t *tester) claim(partition string, n store.Incarnation) store.Claim {
	t.Helper()
	c, err := t.Store.Claim(t.Context(), store.Bid{Partition: partition, Incarnation: n, Token: uint64(n)})
	if err != nil || c.Boot == 0 || c.Partition != partition || c.Incarnation != n {
		t.Fatalf("bid %d on %q: got %+v, %v", n, partition, c, err)
	}
	return c
}

func (t *tester) write(c store.Claim, b store.Batch) {
	t.Helper()
	if err := t.Store.Write(t.Context(), c, b); err != nil {
		t.Fatalf("write under %+v: %v", c, err)
	}
}

func (t *tester) read(q store.Query) store.Page {
	t.Helper()
	page, err := t.Store.Read(t.Context(), q)
	if err != nil {
		t.Fatalf("read %+v: %v", q, err)
	}
	return page
}

// expect checks the items that a query returns, each written "key=value".
func (t *tester) expect(q store.Query, want ...string) {
	t.Helper()
	if got := text(t.read(q).Items); !slices.Equal(got, want) {
		t.Fatalf("read %+v: got %q, want %q", q, got, want)
	}
}

func (t *tester) refuseBid(b store.Bid, want error) {
	t.Helper()
	if _, err := t.Store.Claim(t.Context(), b); !errors.Is(err, want) {
		t.Fatalf("bid %+v: got %v, want %v", b, err, want)
	}
}

// refuseWrites tries every kind of write on a partition that holds the key "a".
func (t *tester) refuseWrites(c store.Claim, want error) {
	t.Helper()
	for kind, b := range map[string]store.Batch{
		"empty":          {},
		"new key":        put("z", "zombie"),
		"overwrite":      put("a", "zombie"),
		"delete":         del("a"),
		"delete nothing": del("z"),
		"mixed":          {Puts: put("z", "zombie").Puts, Deletes: del("a").Deletes},
		"large":          put("z", string(make([]byte, 1<<20))),
	} {
		if err := t.Store.Write(t.Context(), c, b); !errors.Is(err, want) {
			t.Fatalf("%s write under %+v: got %v, want %v", kind, c, err, want)
		}
	}
}

func put(pairs ...string) (b store.Batch) {
	for pair := range slices.Chunk(pairs, 2) {
		b.Puts = append(b.Puts, store.Item{Key: []byte(pair[0]), Value: []byte(pair[1])})
	}
	return b
}

func del(keys ...string) (b store.Batch) {
	for _, key := range keys {
		b.Deletes = append(b.Deletes, []byte(key))
	}
	return b
}

func all(partition string) store.Query  { return store.Query{Partition: partition} }
func last(partition string) store.Query { return store.Query{Partition: partition, Last: true} }

func text(items []store.Item) (lines []string) {
	for _, it := range items {
		lines = append(lines, fmt.Sprintf("%s=%s", it.Key, it.Value))
	}
	return lines
}
