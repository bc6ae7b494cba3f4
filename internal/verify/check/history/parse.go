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
		m := membersOf(v)
		a, verbatim = m.answer(), Verbatim{m.booking.GetStringBytes(), m.seatMap.GetStringBytes()}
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

// members are those of an object that any answer or entry has. To look for each by itself would take longer than the parsing.
type members struct {
	index, at, expires, booking, customer, details, seatMap, seats, free, code, state *fastjson.Value
	status, op, sailing, key, body, count, ttl                                        *fastjson.Value
}

func membersOf(v *fastjson.Value) (m members) {
	v.GetObject().Visit(func(name []byte, v *fastjson.Value) {
		if member := m.named(name); member != nil && *member == nil {
			*member = v
		}
	})
	return m
}

func (m *members) named(name []byte) **fastjson.Value {
	switch string(name) {
	case "index":
		return &m.index
	case "at":
		return &m.at
	case "expires_at":
		return &m.expires
	case "booking":
		return &m.booking
	case "customer":
		return &m.customer
	case "details":
		return &m.details
	case "map":
		return &m.seatMap
	case "seats":
		return &m.seats
	case "free":
		return &m.free
	case "code":
		return &m.code
	case "state":
		return &m.state
	case "status":
		return &m.status
	case "op":
		return &m.op
	case "sailing":
		return &m.sailing
	case "key":
		return &m.key
	case "body":
		return &m.body
	case "count":
		return &m.count
	case "ttl_ms":
		return &m.ttl
	}
	return nil
}

func (m *members) answer() Answer {
	return Answer{
		Index:   m.index.GetUint64(),
		At:      m.at.GetInt64(),
		Expires: m.expires.GetInt64(),
		Booking: DigestOf(m.booking.GetStringBytes()),
		Party:   m.party(),
		Map:     DigestOf(m.seatMap.GetStringBytes()),
		Seats:   m.seatSet(),
		Size:    uint16(m.seats.GetUint()),
		Free:    uint16(m.free.GetUint()),
		Code:    lookUp(codes, m.code.GetStringBytes(), OtherCode),
		State:   lookUp(states, m.state.GetStringBytes(), NoState),
	}
}

const defaultTTL = 600_000

func entry(v *fastjson.Value) Entry {
	m := membersOf(v)
	a := m.answer()
	a.Status = uint16(m.status.GetUint())
	r := Request{
		Op:      lookUp(ops[:ReadSailing], m.op.GetStringBytes(), UnknownOp),
		Sailing: string(m.sailing.GetStringBytes()),
		Key:     DigestOf(m.key.GetStringBytes()),
	}
	switch body := membersOf(m.body); r.Op {
	case Open:
		r.Count = uint16(body.seats.GetUint())
	case Hold:
		r.Seats, r.Count, r.Party = body.seatSet(), uint16(body.count.GetUint()), body.party()
		if r.TTL = uint32(body.ttl.GetUint()); r.TTL == 0 {
			r.TTL = defaultTTL
		}
	default:
		r.Booking = a.Booking
	}
	return Entry{r, a}
}

func (m *members) party() Digest {
	return PartyOf(m.customer.GetStringBytes(), m.details.GetStringBytes())
}

func (m *members) seatSet() Seats {
	numbers := make([]int, 0, 8)
	for _, n := range m.seats.GetArray() {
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
