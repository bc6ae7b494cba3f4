package pebblestore

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrybook/mayfly/store"
)

// A scan remembers the last item that it found, together with the fence as it was
// when the scan began. That must not undo a claim that was made meanwhile.
func TestSlowScanKeepsTheNewFence(t *testing.T) {
	s := mustOpen(t, "", vfs.NewMem())
	defer s.Close()
	zombie := mustClaim(t, s, "p")
	p, _ := s.find("p")
	scan, before, err := s.pin(p, nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer scan.Close()
	_, err = s.Claim(t.Context(), store.Bid{Partition: "p", Incarnation: 2})
	if err != nil {
		t.Fatal(err)
	}

	p.learnLast(scan, before)

	err = s.Write(t.Context(), zombie, put("a"))
	if !errors.Is(err, store.ErrFenced) {
		t.Fatalf("the zombie's write got %v", err)
	}
}

func TestAClaimFencesTheRestOfItsCommit(t *testing.T) {
	s := mustOpen(t, "", vfs.NewMem())
	defer s.Close()
	zombie := mustClaim(t, s, "p")
	changes := []change{
		{bid: &store.Bid{Partition: "p", Incarnation: 2}},
		{claim: zombie, batch: put("a")},
	}

	_, err := s.commit(changes)
	if err != nil {
		t.Fatal(err)
	}

	if !errors.Is(changes[1].verdict, store.ErrFenced) {
		t.Fatalf("the zombie's write got %v", changes[1].verdict)
	}
}
