package shard

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/wire"
)

// A worker sends most frames several times, to get the fastest of several calls. Whichever copy comes to
// its moment first is carried out, and the rest are given its verdicts without being looked into.
// Each call still waits out a delay of its own, and is cleared under the lease.

// recentFrames are those that a connection has lately sent, by number. One that has been
// pushed out is carried out again, which its sender allows for.
type recentFrames [128]*landing

// A landing is what has become of one frame.
type landing struct {
	number uint64

	mu       sync.Mutex
	body     []byte // of its first copy, until it has ended
	begun    bool
	ended    bool
	verdicts store.Verdicts
	waiting  []func(store.Verdicts)
}

func (c *conn) landingOf(number uint64) *landing {
	if c.frames == nil {
		c.frames = new(recentFrames)
	}
	l := &c.frames[number%uint64(len(c.frames))]
	//guard:only-copy-of-frame-is-given-its-verdicts (*l).number != number => false
	if *l == nil || (*l).number != number {
		*l = &landing{number: number}
	}
	return *l
}

// await has done told the frame's verdicts, and reports whether the caller must carry it out.
// If join is false, a copy does not wait for one that is under way.
func (l *landing) await(done func(store.Verdicts), join bool) (first bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	//guard:copy-of-frame-waits-for-first l.begun
	if l.ended {
		done(l.verdicts)
		return false
	}
	first, l.begun, l.waiting = !l.begun || !join, true, append(l.waiting, done)
	return first
}

// end gives verdicts to every copy that waits.
func (l *landing) end(verdicts store.Verdicts) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, done := range l.waiting {
		done(verdicts)
	}
	l.ended, l.verdicts, l.waiting, l.body = true, verdicts, nil, nil
}

// share returns the bytes that all the frame's copies have, or nil if none needs them any more.
func (l *landing) share(body []byte, lent bool) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.ended || l.body != nil:
	case lent:
		l.body = bytes.Clone(body)
	default:
		l.body = body
	}
	return l.body
}

// keepFrames finds the landings of a call that has just arrived. It leaves the call none of the bytes that were lent.
func (c *call) keepFrames(lent bool) {
	c.landings = make([]*landing, len(c.request.Frames))
	for i := range c.request.Frames {
		f := &c.request.Frames[i]
		c.landings[i] = c.conn.landingOf(f.Number)
		f.Body = c.landings[i].share(f.Body, lent)
	}
}

// startFrames hands a call's frames to the store, but for those that it has had.
func (c *call) startFrames() {
	l, frames := c.loop, c.request.Frames
	all := newGather(len(frames), func(verdicts []store.Verdicts) { c.finish(wire.Answer{Verdicts: verdicts}) })
	for i, f := range frames {
		// A disk's commits are in order. On any other store a copy may be the faster, which is what it is for.
		landing := c.landings[i]
		if !landing.await(func(v store.Verdicts) { all.end(i, v) }, l.disk != nil) {
			c.isCopy = c.isCopy || f.Changes
			continue
		}
		writes, err := f.Writes()
		if err != nil {
			landing.end(slices.Repeat(store.Verdicts{store.ErrInvalid}, f.Parts))
			continue
		}
		l.meter.countParts(writes...)
		frame := i
		for i := range writes {
			if b := &writes[i].Batch; len(b.Puts)+len(b.Deletes) == 0 {
				c.tests = append(c.tests, [2]int{frame, i})
			}
			//guard:frame-waits-for-step &writes[i].Batch => &store.Batch{Critical: i < 0}
			c.willWrite(writes[i].Claim.Partition, &writes[i].Batch)
		}
		l.startWrites(writes, landing.end)
	}
}

// startWrites hands a frame to the store, whole if it can take it so.
func (s *Server) startWrites(writes []store.Write, done func(store.Verdicts)) {
	switch {
	case s.disk != nil:
		s.disk.StartWrites(writes, done)
	case s.multi != nil && len(writes) > 1:
		blocking{}.start(func(ctx context.Context) { done(s.multi.MultiWrite(ctx, writes)) })
	default:
		all := newGather(len(writes), func(errs []error) { done(errs) })
		for i, w := range writes {
			s.store.StartWrite(w.Claim, w.Batch, func(err error) { all.end(i, err) })
		}
	}
}
