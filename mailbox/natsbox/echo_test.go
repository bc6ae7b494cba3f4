package natsbox

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/mailbox"
	"github.com/ferrybook/mayfly/mailbox/mailboxtest"
)

// Otherwise a gateway that shares no server with a crew would stop looking for it, for as long as its calls were late.
func TestAnEchoIsNoAnswerFromALanesListeners(t *testing.T) {
	t.Parallel()
	cfg, _ := servers(t, 3, auth.Security{})
	a := dial(t, cfg)
	back := make(chan struct{}, 1)
	a.Listen(mailbox.Address{Lane: mailbox.AnyLane, Name: "hub"}, func([]byte) {
		select {
		case back <- struct{}{}:
		default:
		}
	})
	for server := range 3 {
		await(t, a, server, up)
	}
	a.Send(bob, []byte("anyone?"))
	mailboxtest.Until(t, "an echo is back", func() bool { // one is dropped if its line is being opened again
		a.Send(mailbox.Address{Lane: bob.Lane, Name: "hub", Echo: true}, []byte("me"))
		return len(back) > 0
	})

	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.lane(bob.Lane).debt.Owing() {
		t.Error("the lane counts as answered")
	}
}
