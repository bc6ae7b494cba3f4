package history

import (
	"unsafe"

	"github.com/ferrybook/mayfly/internal/base/codec"
)

// A block's records each start with one of these.
const (
	tagTry byte = iota + 1
	tagEntry
	tagPage
	tagSighting
	tagPoll
)

type encoder struct{ codec.Writer }

func (e *encoder) digest(d Digest) {
	if e.Bool(d != 0); d != 0 {
		e.Fixed(uint64(d))
	}
}

func (e *encoder) request(r *Request) {
	e.Byte(byte(r.Op))
	e.String(r.Sailing)
	e.Uint(uint64(r.TTL))
	e.Uint(uint64(r.Count))
	e.digest(r.Key)
	e.digest(r.Booking)
	e.digest(r.Party)
	e.String(string(r.Seats))
}

func (e *encoder) answer(a *Answer) {
	e.digest(a.Party)
	e.String(string(a.Seats))
	e.digest(a.Booking)
	e.digest(a.Map)
	e.Uint(uint64(a.Status))
	e.Byte(byte(a.Code))
	e.Byte(byte(a.State))
	e.Uint(uint64(a.Size))
	e.Uint(uint64(a.Free))
	e.Uint(a.Index)
	e.Int(a.At)
	e.Int(a.Expires)
}

func (e *encoder) try(t *Try) {
	e.Byte(tagTry)
	e.Int(int64(t.Start))
	e.Int(int64(t.End - t.Start))
	e.request(&t.Request)
	e.answer(&t.Answer)
	e.String(t.Map)
	e.Bool(t.GaveUp)
}

func (e *encoder) entry(en *Entry) {
	e.Byte(tagEntry)
	e.request(&en.Request)
	e.answer(&en.Answer)
}

func (e *encoder) page(p Page) {
	e.Byte(tagPage)
	e.Int(int64(p.Start))
	e.Uint(p.From)
	e.Uint(p.Next)
	e.Bool(p.Last)
}

func (e *encoder) poll(p Poll) {
	e.Byte(tagPoll)
	e.Int(int64(p.Start))
	e.Int(int64(p.End - p.Start))
	e.Uint(p.From)
	e.Uint(p.Next)
	e.Uint(uint64(p.Listing.Count))
	e.Uint(p.Listing.Last)
	e.digest(p.Listing.Digest)
}

func (e *encoder) sighting(s Sighting) {
	e.Byte(tagSighting)
	e.Uint(s.Term)
	e.Uint(s.Incarnation)
	e.Byte(s.Node)
}

type decoder struct{ codec.Reader }

// string shares the block's memory, which nothing changes once it is unpacked.
func (d *decoder) string() string {
	b := d.Bytes()
	return unsafe.String(unsafe.SliceData(b), len(b))
}

func (d *decoder) digest() Digest {
	if !d.Bool() {
		return 0
	}
	return Digest(d.Fixed())
}

func (d *decoder) request() Request {
	return Request{Op: Op(d.Byte()), Sailing: d.string(), TTL: uint32(d.Uint()), Count: uint16(d.Uint()),
		Key: d.digest(), Booking: d.digest(), Party: d.digest(), Seats: Seats(d.string())}
}

func (d *decoder) answer() Answer {
	return Answer{Party: d.digest(), Seats: Seats(d.string()), Booking: d.digest(), Map: d.digest(),
		Status: uint16(d.Uint()), Code: Code(d.Byte()), State: State(d.Byte()), Size: uint16(d.Uint()),
		Free: uint16(d.Uint()), Index: d.Uint(), At: d.Int(), Expires: d.Int()}
}

// decode adds a block's records to r, and keeps the block.
func (r *Route) decode(block []byte, clock int) error {
	d := decoder{codec.NewReader(block)}
	for d.Len() > 0 {
		switch d.Byte() {
		case tagTry:
			start := Time(d.Int())
			r.Tries = append(r.Tries, Try{start, start + Time(d.Int()), d.request(), d.answer(), d.string(), d.Bool(), clock})
		case tagEntry:
			r.Entries = append(r.Entries, Entry{d.request(), d.answer()})
		case tagPage:
			r.Pages = append(r.Pages, Page{Time(d.Int()), d.Uint(), d.Uint(), d.Bool(), clock})
		case tagPoll:
			start := Time(d.Int())
			r.Polls = append(r.Polls, Poll{start, start + Time(d.Int()), d.Uint(), d.Uint(), Listing{int(d.Uint()), d.Uint(), d.digest()}, clock})
		case tagSighting:
			r.Sightings = append(r.Sightings, Sighting{d.Uint(), d.Uint(), d.Byte()})
		default:
			d.Fail()
		}
	}
	return d.Err()
}
