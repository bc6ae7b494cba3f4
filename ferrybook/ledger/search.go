package ledger

import (
	"cmp"
	"errors"
	"slices"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/internal/base/codec"
)

// Undated stands for the departure of a sailing that has none. It is after every other.
const Undated = MaxNumber + 1

// usualOffer is about the bytes of an offer with one pool.
const usualOffer = 64

// A Departure is a sailing's place in the order of a search.
type Departure struct {
	At      int64 // or Undated
	Sailing string
}

// Compare orders departures by time, and then by name.
func (d Departure) Compare(e Departure) int {
	return cmp.Or(cmp.Compare(d.At, e.At), cmp.Compare(d.Sailing, e.Sailing))
}

// Wanted is what a Search looks for: the sailings that are selling, and have so much free.
type Wanted struct {
	From   Departure
	Before int64
	Seats  int64
	Take   Amounts
	Limit  int
	Names  string // it looks only at the directory from this name on
}

// Found is the answer to a Search.
type Found struct {
	Offers []Offer             // in order
	Next   Optional[Departure] // the From that continues the search, if it has not looked at all
	Rest   string              // the Names of another search with the same From, if the directory is too long for one
}

// An Offer is a sailing that a search has found.
type Offer struct {
	Departure
	Seats, FreeSeats int
	Pools, Free      Amounts
}

// search reads the directory, and then only those sailings that depart in time. The directory gets half of scanBytes at most.
// The last sailing may go beyond them by MaxLeases rows, which is about 16 MiB.
func search(tx mayfly.Tx, w *Wanted) (*Found, Code) {
	departures := make([]Departure, 0, 32)
	var found Found
	var read, size, missing int
	for sailing, value := range tx.Listed(w.Names) {
		if read >= scanBytes/2 {
			found.Rest = sailing
			break
		}
		read += rowBytes("", sailing, value)
		l, ok := decodeLabel(sailing, value)
		if !ok {
			return nil, Damaged
		}
		d := Departure{Undated, sailing}
		if l.departsAt.Given {
			d.At = l.departsAt.Value
		}
		if !l.stopped && !l.isCancelled && d.Compare(w.From) >= 0 && d.At < w.Before {
			departures = append(departures, d)
		}
	}
	slices.SortFunc(departures, Departure.Compare)

	found.Offers = slices.Grow(found.Offers, min(len(departures), w.Limit))
	for i, d := range departures {
		if len(found.Offers)+missing == w.Limit || i == pageRows || read >= scanBytes || size >= pageBytes {
			found.Next = Optional[Departure]{d, true}
			break
		}
		tx.Visit(d.Sailing, func() {
			s, code := loadPresent(tx)
			if code != OK {
				missing++ // it goes on, to have them all fetched together
				return
			}
			if read += s.size() + len(s.leases); s.header != nil {
				read += s.swept.bytes
			}
			if o := s.offer(d); w.suits(&o) {
				found.Offers = append(found.Offers, o)
				size += 20 + len(d.Sailing) + 2*o.Pools.mostBytes()
			}
		})
	}
	if missing > 0 {
		return nil, Damaged
	}
	return &found, OK
}

func (s *sailing) offer(d Departure) Offer {
	o := Offer{Departure: d, Seats: s.capacity, FreeSeats: s.Free()}
	o.Pools, o.Free = s.amounts()
	return o
}

func (w *Wanted) suits(o *Offer) bool {
	return int64(o.FreeSeats) >= w.Seats && !slices.ContainsFunc(w.Take, func(a Amount) bool { return o.Free.Of(a.Pool) < a.N })
}

func (w *Wanted) validate() error {
	if w == nil {
		return errors.New("a search must say what it wants")
	}
	return errors.Join(w.Take.validate("take", 1, MaxNumber), within("limit", w.Limit, 1, MaxListed))
}

func (w *Wanted) write(out *codec.Writer) {
	w.From.write(out)
	out.Int(w.Before)
	out.Int(w.Seats)
	w.Take.write(out)
	if out.Uint(uint64(w.Limit)); w.Names != "" {
		out.String(w.Names)
	}
}

func readWanted(r *codec.Reader) *Wanted {
	w := &Wanted{From: readDeparture(r), Before: r.Int(), Seats: r.Int(), Take: readAmounts(r), Limit: int(r.Uint())}
	if r.Len() > 0 {
		w.Names = r.String()
	}
	return w
}

func (d Departure) write(w *codec.Writer) {
	w.Int(d.At)
	w.String(d.Sailing)
}

func readDeparture(r *codec.Reader) Departure { return Departure{r.Int(), r.String()} }

// These are in the first byte of a Found.
const (
	foundNext = 1 << iota
	foundRest
)

func (f *Found) write(w *codec.Writer) {
	if w.Byte(flag(f.Next.Given, foundNext) | flag(f.Rest != "", foundRest)); f.Next.Given {
		f.Next.Value.write(w)
	}
	if f.Rest != "" {
		w.String(f.Rest)
	}
	*w = slices.Grow(*w, usualOffer*len(f.Offers))
	for _, o := range f.Offers {
		o.Departure.write(w)
		w.Uint(uint64(o.Seats))
		w.Uint(uint64(o.FreeSeats))
		o.Pools.write(w)
		o.Free.write(w)
	}
}

func readFound(r *codec.Reader) *Found {
	var f Found
	flags := r.Byte()
	if flags&foundNext != 0 {
		f.Next = Optional[Departure]{readDeparture(r), true}
	}
	if flags&foundRest != 0 {
		f.Rest = r.String()
	}
	f.Offers = slices.Grow(f.Offers, min(r.Len()/usualOffer*3/2, MaxListed))
	for r.Len() > 0 {
		o := Offer{Departure: readDeparture(r), Seats: int(r.Uint()), FreeSeats: int(r.Uint()), Pools: readAmounts(r)}
		o.Free = readFree(r, o.Pools)
		f.Offers = append(f.Offers, o)
	}
	return &f
}
