package mail

import (
	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/mailbox"
)

// fullLetter is the size at which a letter leaves without waiting for more. No
// single message is so large that the two together pass mailbox.MaxLetter.
const fullLetter = 64 << 10

// MaxAnswer is what makes that true of a reply. The rest of the room is for its other fields, and the letter's.
const MaxAnswer = mailbox.MaxLetter - fullLetter - 16<<10

// TooLong is the answer of a Failed outcome that stands for a longer one. The mail would
// drop that, with all else in its letter, and the caller would ask the same again for ever.
const TooLong = "the answer is too long for the mail"

// An Outbox packs all that one turn sends to an address into one letter.
type Outbox struct {
	Letters, Messages uint64 // sent so far

	loop     *loop.Loop
	sender   mailbox.Sender
	drafts   []draft // in order of first use, so that runs replay
	index    map[mailbox.Address]int
	turnEnds func() // flush, bound once
	turns    uint64 // that have sent anything
}

type draft struct {
	to     mailbox.Address
	body   codec.Writer
	framed bool   // it has a frame
	from   sender // of the last
	hints  []byte // its index
}

func (d *draft) add(m Message) {
	switch m := m.(type) {
	case *Peer:
		d.addPeer(m)
		return
	case *Request:
		d.index(m.Group, ForCall)
	}
	encode(&d.body, m)
}

// NewOutbox returns an outbox that sends at the end of l's turns.
func NewOutbox(l *loop.Loop, s mailbox.Sender) *Outbox {
	o := &Outbox{loop: l, sender: s, index: map[mailbox.Address]int{}}
	o.turnEnds = o.flush
	return o
}

// Send adds m to the letter for an address. It does not keep m.
func (o *Outbox) Send(to mailbox.Address, m Message) {
	d := o.draftFor(to)
	d.add(m)
	o.added(d)
}

// A Recipient is an address that one outbox writes to often. It remembers where its letter is.
type Recipient struct {
	mailbox.Address
	draft int
	turn  uint64 // in which that was so, from 1
}

// SendPeer is Send for the commonest message. It lets m stay on the caller's stack.
func (o *Outbox) SendPeer(to *Recipient, m *Peer) {
	if to.turn != o.turns+1 {
		to.draft, to.turn = o.place(to.Address), o.turns+1
	}
	d := &o.drafts[to.draft]
	d.addPeer(m)
	o.added(d)
}

// SendReply is the same for the next commonest.
func (o *Outbox) SendReply(to mailbox.Address, m *Reply) {
	if len(m.Answer) > MaxAnswer {
		failed := *m
		failed.Outcome, m = state.Outcome{Status: state.Failed, Answer: []byte(TooLong)}, &failed
	}
	d := o.draftFor(to)
	d.body.Byte(byte(kindReply))
	m.encode(&d.body)
	o.added(d)
}

// SendCuedTime is the same for a write's other message.
func (o *Outbox) SendCuedTime(to mailbox.Address, m *CuedTime) {
	d := o.draftFor(to)
	d.body.Byte(byte(kindCuedTime))
	m.encode(&d.body)
	o.added(d)
}

func (o *Outbox) draftFor(to mailbox.Address) *draft {
	i := o.place(to)
	return &o.drafts[i]
}

// place returns where the draft for an address is.
func (o *Outbox) place(to mailbox.Address) int {
	i, ok := o.index[to]
	if !ok {
		if i = len(o.drafts); i == 0 {
			o.loop.Defer(o.turnEnds)
		}
		if i < cap(o.drafts) {
			o.drafts = o.drafts[:i+1] // with the buffer that was there
		} else {
			o.drafts = append(o.drafts, draft{})
		}
		o.index[to], o.drafts[i].to = i, to
	}
	return i
}

func (o *Outbox) added(d *draft) {
	o.Messages++
	if len(d.body) >= fullLetter {
		o.post(d)
		d.body = nil
	}
}

func (o *Outbox) flush() {
	for i := range o.drafts {
		if d := &o.drafts[i]; len(d.body) > 0 {
			o.post(d)
		}
	}
	o.drafts = o.drafts[:0]
	clear(o.index)
	o.turns++
}

func (o *Outbox) post(d *draft) {
	d.addIndex()
	letter := codec.Seal(d.body, version, nil)
	o.sender.Send(d.to, letter)
	o.Letters++
	d.body, d.framed = letter[:0], false
}
