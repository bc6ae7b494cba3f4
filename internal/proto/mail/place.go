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

func (p Place) encode(w *codec.Writer) {
	named := p != Place{}
	w.Bool(named)
	if !named {
		return
	}
	w.Int(p.Restored)
	w.Uint(p.Era)
	w.Uint(p.Term)
	w.Uint(p.LogIndex)
	w.Uint(p.Index)
	w.Int(p.At)
	w.Bool(p.Decided)
	w.String(p.Scope)
	w.String(p.ID)
}

func decodePlace(r *codec.Reader) Place {
	if !r.Bool() {
		return Place{}
	}
	return Place{
		Restored: r.Int(), Era: r.Uint(),
		Term: r.Uint(), LogIndex: r.Uint(), Index: r.Uint(), At: r.Int(), Decided: r.Bool(), Scope: r.String(), ID: r.String(),
	}
}
