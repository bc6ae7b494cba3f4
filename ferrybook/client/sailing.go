package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"iter"
	"net/http"
	"net/url"
	"reflect"
	"strings"
	"sync"
	"time"
	"unicode/utf8"
)

// A Time is in Unix milliseconds, by a route's log.
type Time int64

// Time converts t.
func (t Time) Time() time.Time { return time.UnixMilli(int64(t)) }

// A Place is a write's own place in its route's log, or the last entry that a
// read reflects.
type Place struct {
	Index uint64 `json:"index"`
	At    Time   `json:"at"`
}

// A State is where a booking is in its life.
type State string

// Held and sold bookings occupy their seats and amounts.
const (
	Held     State = "held"
	Sold     State = "sold"
	Released State = "released"
	Refunded State = "refunded"
	Expired  State = "expired"
)

// A Booking is one hold and what has become of it.
type Booking struct {
	Place
	Name      string `json:"booking"`
	State     State  `json:"state"`
	Seats     []int  `json:"seats"`
	Customer  string `json:"customer"`
	Details   string `json:"details"`
	ExpiresAt Time   `json:"expires_at,omitzero"` // 0 for a leg

	Take      Amounts `json:"take,omitempty"`
	Revision  int64   `json:"revision,omitempty"`  // the number of its amendments
	Cancelled bool    `json:"cancelled,omitempty"` // its sailing's cancellation has ended it

	// A journey's leg has these, and changes only with its journey.
	Home    *Home  `json:"home,omitempty"`
	Journey string `json:"journey,omitempty"`
}

// A SeatMap is a sailing as it stands: which seats are taken, and what else it was given.
type SeatMap struct {
	Place
	Seats int    `json:"seats"`
	Free  int    `json:"free"`
	Map   string `json:"map"` // byte i is seat i+1: '.' free, 'H' held, 'S' sold

	Pools     map[string]Pool `json:"pools,omitempty"`
	DepartsAt *Time           `json:"departs_at,omitempty"`
	Details   string          `json:"details,omitempty"`
	Selling   *bool           `json:"selling,omitempty"` // nil unless it is false: see Stopped
	Cancelled bool            `json:"cancelled,omitempty"`
}

// Stopped reports whether the sailing has been told not to sell.
func (m SeatMap) Stopped() bool { return m.Selling != nil && !*m.Selling }

// A Hold asks for Seats, or for the Count lowest-numbered free ones. With Take it needs neither.
type Hold struct {
	Seats    []int         `json:"seats,omitempty"`
	Count    int           `json:"count,omitempty"`
	Customer string        `json:"customer"`
	Details  string        `json:"details,omitempty"`
	TTL      time.Duration `json:"-"` // zero means ten minutes
	Take     Amounts       `json:"take,omitempty"`
}

type lasting struct {
	Milliseconds *int64 `json:"ttl_ms,omitempty"`
}

func lastingFor(ttl time.Duration) lasting {
	if ttl == 0 {
		return lasting{}
	}
	return lasting{new(ttl.Milliseconds())}
}

// An Option changes one write.
type Option func(*request)

// WithKey gives a write its idempotency key, in place of a random one: 1 to 64
// visible ASCII characters, unique within the sailing. A key that follows from
// the order number makes a write safe to repeat even after the caller crashes.
//
// The client cannot know what was tried with the key before. So unless the route
// decides the write, it ends in an [*UndecidedError], even if no gateway was reached.
func WithKey(key string) Option {
	return func(r *request) { r.key, r.doubtful = key, true }
}

// A Sailing is a handle on one sailing, which need not exist yet.
type Sailing struct {
	client *Client
	path   string
}

// Open creates the sailing, with free seats numbered from 1. [Sailing.Schedule] gives it more than seats.
func (s Sailing) Open(ctx context.Context, seats int, options ...Option) (Place, error) {
	return s.Schedule(ctx, Timetable{Seats: seats}, options...)
}

// Hold takes all of the seats and amounts or nothing, until the hold is sold, is
// released or expires.
func (s Sailing) Hold(ctx context.Context, h Hold, options ...Option) (Booking, error) {
	if !utf8.ValidString(h.Customer) || !utf8.ValidString(h.Details) {
		return Booking{}, invalid("customer and details must be UTF-8")
	}
	body := struct {
		Hold
		lasting
	}{h, lastingFor(h.TTL)}
	return write[Booking](ctx, s, http.MethodPost, "/bookings", body, options)
}

// Extend makes a hold last at least ttl from now. Zero means ten minutes.
func (s Sailing) Extend(ctx context.Context, booking string, ttl time.Duration, options ...Option) (Booking, error) {
	return write[Booking](ctx, s, http.MethodPost, bookingPath(booking)+"/extend", lastingFor(ttl), options)
}

// An Amendment has what is to replace a booking's own. What is nil stays. What is empty, but not nil, is given up.
type Amendment struct {
	Seats   []int   `json:"seats,omitzero"`
	Take    Amounts `json:"take,omitzero"`
	Details *string `json:"details,omitzero"`
	// IfRevision makes it fail with [ErrChanged] unless the booking has that Revision.
	IfRevision *int64 `json:"if_revision,omitzero"`
}

// Amend changes a held or sold booking in one step. It gets all that it asks for, or stays as it was.
func (s Sailing) Amend(ctx context.Context, booking string, a Amendment, options ...Option) (Booking, error) {
	if a.Details != nil && !utf8.ValidString(*a.Details) {
		return Booking{}, errDetails()
	}
	return write[Booking](ctx, s, http.MethodPost, bookingPath(booking)+"/amend", a, options)
}

// Sell turns a held booking into a sold one.
func (s Sailing) Sell(ctx context.Context, booking string, options ...Option) (Booking, error) {
	return write[Booking](ctx, s, http.MethodPost, bookingPath(booking)+"/sell", nil, options)
}

// Release frees a held booking's seats.
func (s Sailing) Release(ctx context.Context, booking string, options ...Option) (Booking, error) {
	return write[Booking](ctx, s, http.MethodPost, bookingPath(booking)+"/release", nil, options)
}

// Refund frees a sold booking's seats.
func (s Sailing) Refund(ctx context.Context, booking string, options ...Option) (Booking, error) {
	return write[Booking](ctx, s, http.MethodPost, bookingPath(booking)+"/refund", nil, options)
}

// Retire drops the sailing for good, with its sold bookings. A retired sailing forgets its keys, this
// one's too, so nobody can say which call retired it. If it is retired already,
// by an earlier try or by another caller, Retire succeeds with the zero Place.
func (s Sailing) Retire(ctx context.Context, options ...Option) (Place, error) {
	place, err := write[Place](ctx, s, http.MethodDelete, "", nil, options)
	if errors.Is(err, ErrSailingRetired) {
		return Place{}, nil
	}
	return place, err
}

// Seats reads the seat map.
func (s Sailing) Seats(ctx context.Context) (SeatMap, error) {
	return read[SeatMap](ctx, s.client, s.path)
}

// Watch yields the seat map, and then its newest state after changes, expiries included. It may skip some
// states, but never goes back. It ends with an error, once ctx is done, the sailing is retired, or the route has
// been out of reach for the client's Patience. After a restore or an accepted loss, that error is [ErrRewound].
func (s Sailing) Watch(ctx context.Context) iter.Seq2[SeatMap, error] {
	return func(yield func(SeatMap, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		var reading sync.WaitGroup
		defer reading.Wait()
		defer cancel()
		var end error
		newest := make(chan SeatMap, 1)
		reading.Go(func() { // whatever the caller's pace, or old maps would queue in the connection
			defer close(newest)
			end = s.watch(ctx, func(m SeatMap) {
				select {
				case <-newest:
				default:
				}
				newest <- m
			})
		})
		var last SeatMap
		for m := range newest {
			if last.Place = m.Place; !reflect.DeepEqual(m, last) && !yield(m, nil) {
				return
			}
			last = m
		}
		yield(SeatMap{}, end)
	}
}

// A tracedMap is a seat map, with the mark that changes whenever its route may have lost writes.
type tracedMap struct {
	SeatMap
	lineage string
}

func (m *tracedMap) takeHeader(h http.Header) { m.lineage = h.Get("Mayfly-Lineage") }

// watch passes on each seat map that it hears of, until a plain read fails or the route is rewound.
func (s Sailing) watch(ctx context.Context, take func(SeatMap)) error {
	lineage := ""
	pass := func(m tracedMap) error {
		if lineage = cmp.Or(lineage, m.lineage); m.lineage != lineage {
			return ErrRewound
		}
		take(m.SeatMap)
		return nil
	}
	for {
		for e := range events[SeatMap](ctx, s.client, s.path) {
			if e.data != nil && pass(tracedMap{*e.data, e.lineage}) != nil {
				return ErrRewound
			}
		}
		m, err := read[tracedMap](ctx, s.client, s.path)
		if err == nil {
			err = pass(m)
		}
		if err != nil {
			return err
		}
	}
}

// Booking reads a booking.
func (s Sailing) Booking(ctx context.Context, name string) (Booking, error) {
	return read[Booking](ctx, s.client, s.path+bookingPath(name))
}

// A Filter picks bookings. The zero Filter picks all.
type Filter struct {
	State    State
	Customer string
}

// Bookings yields the sailing's bookings, in a fixed order. One that matches throughout is yielded once.
// An error is the last thing yielded.
func (s Sailing) Bookings(ctx context.Context, f Filter) iter.Seq2[Booking, error] {
	type page struct {
		Bookings []Booking `json:"bookings"`
		Next     string    `json:"next"`
	}
	return func(yield func(Booking, error) bool) {
		for next := ""; ; {
			p, err := read[page](ctx, s.client, s.path+"/bookings"+query("state", string(f.State), "customer", f.Customer, "from", next))
			if !yieldAll(yield, p.Bookings, err) || p.Next == "" {
				return
			}
			next = p.Next
		}
	}
}

// query takes names and values in turn, and leaves out those that are empty.
func query(pairs ...string) string {
	values := url.Values{}
	for i := 0; i < len(pairs); i += 2 {
		if pairs[i+1] != "" {
			values.Set(pairs[i], pairs[i+1])
		}
	}
	return "?" + values.Encode()
}

func bookingPath(name string) string { return "/bookings/" + url.PathEscape(name) }

func read[T any](ctx context.Context, c *Client, path string) (T, error) {
	return do[T](ctx, c, request{method: http.MethodGet, path: path})
}

func write[T any](ctx context.Context, s Sailing, method, path string, body any, options []Option) (answer T, err error) {
	r := request{method: method, path: s.path + path, key: rand.Text()}
	for _, option := range options {
		option(&r)
	}
	if r.key == "" || strings.ContainsFunc(r.key, func(c rune) bool { return c < '!' || c > '~' }) {
		return answer, invalid("a key is 1 to 64 visible ASCII characters")
	}
	if body != nil {
		if r.body, err = json.Marshal(body); err != nil {
			return answer, err
		}
	}
	return do[T](ctx, s.client, r)
}

// invalid refuses what HTTP or JSON could not carry to a gateway unchanged.
func invalid(detail string) error {
	return &Problem{Status: http.StatusBadRequest, Code: ErrBadRequest, Detail: detail}
}

func errDetails() error { return invalid("details must be UTF-8") }
