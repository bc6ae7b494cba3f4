package catalog

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// Bug K142.
func TestAGuestIsHeardOnlyAsItself(t *testing.T) {
	const cluster, guest = "abcdefghijklmnopqrst", "guest-c1"
	catalog := group.CatalogOf(cluster).ID
	write := func(to group.ID, c state.Command) *mail.Request {
		c.Scope, c.ID = "s", "id"
		return &mail.Request{Group: to, GroupClient: guest, Verb: mail.Write, Command: c}
	}
	booking := write(7, state.Command{Body: []byte{byte(opDelete)}})
	for name, c := range map[string]struct {
		mail.Message
		heard bool
	}{
		"a write":                {booking, true},
		"a read of the catalog":  {&mail.Request{Group: catalog, GroupClient: guest, Verb: mail.Read}, true},
		"a creation":             {write(catalog, state.Command{Body: creation{crews: 1, databases: 1}.encode()}), true},
		"a wake":                 {&mail.Wake{Group: 7, GroupClient: guest}, true},
		"a deletion":             {write(catalog, state.Command{Body: step{op: opDelete}.encode()}), false},
		"a deletion with a key":  {write(catalog, state.Command{Body: once("create", "r", "k", step{op: opDelete}.encode())}), false},
		"a timer":                {write(7, state.Command{Due: 1}), false},
		"a group's message":      {write(7, state.Command{Envelope: &state.Envelope{Kind: state.Message}}), false},
		"an upgrade":             {&mail.Request{Group: 7, GroupClient: guest, Verb: mail.Upgrade}, false},
		"a call as a gateway":    {&mail.Request{Group: 7, GroupClient: "c1", Verb: mail.Read}, false},
		"an answer to a gateway": {&mail.Reply{Group: 7, Verdict: mail.Answered}, false},
		"a keeper's order":       {&mail.Gone{Node: 1}, false},
	} {
		if heard := HearsGuest(cluster)("slot-1-1", mail.Encode(booking, c.Message)); heard != c.heard {
			t.Errorf("%s is heard: %t", name, heard)
		}
	}
}
