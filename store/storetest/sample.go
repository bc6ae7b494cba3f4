package storetest

import (
	"testing"

	"github.com/ferrybook/mayfly/store"
)

// sampleBid has numbers that fit no signed integer.
var sampleBid = store.Bid{Partition: "route-1/2", Incarnation: 1<<63 + 9, Token: 0xa1a2a3a4a5a6a7a8}

// WriteSample gives an empty store a few items, so that a test can pin how the back end
// lays them out. What it writes must never change.
func WriteSample(test *testing.T, s store.Store) {
	t := &tester{test, Subject{Store: s}}
	c, err := s.Claim(t.Context(), sampleBid)
	if err != nil {
		t.Fatal(err)
	}
	t.write(c, put("key\x00\xff", "value\x00\xff", "empty", "", "gone", "soon"))
	t.write(c, del("gone"))
	t.claim("route-1/3", 4)
}

// CheckSample demands that a store holds what WriteSample wrote.
func CheckSample(test *testing.T, s store.Store) {
	t := &tester{test, Subject{Store: s}}
	t.expect(all(sampleBid.Partition), "empty=", "key\x00\xff=value\x00\xff")
	t.expect(all("route-1/3"))
	t.refuseBid(store.Bid{Partition: "route-1/3", Incarnation: 3}, store.ErrFenced)
	t.refuseBid(store.Bid{Partition: sampleBid.Partition, Incarnation: sampleBid.Incarnation, Token: 1}, store.ErrFenced)
	c, err := s.Claim(t.Context(), sampleBid)
	if err != nil {
		t.Fatalf("the bid that won has now lost: %v", err)
	}
	t.write(c, put("later", ""))
}
