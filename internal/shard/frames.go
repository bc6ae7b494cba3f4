package shard

import (
	"context"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/base/memory"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/wire"
)

// A worker sends most frames several times, to get the fastest of several calls. Whichever copy comes to
// its moment first is carried out, and the rest are given its verdicts without being looked into.
// Each call still waits out a delay of its own, and is cleared under the lease.

// recentFrames are those that a connection has lately sent, by number. One that has been
// pushed out is carried out again, which its sender allows for.
type recentFrames [wire.RecentFrames]*landing

// A landing is what has become of one frame. It is the loop's alone.
type landing struct {
	frame wire.WriteFrame // its first copy, with a body until it has ended
	room  *wire.Room      // that the body lies in, if it is for reuse

	begun, ended bool
	verdicts     store.Verdicts
	waiting      []frameOf
	few          [4]frameOf // room for those
}

type frameOf struct {
	call  *call
	place int
}

// A landed is the store's word on a frame, on its way to the loop.
type landed struct {
	*landing
	verdicts store.Verdicts
	at       time.Duration
}

// keepFrames finds the landings of a call that has just arrived. It leaves the call none of the bytes that were lent.
func (c *call) keepFrames(lent bool) {
	for i := range c.request.Frames {
		f := &c.request.Frames[i]
		landing := c.loop.landingOf(c.conn, *f, lent)
		c.landings, f.Body = append(c.landings, landing), landing.frame.Body
	}
}

func (l *loop) landingOf(c *conn, f wire.WriteFrame, lent bool) *landing {
	if c.frames == nil {
		c.frames = new(recentFrames)
	}
	known := &c.frames[f.Number%wire.RecentFrames]
	//guard:only-copy-of-frame-is-given-its-verdicts (*known).frame.Number == f.Number => true
	if *known != nil && (*known).frame.Number == f.Number && (*known).frame.Parts == f.Parts {
		return *known
	}
	if len(f.Body) == 0 { // the call that had it was shed
		return &landing{ended: true, verdicts: slices.Repeat(store.Verdicts{errBusy}, f.Parts)}
	}
	*known = &landing{frame: f}
	if lent {
		room := l.takeRoom()
		(*known).room, (*known).frame.Body = room, room.Keep(f.Body)
	}
	return *known
}

func (l *loop) takeRoom() (room *wire.Room) {
	last := len(l.rooms) - 1
	if last < 0 {
		return new(wire.Room)
	}
	room, l.rooms = l.rooms[last], l.rooms[:last]
	return room
}

// startFrames hands a call's frames to the store, but for those that it has had.
func (c *call) startFrames() {
	c.verdicts, c.unjudged = append(c.verdicts, make([]store.Verdicts, len(c.landings))...), 1
	for i, landing := range c.landings {
		// A disk's commits are in order, and so are a bucket's. On any other store a copy may be the faster, which is what it is for.
		carries := !landing.ended && (!landing.begun || c.loop.disk == nil && c.loop.bucket == nil)
		//guard:copy-of-frame-waits-for-first landing.begun
		if landing.ended {
			c.verdicts[i] = landing.verdicts
		} else {
			memory.Append(&landing.waiting, landing.few[:], frameOf{c, i})
			c.unjudged++
		}
		if carries {
			c.carryOut(i, landing)
		} else {
			c.isCopy = c.isCopy || c.request.Frames[i].Changes
		}
	}
	c.judged(c.started)
}

func (c *call) carryOut(place int, landing *landing) {
	l := c.loop
	done := func(v store.Verdicts) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.landed = append(l.landed, landed{landing, v, l.now()})
	}
	landing.begun = true
	room := landing.room
	if room == nil || l.disk == nil {
		room = new(wire.Room)
	}
	writes, err := landing.frame.WritesIn(room)
	if err != nil {
		done(slices.Repeat(store.Verdicts{store.ErrInvalid}, landing.frame.Parts))
		return
	}
	l.meter.countParts(writes...)
	for i := range writes {
		if b := &writes[i].Batch; len(b.Puts)+len(b.Deletes) == 0 {
			c.tests = append(c.tests, [2]int{place, i})
		}
		//guard:frame-waits-for-step &writes[i].Batch => &store.Batch{Critical: i < 0}
		c.willWrite(writes[i].Claim.Partition, &writes[i].Batch)
	}
	l.startWrites(writes, done)
}

// end gives a frame's verdicts to every copy that waits.
func (l *loop) end(f landed) {
	for _, w := range f.waiting {
		w.call.verdicts[w.place] = f.verdicts
		w.call.judged(f.at)
	}
	f.ended, f.landing.verdicts, f.waiting = true, f.verdicts, nil
	if l.delays.goByPartition() && len(f.frame.Body) <= wire.MaxRecent {
		return // a later copy's delay depends on what it holds
	}
	// Only a disk is done with a write's bytes once it has answered.
	//guard:frames-bytes-are-reused-only-by-a-disk l.disk != nil => true
	if l.disk != nil && f.room != nil && len(f.frame.Body) <= wire.MaxRecent && len(l.rooms) < maxRooms {
		l.rooms = append(l.rooms, f.room)
	}
	f.room, f.frame.Body = nil, nil
}

// judged is told that the call has one thing fewer to wait for.
func (c *call) judged(at time.Duration) {
	if c.unjudged--; c.unjudged == 0 {
		c.conclude(wire.Answer{Verdicts: c.verdicts}, at)
		c.loop.hold(c)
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
