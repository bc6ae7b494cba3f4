package history

import (
	"errors"
	"slices"

	"github.com/valyala/fastjson"
)

// A Parser reads the API's JSON without allocating for every field. The bytes
// that it returns are good until its next call.
type Parser struct{ json fastjson.Parser }

// Verbatim is the part of an answer that an Answer holds only the digest of.
type Verbatim struct{ Booking, Map []byte }

// Answer reads one answer. A body that is not JSON leaves only the status,
// which the checker will object to if the answer claims to be decided.
func (p *Parser) Answer(status int, body []byte) (Answer, Verbatim) {
	a, verbatim := Answer{}, Verbatim{}
	if v, err := p.json.ParseBytes(body); err == nil {
		a = answer(v)
		verbatim = Verbatim{v.GetStringBytes("booking"), v.GetStringBytes("map")}
	}
	a.Status = uint16(status)
	return a, verbatim
}

// Log reads one page of the log.
func (p *Parser) Log(body []byte) (entries []Entry, next uint64, err error) {
	v, err := p.json.ParseBytes(body)
	if err != nil {
		return nil, 0, err
	}
	if !v.Exists("next") {
		return nil, 0, errors.New("a page of the log has no next")
	}
	list := v.GetArray("entries")
	entries = make([]Entry, len(list))
	for i, e := range list {
		entries[i] = entry(e)
	}
	return entries, v.GetUint64("next"), nil
}

// Entry reads the data of one event of a log.
func (p *Parser) Entry(data []byte) (Entry, error) {
	v, err := p.json.ParseBytes(data)
	if err != nil {
		return Entry{}, err
	}
	return entry(v), nil
}

// A Booked is a booking that a page of the log shows being made.
type Booked struct{ Sailing, Booking, Details []byte }

// Bookings lists those that one page of the log made.
func (p *Parser) Bookings(body []byte) (made []Booked, err error) {
	v, err := p.json.ParseBytes(body)
	for _, e := range v.GetArray("entries") {
		if string(e.GetStringBytes("op")) == Hold.String() && e.GetUint("status") == 201 {
			made = append(made, Booked{e.GetStringBytes("sailing"), e.GetStringBytes("booking"), e.GetStringBytes("body", "details")})
		}
	}
	return made, err
}

func answer(v *fastjson.Value) Answer {
	a := Answer{
		Index:   v.GetUint64("index"),
		At:      v.GetInt64("at"),
		Expires: v.GetInt64("expires_at"),
		Booking: DigestOf(v.GetStringBytes("booking")),
		Party:   party(v),
		Map:     DigestOf(v.GetStringBytes("map")),
		Seats:   seats(v),
		Size:    uint16(v.GetUint("seats")),
		Free:    uint16(v.GetUint("free")),
		Code:    lookUp(codes, v.GetStringBytes("code"), OtherCode),
		State:   lookUp(states, v.GetStringBytes("state"), NoState),
	}
	return a
}

const defaultTTL = 600_000

func entry(v *fastjson.Value) Entry {
	a := answer(v)
	a.Status = uint16(v.GetUint("status"))
	r := Request{
		Op:      lookUp(ops[:ReadSailing], v.GetStringBytes("op"), UnknownOp),
		Sailing: string(v.GetStringBytes("sailing")),
		Key:     DigestOf(v.GetStringBytes("key")),
	}
	switch body := v.Get("body"); r.Op {
	case Open:
		r.Count = uint16(body.GetUint("seats"))
	case Hold:
		r.Seats, r.Count, r.Party = seats(body), uint16(body.GetUint("count")), party(body)
		if r.TTL = uint32(body.GetUint("ttl_ms")); r.TTL == 0 {
			r.TTL = defaultTTL
		}
	default:
		r.Booking = a.Booking
	}
	return Entry{r, a}
}

func party(v *fastjson.Value) Digest {
	return PartyOf(v.GetStringBytes("customer"), v.GetStringBytes("details"))
}

func seats(v *fastjson.Value) Seats {
	numbers := make([]int, 0, 8)
	for _, n := range v.GetArray("seats") {
		numbers = append(numbers, n.GetInt())
	}
	return SeatsOf(numbers...)
}

func lookUp[T ~uint8](words []string, b []byte, otherwise T) T {
	if i := slices.IndexFunc(words, func(w string) bool { return w == string(b) }); i >= 0 {
		return T(i)
	}
	return otherwise
}
