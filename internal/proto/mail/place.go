package mail

import (
	"strings"
	"unsafe"

	"github.com/ferrybook/mayfly/internal/base/codec"
)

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

func (p *Place) encode(w *codec.Writer) {
	named := p.LogIndex != 0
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

// Clone returns a place that keeps no letter alive.
func (p Place) Clone() Place {
	var names strings.Builder
	names.Grow(len(p.Scope) + len(p.ID))
	names.WriteString(p.Scope)
	names.WriteString(p.ID)
	p.Scope, p.ID = names.String()[:len(p.Scope)], names.String()[len(p.Scope):]
	return p
}

// A KeptPlace holds one place after another, with no allocation as a rule. It must not be copied.
type KeptPlace struct {
	nameless Place
	names    []byte
	scope    int // bytes of those
	room     [64]byte
}

// Advance takes a place, if it is later.
func (k *KeptPlace) Advance(p Place) {
	if !k.nameless.Before(p) {
		return
	}
	if k.names == nil {
		k.names = k.room[:0]
	}
	k.names, k.scope = append(append(k.names[:0], p.Scope...), p.ID...), len(p.Scope)
	p.Scope, p.ID = "", ""
	k.nameless = p
}

// View returns the place, whose names hold only until the next Advance.
func (k *KeptPlace) View() Place {
	p, names := k.nameless, unsafe.String(unsafe.SliceData(k.names), len(k.names))
	p.Scope, p.ID = names[:k.scope], names[k.scope:]
	return p
}

// Take returns the place, and leaves none.
func (k *KeptPlace) Take() Place {
	p := k.nameless
	p.Scope, p.ID = string(k.names[:k.scope]), string(k.names[k.scope:])
	*k = KeptPlace{}
	return p
}

// viewPlace returns a place that points into r's bytes.
func viewPlace(r *codec.Reader) (p Place) {
	p.view(r)
	return p
}

func (p *Place) view(r *codec.Reader) {
	if !r.Bool() {
		*p = Place{}
		return
	}
	p.Term, p.LogIndex, p.Index, p.At, p.Decided = r.Uint(), r.Uint(), r.Uint(), r.Int(), r.Bool()
	p.Scope, p.ID = r.View(), r.View()
}
