package state

import (
	"iter"
	"sync"

	"github.com/ferrybook/mayfly/internal/base/codec"
)

// Feeding and Item are the root package's, as [Machine] is.
type (
	Feeding = interface {
		Items(tx Tx, from string) iter.Seq[Item]
		Changes(tx Tx, command, answer []byte, from string) iter.Seq[Item]
	}

	Item = struct {
		Key     string
		Value   []byte
		Quote   uint64
		Due     int64
		Lapsed  bool
		Retired bool
		Skipped bool
	}
)

// A Name is an item's place among all of its group's.
type Name struct{ Scope, Key string }

// Before reports whether n is listed before another.
func (n Name) Before(o Name) bool { return n.Scope < o.Scope || n.Scope == o.Scope && n.Key < o.Key }

// Encode appends the name to w.
func (n Name) Encode(w *codec.Writer) {
	w.String(n.Scope)
	w.String(n.Key)
}

// DecodeName undoes Name.Encode.
func DecodeName(r *codec.Reader) Name { return Name{r.String(), r.String()} }

// A ChangeKind says what a Change tells of.
type ChangeKind uint8

const (
	ItemSet      ChangeKind = iota + 1
	ItemLapsed              // it is as time has left it
	ItemGone                // it has no Value
	ScopeRetired            // it has no Key
	ManyItems               // it stands for all that its command has changed: see ViewCommand
)

// A Change is an item on its way to a feed. Its Value has its quotation.
type Change struct {
	Index uint64
	At    int64
	Name
	Kind  ChangeKind
	Due   int64
	Value []byte
}

// Encode appends the change to a Page, as a Decision, so that a group client can carry it as it does the history.
// A page of changes may have several at one index, and may be empty short of the history's end.
func (c *Change) Encode(w, scratch *codec.Writer) {
	*scratch = (*scratch)[:0]
	scratch.Byte(byte(c.Kind))
	scratch.String(c.Key)
	scratch.Int(c.Due)
	*scratch = append(*scratch, c.Value...)
	Decision{Index: c.Index, At: c.At, Command: Command{Scope: c.Scope}, Status: Decided, Answer: *scratch}.Encode(w)
}

// Changes is a decoded Page of those.
type Changes struct {
	List []Change
	Next uint64
}

var sparePages = sync.Pool{New: func() any { return new(Page) }}

// DecodeChanges returns a page's changes, whose values share its bytes. Their names and values point into data.
func DecodeChanges(data []byte) (Changes, error) {
	p := sparePages.Get().(*Page)
	defer sparePages.Put(p)
	err := p.View(data)
	defer clear(p.Decisions) // or they would keep its bytes alive
	cs := Changes{List: make([]Change, len(p.Decisions)), Next: p.Next}
	for i := 0; i < len(p.Decisions) && err == nil; i++ {
		d := &p.Decisions[i]
		r := codec.NewReader(d.Answer)
		c := Change{Index: d.Index, At: d.At, Kind: ChangeKind(r.Byte()), Name: Name{d.Scope, r.View()}, Due: r.Int()}
		if c.Value = d.Answer[len(d.Answer)-r.Len():]; c.Kind < ItemSet || c.Kind > ManyItems {
			r.Fail()
		}
		cs.List[i], err = c, r.Err()
	}
	return cs, err
}

// A ViewKind says which items a View asks for.
type ViewKind uint8

const (
	ViewAll          ViewKind = iota + 1 // those of the listed scopes, from From on
	ViewDue                              // the same, without values, if their keys are from Least on and they are due after Since
	ViewLapsedInside                     // those of ViewDue that have lapsed, with their values, in the scope of From alone, which may be retired
	ViewNames                            // those with the Names, which are in order, as far as there are any
	ViewCommand                          // those that the command at Index has changed, from the key of From on
)

// A View is what a feed asks of a group's state. It is the body of a request for changes.
type View struct {
	Kind  ViewKind
	From  Name
	Least string
	Since int64
	Index uint64
	Names []Name
}

// Encode returns the view's bytes.
func (v View) Encode() []byte {
	w := codec.Writer{byte(v.Kind)}
	v.From.Encode(&w)
	w.String(v.Least)
	w.Int(v.Since)
	w.Uint(v.Index)
	for _, n := range v.Names {
		n.Encode(&w)
	}
	return w
}

// DecodeView undoes View.Encode.
func DecodeView(data []byte) (View, error) {
	r := codec.NewReader(data)
	v := View{Kind: ViewKind(r.Byte()), From: DecodeName(&r), Least: r.String(), Since: r.Int(), Index: r.Uint()}
	for r.Len() > 0 {
		v.Names = append(v.Names, DecodeName(&r))
	}
	if v.Kind < ViewAll || v.Kind > ViewCommand {
		r.Fail()
	}
	return v, r.Err()
}

// MaxSight bounds the two pages of a Sight together, give or take a few names. One page is full at MaxHistory, and may end with the largest item.
const MaxSight = MaxHistory + MaxAnswer + MaxBody

// A Sight answers a View, at the index of its Outcome.
type Sight struct {
	Changes []byte // a page from the request's index on, if it gave one. It may end short of the outcome's
	Items   []byte // another, with no Next
	More    bool   // the view goes on,
	Next    Name   // from here
}

// Encode returns the sight as an Outcome's Answer.
func (s Sight) Encode() []byte {
	w := make(codec.Writer, 0, len(s.Changes)+len(s.Items)+64)
	w.Bytes(s.Changes)
	w.Bytes(s.Items)
	w.Bool(s.More)
	s.Next.Encode(&w)
	return w
}

// DecodeSight undoes Sight.Encode.
func DecodeSight(data []byte) (Sight, error) {
	r := codec.NewReader(data)
	s := Sight{Changes: r.Bytes(), Items: r.Bytes(), More: r.Bool(), Next: DecodeName(&r)}
	return s, r.Err()
}
