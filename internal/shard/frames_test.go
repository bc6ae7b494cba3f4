package shard

import (
	"errors"
	"testing"

	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/wire"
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

// Were the late copy carried out, it would undo the later frame, or be refused for a write that has landed.
func TestALateCopyOfAFrameWritesNothing(t *testing.T) {
	c := newRig(t, 0).connect()
	claim := write(c.do(bid(1)).Page.Boot, 0).Claim
	put := func(frame uint64, value string) error {
		batch := store.Batch{Puts: []store.Item{{Key: []byte("k"), Value: []byte(value)}}}
		a := c.do(wire.Call{Op: wire.WriteFrames, Frames: []wire.WriteFrame{wire.NewWriteFrame(frame, []store.Write{{Claim: claim, Batch: batch}})}})
		if a.Err != nil {
			t.Fatal(a.Err)
		}
		return a.Verdicts[0].Of(0)
	}
	err := errors.Join(put(1, "first"), put(2, "second"), put(1, "first"), c.do(bid(2)).Err, put(1, "first"))
	if err != nil {
		t.Fatal(err)
	}
	if err := put(3, "first"); !errors.Is(err, store.ErrFenced) {
		t.Errorf("a zombie's new frame with the same bytes got %v", err)
	}
	if items := c.do(read).Page.Items; len(items) != 1 || string(items[0].Value) != "second" {
		t.Errorf("the store has %q", items)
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

// The loop reads every connection into one buffer.
func TestACallKeepsNoneOfTheBytesThatWereLent(t *testing.T) {
	var from conn
	buffer := []byte("frame")
	arrive := func() *call {
		c := &call{progress: progress{conn: &from, request: wire.Call{Frames: []wire.WriteFrame{{Number: 7, Body: buffer}}}}}
		c.keepFrames(true)
		return c
	}
	first, second := arrive(), arrive()
	clear(buffer)
	a, b := first.request.Frames[0].Body, second.request.Frames[0].Body
	if string(a) != "frame" || &a[0] != &b[0] {
		t.Errorf("the copies have %q and %q, and must share the frame's bytes", a, b)
	}
	first.landings[0].end(nil)
	if late := arrive().request.Frames[0].Body; late != nil {
		t.Errorf("a copy of a frame that has landed keeps %q", late)
	}
}
