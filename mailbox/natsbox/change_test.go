package natsbox

import (
	"fmt"
	"sync"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/mailbox"
	"github.com/ferrybook/mayfly/mailbox/mailboxtest"
)

func TestPostsHearEachOtherWhileEveryServerIsReplaced(t *testing.T) {
	t.Parallel()
	before, old := servers(t, 3, auth.Security{})
	after, _ := servers(t, 4, auth.Security{})
	worker, hub := dial(t, before), dial(t, before)
	var heard sync.Map
	note := func(letter []byte) { heard.Store(string(letter), true) }
	worker.Listen(mailbox.Address{Name: "worker"}, note)
	hub.Listen(mailbox.Address{Lane: mailbox.AnyLane, Name: "hub"}, note)
	exchange := func(when string) {
		for to, from := range map[string]*Post{"worker": hub, "hub": worker} {
			letter := fmt.Sprint("the ", to, " hears ", when)
			mailboxtest.Until(t, letter, func() bool {
				from.Send(mailbox.Address{Name: to}, []byte(letter))
				_, ok := heard.Load(letter)
				return ok
			})
		}
	}
	exchange("at first")
	hub.SetServers(after.Servers)
	exchange("when only the hub has the new list")
	worker.SetServers(after.Servers)
	hub.dropOldestList()
	for _, s := range old {
		s.Close()
	}
	exchange("when the old servers have gone")
	worker.dropOldestList()
	exchange("in the end")
}
