package groupclient

import (
	"bytes"
	"cmp"
	"time"

	"github.com/ferrybook/mayfly/internal/base/memory"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

const (
	// defaultLinger is a little over the time that a read takes.
	defaultLinger = 20 * time.Millisecond
	// repeatLinger is how often one query is sent at most, while it is under way. A seat map that thousands want is then read once for many.
	repeatLinger = 8 * time.Millisecond
	// maxUnsent bounds the different reads that one group has waiting to be sent.
	maxUnsent = 64
)

// A readQueue holds back a group's reads, so that they can be shared.
type readQueue struct {
	unsent   []*sharedRead
	room     [2]*sharedRead // for the first of those
	underWay int            // reads that are sent, and have not ended
	sentAt   time.Duration  // when the latest was sent
	latest   state.Command  // its query
	send     func()
	linger   loop.Timer
}

// A sharedRead is one query, and all who have asked for it.
type sharedRead struct {
	query   state.Command
	callers []func(state.Outcome, error)
	room    [1]func(state.Outcome, error) // for the first of those
	first   memory.Chain                  // see mail.Request.Caller
	wait    time.Duration                 // the longest of theirs
	poll    bool                          // for all of them: see mail.Request.Poll
	gone    int                           // how many of them have given up
	serial  uint64                        // of its call, once it is sent
	use     uint64                        // how many other queries it has been
	finish  func(state.Outcome, error)    // tells the callers, and makes it a spare
}

// leave notes that a caller has given up. If that was the last, it returns the serial of the call, if there is one yet.
func (s *sharedRead) leave() (serial uint64) {
	if s.gone++; s.wanted() {
		return 0
	}
	return s.serial
}

func (s *sharedRead) ticket() ticket { return ticket{read: s, use: s.use} }

func (s *sharedRead) wanted() bool { return s.gone < len(s.callers) }

// read has a query sent, together with any like it.
//
// A read may join only a request that has NOT YET BEEN SENT. The leader confirms that it
// led at some moment after a request arrived, and answers from its state as of then.
// That moment is within the call of everyone who joined before the sending. Someone who
// joined later might have seen a write acknowledged since, which the answer lacks.
//
// So that there is something to join, reads wait while earlier ones to their group are
// under way, until those are as old as Linger. They then share a letter and a confirmation,
// even if they differ. One that repeats the latest waits for repeatLinger at least.
func (c *Core) read(d *destination, query state.Command, wait time.Duration, poll bool, caller memory.Chain, done func(state.Outcome, error)) ticket {
	wait = cmp.Or(wait, Deadline)
	//guard:read-joins-only-request-that-has-not-been-sent insert $1
	for _, s := range d.reads.unsent {
		if alike(s.query, query) {
			s.callers, s.wait, s.poll = append(s.callers, done), max(s.wait, wait), s.poll && poll
			return s.ticket()
		}
	}
	s := c.newRead()
	s.query, s.wait, s.poll, s.first, s.callers = query, wait, poll, caller, append(s.room[:0], done)
	d.reads.unsent = append(d.reads.unsent, s)
	t, linger := s.ticket(), c.Linger
	if d.reads.underWay > 0 && alike(query, d.reads.latest) {
		linger = max(linger, repeatLinger)
	}
	switch {
	case len(d.reads.unsent) == maxUnsent:
		c.sendReads(d)
	case len(d.reads.unsent) > 1 && linger > 0: // they go with the first
	case d.reads.underWay == 0 || c.loop.Now() >= d.reads.sentAt+linger:
		c.loop.Defer(d.reads.send)
	default:
		d.reads.linger.Reset(d.reads.sentAt + linger - c.loop.Now())
	}
	return t
}

func alike(a, b state.Command) bool { return a.Scope == b.Scope && bytes.Equal(a.Body, b.Body) }

// sendReads sends the reads that wait, after which nobody can join them.
func (c *Core) sendReads(d *destination) {
	d.reads.linger.Stop()
	for _, s := range d.reads.unsent {
		if !s.wanted() {
			s.finish(state.Outcome{}, ErrTimeout)
			continue
		}
		d.reads.underWay++
		d.reads.sentAt, d.reads.latest = c.loop.Now(), s.query
		s.serial = c.start(d.Group, mail.Request{Verb: mail.Read, Command: s.query, Wait: s.wait, Poll: s.poll, Caller: s}, s.finish).Serial
	}
	clear(d.reads.unsent)
	d.reads.unsent = d.reads.unsent[:0]
}

// readEnded lets the next reads go, once none is under way.
func (c *Core) readEnded(d *destination) {
	d.reads.underWay--
	if d.reads.underWay == 0 && len(d.reads.unsent) > 0 {
		c.loop.Defer(d.reads.send)
	}
}
