package mail

import "github.com/ferrybook/mayfly/internal/base/codec"

// A Place names an entry that a group has committed. The zero Place names none.
type Place struct {
	Term, LogIndex uint64
	// An index of the entry's, or if that ends a snapshot of the last decision there, and its logged time. They outlast a snapshot. Both are 0 if they are not known.
	Index uint64
	At    int64
	// Decided says that a decision was made at that index. A tick or a repeat makes none.
	Decided bool
	// Its command's scope and ID, if they are known. Their receipt outlasts a trim of the history.
	Scope, ID string
}

// Before reports whether p comes before another place in one log.
func (p Place) Before(other Place) bool {
	return p.Term < other.Term || p.Term == other.Term && p.LogIndex < other.LogIndex
}

func (p Place) encode(w *codec.Writer) {
	named := p != Place{}
	w.Bool(named)
	if !named {
		return
	}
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
		Term: r.Uint(), LogIndex: r.Uint(), Index: r.Uint(), At: r.Int(), Decided: r.Bool(), Scope: r.String(), ID: r.String(),
	}
}
