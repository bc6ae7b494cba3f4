package catalog

import (
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/mailbox"
)

// Listing answers a worker's lookup with the entries that find has, which is [Client.Entry] or [Client.ConfirmedEntry].
func Listing(q *mail.Lookup, find func(name string) (Entry, bool)) *mail.Listing {
	l := &mail.Listing{Number: q.Number}
	for _, name := range q.Names {
		if e, ok := find(name); ok {
			l.Groups = append(l.Groups, mail.Listed{Group: e.Group, Revision: uint64(e.Revision), Live: e.Stage == Live && e.Crew != 0})
		}
	}
	return l
}

// AnswerLookups tells the workers whom no keeper has answered what the client knows, until stop is called. It confirms nothing.
func (c *Client) AnswerLookups(post mailbox.Post) (stop func()) {
	return post.Listen(mail.AllGateways, func(letter []byte) {
		messages, _ := mail.Decode(letter)
		for _, m := range messages {
			if q, ok := m.(*mail.Lookup); ok && len(q.Names) <= mail.MaxLookup {
				if l := Listing(q, c.Entry); len(l.Groups) > 0 {
					post.Send(q.Slot.Address(), mail.Encode(l))
				}
			}
		}
	})
}
