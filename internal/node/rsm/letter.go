package rsm

import (
	"cmp"
	"encoding/binary"
	"strconv"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// The outbox is one family for the whole group, in the order of the log. Each row is a letter: work that the
// leader owes. It goes with one command, its settlement, so a machine is told of it once, whoever logs what.
//
// Most letters are messages. The others need no reply. A sweep goes through the scopes that have
// corresponded with a group which was set back, and leaves a recheck for each. See journal/decisions/messages.md.

var outboxRows = lsm.AppendFamily(nil, outboxFamily, "")

// A LetterID is the index of the command that wrote a letter, and its place among that command's.
type LetterID struct {
	Index   uint64
	Ordinal uint8
}

const letterIDSize = 9

func (id LetterID) appendTo(b []byte) []byte {
	return append(binary.BigEndian.AppendUint64(b, id.Index), id.Ordinal)
}

func (id LetterID) key() []byte { return id.appendTo(append(make([]byte, 0, 16), outboxRows...)) }

// letterIDAt returns the ID with which b ends.
func letterIDAt(b []byte) LetterID {
	r := codec.NewReader(b[max(len(b)-letterIDSize, 0):])
	return LetterID{r.Fixed(), r.Byte()}
}

type letterKind uint8

const (
	messageLetter letterKind = iota + 1
	recheckLetter
	sweepLetter
)

// A Letter is a row of the outbox, without its command.
type Letter struct {
	ID    LetterID
	Scope string // empty for a sweep
	Name  string // a message's, or else the group that was set back
	To    state.Address
	At    int64 // when it was written
	// Awaited says that a client's command has sent it. Its reply is kept for as long as that command's receipt.
	Awaited bool
	kind    letterKind
}

// IsMessage reports whether the letter must have a reply before it is settled.
func (l *Letter) IsMessage() bool { return l.kind == messageLetter }

// Settlement returns the command that takes the letter away. Only a message needs a response.
func (l *Letter) Settlement(p state.Response) state.Command {
	var body codec.Writer
	if l.IsMessage() {
		p.Encode(&body)
	}
	return state.Command{Scope: l.Scope, ID: string(l.ID.appendTo(nil)), Body: body, Envelope: settlement}
}

var settlement, newEra = &state.Envelope{Kind: state.Settlement}, &state.Envelope{Kind: state.NewEra}

// A letter is a whole row.
type letter struct {
	Letter
	expires   int64
	keptUntil int64  // its reply, if it is Awaited. 0 is for good
	command   []byte // for a sweep, the scope from which it goes on
}

func (l *letter) encode() []byte {
	w := make(codec.Writer, 0, 48+len(l.Scope)+len(l.Name)+len(l.To.Group)+len(l.To.Scope)+len(l.command))
	w.Byte(byte(l.kind))
	w.String(l.Scope)
	w.String(l.Name)
	state.EncodeAddress(&w, l.To)
	w.Int(l.At)
	w.Int(l.expires)
	w.Bool(l.Awaited)
	w.Int(l.keptUntil)
	return append(w, l.command...)
}

// decodeLetter returns a letter of no kind for no row. Its command shares the row's bytes.
func decodeLetter(key, row []byte) letter {
	r := codec.NewReader(row)
	l := letter{Letter: Letter{ID: letterIDAt(key), kind: letterKind(r.Byte()), Scope: r.String(), Name: r.String(), To: state.DecodeAddress(&r), At: r.Int()}}
	l.expires, l.Awaited, l.keptUntil = r.Int(), r.Bool(), r.Int()
	l.command = rest(row, &r)
	return l
}

// Outbox sums up the group's messages.
func (s *State) Outbox() lsm.Outbox { return s.applied.Outbox }

// Posted returns the letters of the command that a draft has just added.
func (s *State) Posted() []Letter { return s.tx.posted }

// SettledBefore is told that the outbox has no row from before an index. That decides no outcome.
func (s *State) SettledBefore(index uint64) {
	s.applied.Outbox.First = max(s.applied.Outbox.First, index)
}

// Letters returns the first few letters from an ID on, and where the next begin, unless those are the last.
// Unless ok, the caller tries again after a Wake or a while. So it does for the methods below.
func (s *State) Letters(from LetterID) (page []Letter, next LetterID, ok bool) {
	const pageBytes = 1 << 20
	if first := s.applied.Outbox.First; from.Index < first {
		from = LetterID{Index: first}
	}
	o, ok := s.read(func() string { return "outbox" }, func(txn *lsm.Txn) state.Outcome {
		page, next = nil, LetterID{}
		rows, size := 0, 0
		for key, value := range txn.Rows(from.key()) {
			if rows++; rows > seekRows || size >= pageBytes {
				next = letterIDAt(key)
				break
			}
			if size += len(value); value != nil {
				page = append(page, decodeLetter(key, value).Letter)
			}
		}
		return state.Outcome{Status: state.Decided}
	})
	return page, next, ok && o.Status == state.Decided
}

// Message returns the write that carries a letter, in the present era, from the group with a name and a RouteID.
func (s *State) Message(id LetterID, group string, route uint64) (c state.Command, ok bool) {
	var l letter
	o, ok := s.read(func() string { return "letter " + string(id.appendTo(nil)) }, func(txn *lsm.Txn) state.Outcome {
		key := id.key()
		l = decodeLetter(key, txn.Get(key))
		return state.Outcome{Status: state.Decided}
	})
	if !ok || o.Status != state.Decided || !l.IsMessage() {
		return c, false
	}
	// No ID from HTTP has a space. The time tells it from a letter that an unseen rollback has taken back.
	name := append(make([]byte, 0, 48), "m "...)
	for _, n := range [...]uint64{route, id.Index, uint64(l.At)} {
		name = append(strconv.AppendUint(name, n, 36), '-')
	}
	//guard:each-message-has-id-of-its-own id.Ordinal => 0
	name = strconv.AppendUint(name, uint64(id.Ordinal), 10)
	from := state.Address{Group: group, ID: route, Scope: l.Scope}
	return state.Command{
		Scope: l.To.Scope, ID: string(name), Body: append([]byte(nil), l.command...), Expires: l.expires,
		Envelope: &state.Envelope{Kind: state.Message, From: from, Era: s.applied.Outbox.Era, Version: s.applied.Version},
	}, true
}

// KeptReply returns the reply to a settled message of a client's command. If that is no longer kept, lost says why.
func (s *State) KeptReply(sender state.Command, id LetterID) (p state.Response, lost state.Status, ok bool) {
	o, ok := s.read(func() string { return "reply " + string(id.appendTo(nil)) }, func(txn *lsm.Txn) state.Outcome {
		if s.tx.begin(txn, sender.Scope, s.applied, false); s.tx.retired() {
			return state.Outcome{Status: state.Retired}
		}
		_, row, _ := cutScope(txn.Get(s.tx.replyKey(id, sender.Expires)))
		if row == nil {
			return state.Outcome{Status: state.Expired}
		}
		r := codec.NewReader(append([]byte(nil), row...))
		p = state.DecodeResponse(&r)
		return state.Outcome{Status: state.Decided}
	})
	if o.Status == state.Retired || o.Status == state.Expired {
		lost = o.Status
	}
	return p, lost, ok && cmp.Or(lost, state.Decided) == o.Status
}

// backlogged reports whether the command that was last decided sends to a group that is behind with its replies.
func (s *State) backlogged() bool {
	for i := 0; i < len(s.tx.posted) && s.cfg.Backlogged != nil; i++ {
		if s.cfg.Backlogged(s.tx.posted[i].To.Group) {
			return true
		}
	}
	return false
}
