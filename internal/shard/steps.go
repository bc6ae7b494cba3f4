package shard

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/ferrybook/mayfly/internal/rollback"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/diskstore"
	"github.com/ferrybook/mayfly/store/wire"
)

// This file holds each answer until the witnesses have saved a step that covers it: see package rollback.

// remindEvery is how often a caller is told that its answer is held, so that it goes on waiting.
const remindEvery = store.Timeout / 2

var errUnwitnessed = errors.New("it confirms no write until its witnesses have saved how far it has come")

// SetTally has answers wait for a tally's steps. It is called before the first Renew. From then on
// only the shard's loop may use the tally, as its lookout does.
func (l *Lease) SetTally(t *rollback.Tally) { l.tally.Store(t) }

// Stall is told why steps are not being saved, or nil once they are.
func (l *Lease) Stall(cause error) {
	if cause == nil {
		l.stall.Store(nil)
	} else {
		l.stall.Store(new(fmt.Errorf("%w: %w", errUnwitnessed, cause)))
	}
}

// Trouble says why the shard confirms no writes, if it does not.
func (l *Lease) Trouble() error {
	if err := l.Err(); err != nil || l == nil {
		return err
	}
	if stall := l.stall.Load(); stall != nil {
		return *stall
	}
	return nil
}

func (l *Lease) steps() *rollback.Tally {
	if l == nil {
		return nil
	}
	return l.tally.Load()
}

// willChange is called before the store is given anything to change for the call.
func (c *call) willChange(partition string) {
	c.noteWritten(partition)
	if l := c.loop.lease; l != nil {
		to := l.changesTo(partition)
		to.underWay, c.changing = to.underWay+1, append(c.changing, to)
	}
	if t := c.loop.lease.steps(); t != nil && !c.changes {
		if c.changes = true; c.request.Op == wire.Claim {
			t.BeginBid()
		} else {
			t.Begin()
		}
	}
}

// willWrite is willChange for a batch, which may only test a claim.
func (c *call) willWrite(partition string, b *store.Batch) {
	if len(b.Puts)+len(b.Deletes) > 0 {
		c.willChange(partition)
	}
}

// findStep gives a call that the store has finished the step for its answer.
func (c *call) findStep() {
	for _, p := range c.partitions {
		c.loop.lease.Written.End(p)
	}
	changed := c.changes && !c.wasRefused()
	switch t, q := c.loop.lease.steps(), &c.request.Query; {
	case c.changes && c.request.Op == wire.Claim:
		c.step = t.EndBid(changed)
	case c.changes:
		c.step = t.End(changed)
	case t != nil && c.request.Op == wire.Read && len(q.To) > 0 && bytes.Equal(q.From, q.To):
		c.step = t.ReadCounter()
	//guard:answers-to-reads-and-copies-wait-for-steps-too false
	case t != nil:
		c.step = t.Read()
	}
	if c.step != 0 && !changed && c.loop.lease.knowsEveryChange() && c.showsNothingNew() {
		c.step = c.loop.lease.steps().ReadCounter()
	}
	for _, to := range c.changing {
		if to.underWay--; changed {
			to.step = c.step
		}
	}
	c.changing, c.tests = c.changing[:0], c.tests[:0]
}

func (c *call) isWitnessed() bool { return c.step == 0 || c.loop.lease.steps().IsClear(c.step) }

// remind tells a caller to go on waiting, if that is due. A shard whose steps have stalled is given up as soon as a dead one.
func (c *call) remind(now time.Duration) {
	if now-max(c.arrived, c.reminded) >= remindEvery && (!c.isWitnessed() || c.loop.lease.grant.Slow) && c.loop.lease.stall.Load() == nil {
		c.reminded = now
		c.loop.answer(c.conn, &wire.Answer{Number: c.request.Number, Held: true})
	}
}

// wasRefused reports whether a call has surely changed nothing. A disk with no room for a step then still answers reads.
func (c *call) wasRefused() bool {
	refused := func(err error) bool {
		return errors.Is(err, diskstore.ErrFull) || errors.Is(err, store.ErrFenced) || errors.Is(err, store.ErrRestarted)
	}
	tests := c.tests
	for f, frame := range c.answer.Verdicts {
		for i := range max(c.request.Frames[f].Parts, 1) {
			if len(tests) > 0 && tests[0] == [2]int{f, i} {
				tests = tests[1:]
			} else if !refused(frame.Of(i)) {
				return false
			}
		}
	}
	return len(c.answer.Verdicts) > 0 || refused(c.answer.Err)
}
