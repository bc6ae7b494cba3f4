package mail

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/mailbox"
)

// A canyon returns an Echo's letters after a delay, or loses them if that is 0.
type canyon struct {
	*Echo
	loop    *loop.Loop
	delay   time.Duration
	letters int
}

func newCanyon(delay time.Duration) *canyon {
	c := &canyon{loop: loop.New(1), delay: delay}
	c.Echo = NewEcho(NewOutbox(c.loop, c), time.Hour, health.Stall)
	return c
}

func (c *canyon) Send(to mailbox.Address, letter []byte) {
	messages, _ := Decode(letter)
	if c.letters++; c.delay != 0 && to.Echo {
		c.loop.After(c.delay, func() { c.Receive(messages[0].(*Pulse)) })
	}
}

// askAfter lets a time pass, and then asks for the allowance.
func (c *canyon) askAfter(d time.Duration) (allowance time.Duration) {
	asked := false
	c.loop.After(d, func() { allowance, asked = c.Allowance(mailbox.Address{Name: "me"}), true })
	for !asked {
		at, _ := c.loop.Next()
		c.loop.Turn(at, 0)
	}
	return allowance
}

func TestAnEchoFollowsTheMailAndCostsNothingUnasked(t *testing.T) {
	const delay = 40 * time.Millisecond
	c := newCanyon(delay)
	c.askAfter(time.Minute)
	if got := c.askAfter(2 * delay); got != health.Threshold(delay) || c.letters != 1 {
		t.Errorf("the allowance is %v after %d letters", got, c.letters)
	}
	if got := c.askAfter(time.Minute); got != 0 || c.letters != 2 {
		t.Errorf("a minute later it is %v after %d letters", got, c.letters)
	}
}

func TestNothingIsDueForARepeatUntilTheMailIsBack(t *testing.T) {
	c := newCanyon(0)
	c.askAfter(0)
	for range 100 {
		c.Receive(&Pulse{Sent: c.loop.Now()}) // another process's
		if got := c.askAfter(health.Retry); got <= c.loop.Now() {
			t.Fatalf("after %v without mail the allowance is %v", c.loop.Now(), got)
		}
	}
	if c.letters > 15 {
		t.Errorf("%d letters in ten seconds", c.letters)
	}
	c.delay = time.Millisecond
	if got := c.askAfter(health.Tick); got > health.Retry {
		t.Errorf("the mail is back, and the allowance is %v", got)
	}
}
