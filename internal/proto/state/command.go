// Package state is the words in which a state machine is spoken to: commands, outcomes
// and the roots of snapshots. Package rsm runs one.
package state

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/base/codec"
)

// Limits on what a client may ask.
const (
	MaxGroup   = 64 // in a name
	MaxScope   = 128
	MaxID      = 128
	MaxBody    = 128 << 10
	MaxHistory = 512 << 10 // bytes in a Page, give or take one Decision
)

// A Command is one write. A scope is an independent part of the group's state,
// and ID is unique within it: the same ID takes effect at most once.
type Command struct {
	Scope, ID string
	Body      []byte
	// Expires, unless it is 0, is the logged time from which the command is refused. It is part of the ID.
	Expires int64
	// Due, unless it is 0, makes this the firing of the timer that is named ID, and set for that time.
	// Only a leader makes such a command.
	Due int64
	// Envelope is nil for a client's command, and for a timer's.
	Envelope *Envelope
}

// A command with a time begins with one of the first two, and that time. Any envelope comes before that. No scope is so long.
const (
	markExpires = MaxScope + 1 + iota
	markDue
	markEnvelope
)

// A Batch is the content of one log entry.
type Batch struct {
	// Stamp is the leader's time in Unix milliseconds. Logged time is the
	// highest stamp so far, so it never runs backwards. An entry with none takes no index.
	Stamp int64
	// Version is the version of the machine under which the commands run. It never
	// falls along the log.
	Version uint32
	// Digest sums up what the commands answered and wrote when the leader that
	// logged them ran them. Whoever runs them again must arrive at the same. See also Leap.
	Digest uint64
	// Weight is about how many bytes they added to the state and its history, which whoever
	// runs them again must hold and store. It decides no outcome.
	Weight int
	// Few entries have an Anchor, and only those a ClockLeap. Both count before the commands run.
	Anchor    Anchor
	ClockLeap ClockLeap
	// Inherits is set in one entry of a log, which has an anchor. It sets Timeline.Inherited, before any leap.
	Inherits bool
	// NotesStarts is set if the state notes when the commands' deadlines were first named, in case the clock leaps,
	// or puts off a timer that they set for a time which it has leapt over. Earlier releases did neither.
	NotesStarts bool
	Commands    []Command
}

// These are set in the stored version of such entries. No machine's version is so high.
const hasAnchor, notesStarts, inherits = 1 << 31, 1 << 32, 1 << 33

// A Status says what became of a call.
type Status uint8

const (
	Decided Status = iota + 1 // the machine answered, now or for an earlier try
	Reused                    // the ID was first used for another command
	Retired                   // the scope is gone for good
	Trimmed                   // the history now starts at Outcome.Index
	// OverLimit means that the machine broke the Limit in Outcome.Answer, so none of
	// its writes count. For a command this is remembered, like any other answer.
	OverLimit
	// Failed means that the leader could not carry out the call, for the reason in
	// Outcome.Answer. It decides nothing: another try of the same write may succeed.
	Failed
	// Overloaded means that the call needs data which there is no bandwidth to fetch. It
	// decides nothing, and never leaves the leader, which says that it is busy.
	Overloaded
	// Behind means that a caller which would wait at the end of the history is not known to be
	// near it. It should read the history in the ordinary way.
	Behind
	// Expired means that logged time has reached the command's Expires. It may have taken
	// effect before, and never will from now on.
	Expired
	// Waiting means that the command is to be run again after its scope's next reply. It decides nothing, and never leaves the leader.
	Waiting
	// Gone is only in a Response: no group has the message's name, ID and state machine.
	Gone
)

// An Outcome is what a client learns.
type Outcome struct {
	Status Status
	Sent   uint8  // how many messages a client's command has sent
	Index  uint64 // a command's own place in the order; for a read, the last it reflects
	At     int64  // the logged time at Index
	Answer []byte
	// Lasts, unless it is 0, is how soon time alone may change a read's answer. It is a hint.
	Lasts time.Duration
	// Quote, unless it is 0, is the index of a command whose body the answer still lacks.
	// Such an outcome never leaves the leader: see State.Complete.
	Quote uint64
	// Replies has one for each of those messages, by the time that the outcome leaves the leader.
	Replies []Response
}

// A Decision is one command in the history, with its first outcome.
type Decision struct {
	Index uint64
	At    int64
	Command
	Status Status // Decided or OverLimit
	Answer []byte // without its quotation
	Quote  uint64 // the index of the command that it quoted, or 0
}

// A Page is a stretch of the history. It is empty only at the history's end.
type Page struct {
	Decisions []Decision
	Next      uint64 // the index to ask for next
}

// Size returns about how many bytes the command takes in a batch.
func (c Command) Size() int {
	size := len(c.Scope) + len(c.ID) + len(c.Body) + 4
	if c.Expires != 0 || c.Due != 0 {
		size += 8
	}
	if c.Envelope != nil {
		size += c.Envelope.size()
	}
	return size
}

// Encode appends the command to w.
func (c Command) Encode(w *codec.Writer) {
	if c.Envelope != nil {
		w.Uint(markEnvelope)
		c.Envelope.Encode(w)
	}
	if c.Due != 0 {
		w.Uint(markDue)
		w.Int(c.Due)
	} else if c.Expires != 0 {
		w.Uint(markExpires)
		w.Int(c.Expires)
	}
	w.String(c.Scope)
	w.String(c.ID)
	w.Bytes(c.Body)
}

// DecodeCommand undoes Command.Encode.
func DecodeCommand(r *codec.Reader) Command {
	var c Command
	ahead := *r
	mark := ahead.Uint()
	if mark == markEnvelope {
		*r = ahead
		c.Envelope = DecodeEnvelope(r)
		ahead = *r
		mark = ahead.Uint()
	}
	switch mark {
	case markExpires:
		*r = ahead
		c.Expires = readTime(r)
	case markDue:
		*r = ahead
		c.Due = readTime(r)
	}
	c.Scope, c.ID, c.Body = r.String(), r.String(), r.Bytes()
	if len(c.Scope) > MaxScope || len(c.ID) > MaxID || len(c.Body) > MaxBody {
		r.Fail()
	}
	return c
}

func readTime(r *codec.Reader) int64 {
	at := r.Int()
	if at <= 0 {
		r.Fail()
	}
	return at
}

// Encode returns the batch as the data of a log entry.
func (b Batch) Encode() []byte { return b.AppendTo(nil) }

// AppendTo appends that data to room.
func (b Batch) AppendTo(room []byte) []byte {
	size := 28
	for _, c := range b.Commands {
		size += c.Size()
	}
	w := codec.Writer(slices.Grow(room, size))
	w.Int(b.Stamp)
	if b.Anchor.Boot != 0 {
		b.Version |= hasAnchor
	}
	head := uint64(b.Version)
	if b.NotesStarts {
		head |= notesStarts
	}
	if b.Inherits {
		head |= inherits
	}
	w.Uint(head)
	w.Fixed(b.Digest)
	w.Uint(uint64(b.Weight))
	if b.Anchor.Boot != 0 {
		b.Anchor.encode(&w)
		b.ClockLeap.encode(&w)
	}
	for _, c := range b.Commands {
		c.Encode(&w)
	}
	return w
}

// DecodeBatch undoes Batch.Encode. The empty entry with which Raft opens a term
// is the zero Batch.
func DecodeBatch(data []byte) (Batch, error) {
	if len(data) == 0 {
		return Batch{}, nil
	}
	r := codec.NewReader(data)
	b := decodeHeader(&r)
	for r.Len() > 0 {
		b.Commands = append(b.Commands, DecodeCommand(&r))
	}
	return b, r.Err()
}

func decodeHeader(r *codec.Reader) Batch {
	stamp, head := r.Int(), r.Uint()
	b := Batch{Stamp: stamp, Version: uint32(head), NotesStarts: head&notesStarts != 0, Inherits: head&inherits != 0, Digest: r.Fixed(), Weight: int(uint32(r.Uint()))}
	if b.Version&hasAnchor != 0 {
		b.Version, b.Anchor, b.ClockLeap = b.Version&^hasAnchor, decodeAnchor(r), decodeClockLeap(r)
	}
	return b
}

// PeekBatch is DecodeBatch without the commands, for data that is known to be a batch.
func PeekBatch(data []byte) Batch {
	r := codec.NewReader(data)
	return decodeHeader(&r)
}

// Encode returns the page as an Outcome's Answer.
func (p Page) Encode() []byte {
	var w codec.Writer
	w.Uint(p.Next)
	for _, d := range p.Decisions {
		d.Encode(&w)
	}
	return w
}

// Encode appends the decision to w.
func (d Decision) Encode(w *codec.Writer) {
	w.Uint(d.Index)
	w.Int(d.At)
	d.Command.Encode(w)
	w.Byte(byte(d.Status))
	w.Bytes(d.Answer)
	w.Uint(d.Quote)
}

// IsEmptyPage reports whether an encoded page lists no decision.
func IsEmptyPage(data []byte) bool {
	r := codec.NewReader(data)
	r.Uint()
	return r.Len() == 0
}

// NextOfPage returns the Next of an encoded page.
func NextOfPage(data []byte) uint64 {
	r := codec.NewReader(data)
	return r.Uint()
}

// DecodePage undoes Page.Encode.
func DecodePage(data []byte) (Page, error) {
	var p Page
	err := p.read(codec.NewReader(data))
	return p, err
}

// View is DecodePage into p's own list. Its names then point into data too.
func (p *Page) View(data []byte) error { return p.read(codec.NewViewer(data)) }

func (p *Page) read(r codec.Reader) error {
	p.Next, p.Decisions = r.Uint(), p.Decisions[:0]
	for r.Len() > 0 {
		p.Decisions = append(p.Decisions, Decision{r.Uint(), r.Int(), DecodeCommand(&r), Status(r.Byte()), r.Bytes(), r.Uint()})
	}
	return r.Err()
}
