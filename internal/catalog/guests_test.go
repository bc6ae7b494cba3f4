package catalog

import (
	"errors"
	"math"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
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

// Bugs CD1 and CD3. The calls are allowed ones, and a field of each is not what the library would send.
func TestAGuestStopsNoGroup(t *testing.T) {
	const cluster = "abcdefghijklmnopqrst"
	heard := func(r mail.Request) error {
		if r.GroupClient = "guest-c1"; HearsGuest(cluster)("slot-1-1", mail.Encode(&r)) {
			return errors.New("it is taken at its word")
		}
		return nil
	}
	var unseen mail.Request
	unseen.Group, unseen.Verb, unseen.Committed.LogIndex = 7, mail.Read, math.MaxInt32
	knownissue.Expect(t, "CD1", "at its word", heard(unseen))
	last := state.Command{Scope: scope, ID: "id", Body: creation{crews: 1, databases: 1, after: math.MaxUint32}.encode()}
	knownissue.Expect(t, "CD3", "at its word", heard(mail.Request{Group: group.CatalogOf(cluster).ID, Verb: mail.Write, Command: last}))
}
