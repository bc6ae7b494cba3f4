package shard

import (
	"errors"
	"testing"

	"github.com/ferrybook/mayfly/store"
)

func TestACopyOfAFrameWaitsForTheFirst(t *testing.T) {
	var c conn
	var told []store.Verdicts
	tell := func(v store.Verdicts) { told = append(told, v) }
	if !c.landingOf(7).await(tell, true) || c.landingOf(7).await(tell, true) || len(told) > 0 {
		t.Fatalf("before the frame has landed, its copy is carried out or is told %v", told)
	}
	c.landingOf(7).end(store.Verdicts{nil, store.ErrFenced})
	if c.landingOf(7).await(tell, true) || len(told) != 3 || !errors.Is(told[2].Of(1), store.ErrFenced) {
		t.Fatalf("the copies are told %v", told)
	}
	if !c.landingOf(7+uint64(len(c.frames))).await(tell, true) {
		t.Fatal("another frame is taken for a copy")
	}
}

func TestOnAnOutsideStoreACopyMayOvertakeTheFirst(t *testing.T) {
	var l landing
	told := 0
	for range 2 {
		if !l.await(func(store.Verdicts) { told++ }, false) {
			t.Fatal("the copy is not carried out")
		}
	}
	l.end(nil)
	l.end(nil)
	if told != 2 {
		t.Errorf("two calls are answered %d times", told)
	}
}
