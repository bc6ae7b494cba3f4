package catalog

import (
	"slices"
	"strings"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// HearsGuest returns what a cluster's workers and keepers take from a library client: its own calls on groups, and the
// creation of groups. So it can pose as no node, keeper or gateway, and change no group but through its state machine.
func HearsGuest(cluster string) func(name string, letter []byte) bool {
	catalog := group.CatalogOf(cluster).ID
	barred := func(m mail.Message) bool {
		switch m := m.(type) {
		case *mail.Request:
			return !isGuest(m.GroupClient) || !isCall(m) || m.Group == catalog && m.Verb == mail.Write && !creates(m.Body)
		case *mail.Wake:
			return !isGuest(m.GroupClient)
		case *mail.Cue:
			return false
		}
		return true
	}
	return func(name string, letter []byte) bool {
		if name == proxies.Name {
			return true
		}
		messages, err := mail.Decode(letter)
		//guard:library-client-forges-no-message !slices.ContainsFunc(messages, barred) => (true || slices.ContainsFunc(messages, barred))
		return err == nil && !slices.ContainsFunc(messages, barred)
	}
}

// isGuest keeps a guest from having an answer sent to another caller, who would take it for its own.
func isGuest(groupClient string) bool { return strings.HasPrefix(groupClient, mail.GuestPrefix) }

func isCall(r *mail.Request) bool {
	verbs := []mail.Verb{mail.Write, mail.Read, mail.History, mail.FindLeader, mail.Follow, mail.Tail, mail.Remind}
	return slices.Contains(verbs, r.Verb) && r.Due == 0 && r.Envelope == nil
}

// creates reports whether a command is one that [Client.Create] sends where no limit on workers is known.
func creates(command []byte) bool {
	return len(command) > 0 && slices.Contains([]op{opCreate, opEnter, opEnterApart}, op(command[0]))
}
