package courier

import (
	"bytes"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

const (
	// defaultLinger is a little over the time that a read takes.
	defaultLinger = 20 * time.Millisecond
	// maxUnsent bounds the different reads that one group has waiting to be sent.
	maxUnsent = 64
)

// A sharedRead is one query, and all who have asked for it.
type sharedRead struct {
	query   state.Command
	callers []func(state.Outcome, error)
}

func (s *sharedRead) finish(o state.Outcome, err error) {
	for _, done := range s.callers {
		done(o, err)
	}
}

// read has a query sent, together with any like it.
//
// A read may join only a request that has NOT YET BEEN SENT. The leader confirms that it
// led at some moment after a request arrived, and answers from its state as of then.
// That moment is within the call of everyone who joined before the sending. Someone who
// joined later might have seen a write acknowledged since, which the answer lacks.
//
// So that there is something to join, reads wait while earlier ones to their group are
// under way, until those are as old as Linger. They then share a letter and a confirmation,
// even if they differ.
func (c *Courier) read(d *destination, query state.Command, done func(state.Outcome, error)) {
	for _, s := range d.unsent {
		if s.query.Scope == query.Scope && bytes.Equal(s.query.Body, query.Body) {
			s.callers = append(s.callers, done)
			return
		}
	}
	d.unsent = append(d.unsent, &sharedRead{query, []func(state.Outcome, error){done}})
	switch {
	case len(d.unsent) == maxUnsent:
		c.sendReads(d)
	case len(d.unsent) > 1: // they go with the first
	case d.reading == 0 || c.loop.Now() >= d.readAt+c.Linger:
		c.loop.Defer(d.sendReads)
	default:
		d.linger.Reset(d.readAt + c.Linger - c.loop.Now())
	}
}

// sendReads sends the reads that wait, after which nobody can join them.
func (c *Courier) sendReads(d *destination) {
	d.linger.Stop()
	for _, s := range d.unsent {
		d.reading++
		d.readAt = c.loop.Now()
		c.start(d.Group, mail.Request{Verb: mail.Read, Command: s.query}, s.finish)
	}
	clear(d.unsent)
	d.unsent = d.unsent[:0]
}

// readEnded lets the next reads go, once none is under way.
func (c *Courier) readEnded(d *destination) {
	d.reading--
	if d.reading == 0 && len(d.unsent) > 0 {
		c.loop.Defer(d.sendReads)
	}
}
