package groupclient

import (
	"time"

	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// A Timing divides up the time that a group client has had a call. Each clock measures only spans of its own.
type Timing struct {
	Election time.Duration // until the group client knew the leader that it last asked
	Queue    time.Duration // at the gate of that leader's worker
	Mail     time.Duration // to the leader and back, with any repeats
	mail.Stay
	Unanswered time.Duration // in place of Mail and Stay, if no answer came
}

// Timing describes the call whose done is running.
func (c *Core) Timing() Timing { return c.timing }

// timingOf describes a call that ends now.
func (c *Core) timingOf(k *call, err error) Timing {
	now := c.loop.Now()
	led := max(k.began, k.to.elected)
	sent := max(led, k.sent)
	if k.gated() && k.inLine() {
		sent = now
	}
	t := Timing{Election: led - k.began, Queue: sent - led}
	if err == ErrTimeout {
		t.Unanswered = now - sent
		return t
	}
	if err == nil {
		t.Stay = c.stay
	}
	// The leader may have had an earlier copy, and its answer may be the first news of its term.
	rest := now - sent - t.State - t.Entry - t.Store
	t.Mail, t.Queue, t.Election = max(rest, 0), max(t.Queue+min(rest, 0), 0), max(t.Election+min(rest+t.Queue, 0), 0)
	return t
}
