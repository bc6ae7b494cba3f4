package shard

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/rollback"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/wire"
)

func (r *rig) takeSteps() (save func()) {
	steps, saved := rollback.NewTally(rollback.First), rollback.Step(0)
	r.lease = new(Lease)
	r.lease.SetTally(steps)
	r.lease.SetWitnesses(func(d rollback.Demand) (rollback.Grant, time.Duration) {
		return rollback.Grant{Calls: d.Calls, Critical: d.Critical, Step: saved}, 0
	})
	r.lease.Renew(time.Now())
	save = func() { saved = steps.Take(); steps.Clear(saved) }
	save()
	return save
}

func TestWhichAnswersWaitForAStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 0)
		save, c, other := r.takeSteps(), r.connect(), r.connect()
		r.lease.Written.Follow(true)
		boot := c.do(read).Page.Boot
		frame := func(number uint64, size int) wire.Call {
			w := write(boot, size)
			return wire.Call{Op: wire.WriteFrames, Frames: []wire.WriteFrame{wire.NewWriteFrame(number, []store.Write{{Claim: w.Claim, Batch: w.Batch}})}}
		}
		for _, s := range []struct {
			name  string
			call  wire.Call
			waits bool
		}{
			{"a claim", bid(1), true},
			{"a write", write(boot, 1), true},
			{"a frame", frame(1, 1), true},
			{"a late copy of it", frame(1, 1), false},
			{"a test of a claim", write(boot, 0), false},
			{"a frame of such", frame(2, 0), false},
			{"another claim", bid(2), true},
			{"a write that is fenced", write(boot, 1), false},
			{"a frame that is", frame(3, 1), false},
		} {
			c.send(s.call)
			r.pass(ms)
			other.send(read)
			if r.pass(time.Second); c.waits() != s.waits || other.waits() != s.waits {
				t.Fatalf("%s: that it waits is %v, and that the next read does is %v", s.name, c.waits(), other.waits())
			}
			if written := r.lease.Written.Take(); s.waits && len(written) != 1 || len(r.lease.Written.Take()) > 0 {
				t.Fatalf("%s: it has written %q", s.name, written)
			}
			save()
			c.await()
			other.await()
		}
	})
}

func TestAWriteThatNobodyWitnessesIsRefusedInTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 0)
		r.takeSteps()
		r.lease.Stall(errors.New("start m1"))
		c := r.connect()
		c.send(bid(1))
		if r.pass(store.Longest - time.Second); c.reminders() > 0 {
			t.Error("a shard that has stalled keeps its caller waiting")
		}
		if err, trouble := c.await().Err, r.Counters().Trouble; err == nil || !strings.Contains(trouble, "start m1") {
			t.Errorf("got %v, and the trouble is %q", err, trouble)
		}
	})
}

// reminders takes the messages that only say that an answer is held, and counts them.
func (c *caller) reminders() (n int) {
	for ; ; n++ {
		var a wire.Answer
		body, err := wire.ReadBody(bytes.NewReader(c.heard.Bytes()), wire.MaxAnswer)
		if err != nil || a.Parse(body) != nil || !a.Held {
			return n
		}
		c.heard.Next(wire.Header + len(body))
	}
}

func (c *caller) waits() bool { c.reminders(); return c.heard.Len() == 0 }

// Bug S19.
func TestACallerHearsInEachTimeoutThatItsAnswerIsHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 0)
		save, c := r.takeSteps(), r.connect()
		c.send(bid(1))
		for range 6 {
			if r.pass(store.Timeout - store.Grace); c.reminders() == 0 || !c.waits() {
				t.Fatal("its caller has gone")
			}
		}
		if save(); c.await().Err != nil {
			t.Error("the call is refused")
		}
	})
}

// Bug QO4. A call that timed out came again, and waited for a later canvass, so no election ended.
func TestACallerGoesOnWaitingOnlyForWitnessesThatAreSlow(t *testing.T) {
	for _, slow := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, 0)
			r.lease = new(Lease)
			r.lease.SetWitnesses(func(rollback.Demand) (rollback.Grant, time.Duration) { return rollback.Grant{Slow: slow}, 0 })
			r.lease.Renew(time.Now())
			c := r.connect()
			c.send(read)
			if r.pass(store.Timeout); c.reminders() > 0 != slow || !c.waits() {
				t.Errorf("the witnesses are slow: %v, and the caller is told otherwise", slow)
			}
		})
	}
}

// Bug S20. The disk has taken a write, and has no room for its step.
func TestAShardThatHasStalledAnswersWhatShowsNoUnwitnessedWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 0)
		save, c := r.takeSteps(), r.connect()
		c.send(bid(1))
		r.pass(ms)
		save()
		boot := c.await().Page.Boot
		w := write(boot, 1)
		frame := wire.Call{Op: wire.WriteFrames, Frames: []wire.WriteFrame{wire.NewWriteFrame(1, []store.Write{{Claim: w.Claim, Batch: w.Batch}})}}
		r.lease.Stall(errors.New("disk full"))
		mixed := func(number uint64, as store.Incarnation) wire.Call {
			writes := []store.Write{{Claim: w.Claim}, {Claim: store.Claim{Partition: "p", Boot: boot, Incarnation: as}, Batch: w.Batch}}
			return wire.Call{Op: wire.WriteFrames, Frames: []wire.WriteFrame{wire.NewWriteFrame(number, writes)}}
		}
		elsewhere := store.Query{Partition: "q"}
		for _, s := range []struct {
			name  string
			call  wire.Call
			waits bool
		}{
			{"the write", frame, true},
			{"a copy of it", frame, true},
			{"a read of it", read, true},
			{"a multi-read of it", wire.Call{Op: wire.MultiRead, Queries: []store.Query{elsewhere, read.Query}}, true},
			{"a read of another partition", wire.Call{Op: wire.Read, Query: elsewhere}, false},
			{"a test of the claim", write(boot, 0), false},
			{"one beside a write that is refused", mixed(2, 7), false},
			{"one beside a write that is not", mixed(3, 1), true},
		} {
			c.send(s.call)
			if r.pass(100 * ms); c.waits() != s.waits {
				t.Fatalf("%s: that it waits is %v", s.name, c.waits())
			}
			if !s.waits {
				c.await()
			}
		}
	})
}
