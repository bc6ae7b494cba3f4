package gateway

import (
	"encoding/base64"
	"errors"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A position says what a feed's consumer has of one route. Consumers store it, so its form is one of docs/reference/formats.md.
type position struct {
	lineage string
	next    uint64 // it has the changes before this index. With 0 it has nothing, and is reset
	end     mail.End
	amid    amid

	// While it is being given the route's items, it has only those before the cursor, and only their changes.
	listing bool
	cursor  state.Name

	// It has the lapses that were due up to a logged time, but for those of the late items, which a leap of the clock has put off.
	lapsed int64
	late   []lateItem
	// No item whose lapse it is owed is due before earliest, or has a key before least. If earliest is 0 there is none.
	earliest int64
	least    string
}

// amid says how much a consumer has of the command at its position's index. As a rule that is nothing.
type amid struct {
	retiring bool   // it has all the items, and is being told of the lapses before the scope's retirement
	key      string // it has those before this one
}

type lateItem struct {
	state.Name
	due int64
}

const (
	positionVersion, amidVersion = 1, 2 // the second begins with an amid
	// maxLate bounds a position's size. One that would list more stands for a reset.
	maxLate = 256
	// maxLeast is how much of the least key it has. A shorter one only has more keys looked at.
	maxLeast = 32
)

var positionSeal = []byte("feed position")

func (p *position) appendText(text []byte) []byte {
	w := make(codec.Writer, 0, 96)
	if len(p.late) > maxLate {
		p = &position{lineage: p.lineage}
	}
	version := byte(positionVersion)
	if p.amid != (amid{}) {
		version = amidVersion
		w.Bool(p.amid.retiring)
		w.String(p.amid.key)
	}
	w.String(p.lineage)
	w.Uint(p.next)
	w.Uint(p.end.Term)
	w.Uint(p.end.LogIndex)
	if w.Bool(p.listing); p.listing {
		p.cursor.Encode(&w)
	}
	w.Int(p.lapsed)
	w.Int(p.earliest)
	w.String(p.least)
	for _, l := range p.late {
		l.Name.Encode(&w)
		w.Int(l.due)
	}
	return base64.RawURLEncoding.AppendEncode(text, codec.Seal(w, version, positionSeal))
}

func parsePosition(text string) (p position, ok bool) {
	sealed, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil {
		return p, false
	}
	data, err := codec.Open(sealed, positionVersion, positionSeal)
	isAmid := errors.Is(err, codec.ErrVersion)
	if isAmid {
		data, err = codec.Open(sealed, amidVersion, positionSeal)
	}
	r := codec.NewReader(data)
	if isAmid {
		p.amid = amid{r.Bool(), r.String()}
	}
	p.lineage, p.next, p.end, p.listing = r.String(), r.Uint(), mail.End{Term: r.Uint(), LogIndex: r.Uint()}, r.Bool()
	if p.listing {
		p.cursor = state.DecodeName(&r)
	}
	for p.lapsed, p.earliest, p.least = r.Int(), r.Int(), r.String(); r.Len() > 0; {
		p.late = append(p.late, lateItem{state.DecodeName(&r), r.Int()})
	}
	fits := func(n state.Name) bool { return len(n.Scope) <= state.MaxScope && len(n.Key) <= state.MaxKey }
	ok = err == nil && r.Err() == nil && fits(p.cursor) && max(len(p.least), len(p.amid.key)) <= state.MaxKey && len(p.late) <= maxLate
	for _, l := range p.late {
		ok = ok && fits(l.Name)
	}
	return p, ok
}

// fit sees to it that the late items take at most about so many characters. If they take more, it stands for a reset.
func (p *position) fit(room int) {
	p.least = p.least[:min(len(p.least), maxLeast)]
	for _, l := range p.late {
		if room -= base64.RawURLEncoding.EncodedLen(len(l.Scope) + len(l.Key) + 10); room < 0 {
			*p = position{lineage: p.lineage}
			return
		}
	}
}

// reach moves the position on to an index, unless it is there or beyond.
func (p *position) reach(index uint64) {
	if index > p.next {
		p.next, p.amid = index, amid{}
	}
}

// has reports whether the consumer has been given an item, or would have been if there were one.
//
//guard:feed-tells-no-change-of-item-that-it-has-yet-to-list !p.listing || n.Before(p.cursor) => true
func (p *position) has(n state.Name) bool { return !p.listing || n.Before(p.cursor) }
