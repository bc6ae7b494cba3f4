package worker

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/mailbox"
)

// A postRoom is a messenger, and all that it has mailed.
type postRoom struct {
	*messenger
	lookups []*mail.Lookup
	sentTo  []group.ID
}

func newPostRoom() *postRoom {
	p, l := new(postRoom), loop.New(1)
	w := &Worker{loop: l, out: mail.NewOutbox(l, p), cfg: Config{Mail: p, Listen: func(mailbox.Address, func([]byte)) {}}}
	w.messenger.Worker, p.messenger = w, &w.messenger
	return p
}

func (p *postRoom) Send(_ mailbox.Address, letter []byte) {
	messages, _ := mail.Decode(letter)
	for _, m := range messages {
		if q, ok := m.(*mail.Lookup); ok {
			p.lookups = append(p.lookups, q)
		} else if r, ok := m.(*mail.Request); ok && r.Verb == mail.Write {
			p.sentTo = append(p.sentTo, r.Group)
		}
	}
}

func (p *postRoom) after(d time.Duration, events ...func()) {
	p.loop.Turn(p.loop.Now()+d, 0, events...)
}

func (p *postRoom) deliver(id uint64) *state.Response {
	got := new(state.Response)
	p.after(0, func() {
		p.messenger.Deliver(p.loop, "bank", state.Address{Group: "b", ID: id, Scope: "s"}, state.Command{Scope: "s", ID: "m"}, func(r state.Response) { *got = r })
	})
	return got
}

func (p *postRoom) answer(q *mail.Lookup, confirmed bool, groups ...mail.Listed) {
	p.after(0, func() { p.listed(&mail.Listing{Number: q.Number, Groups: groups, Confirmed: confirmed}) })
}

func liveGroup(id group.ID, machine string) mail.Listed {
	return mail.Listed{Group: group.Group{ID: id, Name: "b", Shards: []int{0}, Crew: 1, Machine: machine}, Revision: uint64(id), Live: true}
}

func TestOnlyTheCatalogsLaterWordSaysThatAGroupIsGone(t *testing.T) {
	p := newPostRoom()
	first := p.deliver(0)
	second := p.deliver(0)
	if p.answer(p.lookups[0], false); first.Status != 0 {
		t.Fatal("a keeper's own list is taken for the catalog's word")
	}
	pending := liveGroup(7, "bank")
	pending.Live = false
	if p.answer(p.lookups[0], true, pending); first.Status != 0 || len(p.sentTo) > 0 {
		t.Fatal("a message does not wait for a group that is being made")
	}
	if p.answer(p.lookups[0], true); first.Status != state.Gone || second.Status != 0 {
		t.Fatalf("a word from before the second message gives %v and %v", first.Status, second.Status)
	}
	if p.answer(p.lookups[1], false, liveGroup(7, "bank")); len(p.sentTo) != 1 {
		t.Errorf("the second message goes to %v", p.sentTo)
	}
}

func TestAMessageGoesToNoStranger(t *testing.T) {
	for _, stranger := range []mail.Listed{liveGroup(8, "bank"), liveGroup(7, "locks")} {
		p := newPostRoom()
		got := p.deliver(7)
		if p.answer(p.lookups[0], true, stranger); len(p.sentTo) > 0 || got.Status != state.Gone {
			t.Errorf("a message goes to %v, of the machine %s, and has the status %v", p.sentTo, stranger.Machine, got.Status)
		}
	}
}

func TestAMessageFollowsItsRouteToASuccessor(t *testing.T) {
	p := newPostRoom()
	p.deliver(7)
	p.answer(p.lookups[0], false, liveGroup(7, "bank"))
	for range 10 {
		p.after(100 * time.Millisecond)
	}
	last, successor := p.lookups[len(p.lookups)-1], liveGroup(9, "bank")
	successor.First, p.sentTo = 7, nil
	p.answer(last, false, successor)
	p.answer(last, false, liveGroup(7, "bank")) // from a keeper that is behind
	if !last.Confirm || len(p.lookups) > 4 || len(p.sentTo) != 1 || p.sentTo[0] != 9 {
		t.Errorf("after %d lookups the message goes to %v", len(p.lookups), p.sentTo)
	}
}
