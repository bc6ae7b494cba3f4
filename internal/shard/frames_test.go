package shard

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/diskstore"
	"github.com/ferrybook/mayfly/store/wire"
)

// framesOf returns a call of one frame, which puts a value.
func framesOf(number uint64, claim store.Claim, value string) wire.Call {
	batch := store.Batch{Puts: []store.Item{{Key: []byte("k"), Value: []byte(value)}}}
	return wire.Call{Op: wire.WriteFrames, Frames: []wire.WriteFrame{wire.NewWriteFrame(number, []store.Write{{Claim: claim, Batch: batch}})}}
}

func withoutBody(call wire.Call) wire.Call {
	call.Frames = slices.Clone(call.Frames)
	call.Frames[0].Body = nil
	return call
}

// onDisk returns a caller of a shard on disk, and its claim.
func onDisk(t *testing.T) (*caller, store.Claim) {
	disk, err := diskstore.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { disk.Close() })
	claim, err := disk.Claim(t.Context(), bid(1).Bid)
	if err != nil {
		t.Fatal(err)
	}
	r := newRig(t, 0)
	r.store, r.disk = disk, disk
	return r.connect(), claim
}

// awaitDisk is await for an answer that takes real time.
func (c *caller) awaitDisk() wire.Answer {
	for deadline := time.Now().Add(time.Minute); c.heard.Len() == 0 && time.Now().Before(deadline); c.pass(c.tick) {
		if commit := c.chores.take(); commit != nil {
			commit()
		}
		time.Sleep(ms)
	}
	return c.await()
}

func TestACopyOfAFrameWaitsForTheFirst(t *testing.T) {
	c, claim := onDisk(t)
	zombie, put := claim, store.Batch{Puts: []store.Item{{Key: []byte("k")}}}
	zombie.Incarnation++
	writes := []store.Write{{Claim: claim, Batch: put}, {Claim: zombie, Batch: put}}
	frame := wire.Call{Op: wire.WriteFrames, Frames: []wire.WriteFrame{wire.NewWriteFrame(7, writes)}}
	c.send(frame)
	c.send(frame)
	c.send(withoutBody(frame))
	if c.pass(10 * ms); c.heard.Len() > 0 || c.Counters().WriteParts != 2 {
		t.Fatal("before the frame has landed, its copy is carried out or is answered")
	}
	c.send(frame)
	for range 4 {
		if v := c.awaitDisk().Verdicts[0]; v.Of(0) != nil || !errors.Is(v.Of(1), store.ErrFenced) || c.Counters().WriteParts != 2 {
			t.Fatalf("a copy is told %v", v)
		}
	}
	writes[1].Claim = claim
	frame.Frames[0] = wire.NewWriteFrame(7+wire.RecentFrames, writes)
	c.send(frame)
	if c.awaitDisk().Verdicts[0].Of(1) != nil {
		t.Fatal("another frame is taken for a copy")
	}
}

func TestAFrameWithoutItsBodyIsRefusedIfTheShardLacksThat(t *testing.T) {
	c := newRig(t, 0).connect()
	frame := framesOf(7, write(c.do(bid(1)).Page.Boot, 0).Claim, "value")
	if err := c.do(withoutBody(frame)).Verdicts[0].Of(0); err == nil || errors.Is(err, store.ErrInvalid) {
		t.Errorf("its outcome must be unknown, and is %v", err)
	}
	if err := c.do(frame).Verdicts[0].Of(0); err != nil || len(c.do(read).Page.Items) != 1 {
		t.Errorf("a whole copy then gets %v", err)
	}
}

func TestAFrameWithoutItsBodyIsDelayedAsItsPartitionsAre(t *testing.T) {
	r := newRig(t, 100*ms)
	r.delays.spells = true
	c := r.connect()
	frame := framesOf(7, write(c.do(bid(1)).Page.Boot, 0).Claim, "value")
	for _, call := range []wire.Call{frame, withoutBody(frame)} {
		began := r.clock
		if c.do(call); r.clock-began < 100*ms {
			t.Errorf("it took %v", r.clock-began)
		}
	}
}

// Were the late copy carried out, it would undo the later frame, or be refused for a write that has landed.
func TestALateCopyOfAFrameWritesNothing(t *testing.T) {
	c := newRig(t, 0).connect()
	claim := write(c.do(bid(1)).Page.Boot, 0).Claim
	put := func(frame uint64, value string) error {
		a := c.do(framesOf(frame, claim, value))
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

// A slowStore keeps its writes until a test ends them.
type slowStore struct {
	*rig
	batches []store.Batch
	ends    []func(error)
}

func (s *slowStore) StartWrite(_ store.Claim, b store.Batch, done func(error)) {
	s.batches, s.ends = append(s.batches, b), append(s.ends, done)
}

func TestOnAnOutsideStoreACopyMayOvertakeTheFirst(t *testing.T) {
	r := newRig(t, 0)
	c, slow, claim := r.connect(), &slowStore{rig: r}, write(1, 0).Claim
	r.store = slow
	c.send(framesOf(7, claim, "first"))
	c.send(withoutBody(framesOf(7, claim, "first")))
	if r.pass(ms); len(slow.ends) != 2 {
		t.Fatal("the copy is not carried out")
	}
	slow.ends[1](nil)
	c.await()
	c.await()
	c.send(framesOf(8, claim, "other"))
	if r.pass(ms); string(slow.batches[0].Puts[0].Value) != "first" {
		t.Error("the write that is still under way has been changed")
	}
	slow.ends[0](nil)
	if r.pass(ms); c.heard.Len() > 0 {
		t.Error("a call is answered twice")
	}
}

// The loop reads every connection into one buffer, and a disk's frames take turns in its rooms.
func TestACallKeepsNoneOfTheBytesThatWereLent(t *testing.T) {
	c, claim := onDisk(t)
	for number := range uint64(3) {
		value := fmt.Sprint("frame ", number)
		frame := framesOf(number+1, claim, value)
		c.send(frame)
		c.send(frame)
		c.receive(c.conns[c.number], c.scratch)
		clear(c.scratch)
		if a, b := c.agenda[0].call.request.Frames[0].Body, c.agenda[1].call.request.Frames[0].Body; &a[0] != &b[0] {
			t.Error("two copies do not share the frame's bytes")
		}
		c.awaitDisk()
		c.awaitDisk()
		c.send(frame)
		c.receive(c.conns[c.number], c.scratch)
		if late := c.agenda[0].call.request.Frames[0].Body; late != nil {
			t.Errorf("a copy of a frame that has landed keeps %q", late)
		}
		c.awaitDisk()
		if page, err := c.disk.Read(t.Context(), read.Query); err != nil || len(page.Items) != 1 || string(page.Items[0].Value) != value {
			t.Errorf("the store has %q, or fails with %v", page.Items, err)
		}
	}
	if len(c.rooms) != 1 {
		t.Errorf("three frames in a row have taken %d rooms", len(c.rooms))
	}
}
