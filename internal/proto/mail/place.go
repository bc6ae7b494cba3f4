package mail

import "github.com/ferrybook/mayfly/internal/base/codec"

// A Place names an entry that a group has committed. The zero Place names none.
type Place struct {
	// Entries are comparable only if these are the same, since a restore or an accepted loss may undo any.
	Restored int64
	Era      uint64

	Term, LogIndex uint64
	// An index of the entry's, or if that ends a snapshot of the last decision there, and its logged time. They outlast a snapshot. Both are 0 if they are not known.
	Index uint64
	At    int64
	// Decided says that a decision was made at that index. A tick or a repeat makes none.
	Decided bool
	// Its command's scope and ID, if they are known. Their receipt outlasts a trim of the history.
	Scope, ID string
}

// Comparable reports whether no restore or accepted loss is known to lie between two places.
func (p Place) Comparable(other Place) bool {
	return p.Restored == other.Restored && p.Era == other.Era
}

// Before reports whether p comes before another place in one log.
func (p Place) Before(other Place) bool {
	return p.Term < other.Term || p.Term == other.Term && p.LogIndex < other.LogIndex
}

// Supersedes reports whether p is the one to remember, of two places that came in that order.
func (p Place) Supersedes(earlier Place) bool {
	return p.LogIndex != 0 && (!p.Comparable(earlier) || earlier.Before(p))
}

// A message's place follows it as a kind of its own, which older programs skip.
func (p Place) encode(w *codec.Writer) {
	if p == (Place{}) {
		return
	}
	body := make(codec.Writer, 0, 64)
	body.Int(p.Restored)
	body.Uint(p.Era)
	body.Uint(p.Term)
	body.Uint(p.LogIndex)
	if p.At != 0 {
		body.Uint(p.Index)
		body.Int(p.At)
		if p.Decided {
			body.Byte(1)
			if p.ID != "" {
				body.String(p.Scope)
				body.String(p.ID)
			}
		}
	}
	w.Byte(byte(kindPlace))
	w.Bytes(body)
}

// decodePlace gives a place to the last of the messages.
func decodePlace(r *codec.Reader, messages []Message) {
	body := codec.NewReader(r.Bytes())
	p := Place{Restored: body.Int(), Era: body.Uint(), Term: body.Uint(), LogIndex: body.Uint()}
	if body.Len() > 0 {
		p.Index, p.At = body.Uint(), body.Int()
		p.Decided = body.Len() > 0 && body.Byte() == 1
		if body.Len() > 0 {
			p.Scope, p.ID = body.String(), body.String()
		}
	}
	if body.Err() != nil || len(messages) == 0 {
		r.Fail()
		return
	}
	switch m := messages[len(messages)-1].(type) {
	case *Request:
		m.Committed = p
	case *Peer:
		m.Committed = p
	case *Reply:
		m.Committed = p
	}
}
