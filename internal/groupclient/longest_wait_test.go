package groupclient

import (
	"errors"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/mailbox"
)

// Bug A410. A long poll that has had to read the history goes on as a Tail, and its gateway passes on the empty page.
func TestATailWaitsAsLongAsALongPollMay(t *testing.T) {
	const longest = 10 * time.Second
	v := newVigil()
	v.call(mail.Request{Verb: mail.Tail, From: 5, Limit: 10, Wait: longest}, 1)
	var err error
	if v.pass(longest - time.Millisecond); v.ended() > 0 {
		err = errors.New("an empty page came early")
	}
	if err != nil {
		t.Error(err)
	}
}

type deadLetters struct{ mailbox.Post }

func (deadLetters) Send(mailbox.Address, []byte)                {}
func (deadLetters) Listen(mailbox.Address, func([]byte)) func() { return func() {} }

// Bug A410. A turn is held up, as on starved cores, and then takes a call that has come meanwhile.
func TestAWaitDoesNotCountFromBeforeItsCall(t *testing.T) {
	t.Parallel()
	const wait = 50 * time.Millisecond
	c, waited := NewClient(t.Context(), deadLetters{}), make(chan time.Duration)
	c.runner.Post(func() { // so that these two share the next turn
		c.runner.Post(func() {
			time.Sleep(wait)
			began := time.Now()
			c.Dispatch(three, mail.Request{Verb: mail.Tail, From: 5, Wait: wait}, func(state.Outcome, error) { waited <- time.Since(began) })
		})
		c.runner.Post(c.take)
	})
	if got := <-waited; got < wait {
		t.Errorf("a wait of %v has ended after %v", wait, got)
	}
}
