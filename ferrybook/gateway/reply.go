package gateway

import (
	"errors"
	"net/http"
	"strconv"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A reply is an answer being written. Its JSON is appended member by member to
// a buffer that is used again, so that answering allocates nothing.
type reply struct {
	status int
	allow  string
	wait   int // with 429: seconds
	json   []byte
	wire   []byte // all of it, as plain HTTP/1.1
}

// An answer is written and sent in one go, so a few warm buffers serve all the
// exchanges that wait.
var spareReplies = sync.Pool{New: func() any { return new(reply) }}

func (r *reply) release() {
	if cap(r.json) <= smallBody {
		spareReplies.Put(r)
	}
}

func (r *reply) contentType() string {
	if r.status >= 400 {
		return "application/problem+json"
	}
	return "application/json"
}

// header returns the header that the status calls for, if any.
func (r *reply) header() (name, value string) {
	switch r.status {
	case http.StatusUnauthorized:
		return "www-authenticate", "Bearer"
	case http.StatusMethodNotAllowed:
		return "allow", r.allow
	case http.StatusTooManyRequests:
		return "retry-after", strconv.Itoa(r.wait)
	case http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return "retry-after", "1"
	}
	return "", ""
}

func (r *reply) writeTo(w http.ResponseWriter) {
	w.Header().Set("Content-Type", r.contentType())
	w.Header().Set("Content-Length", strconv.Itoa(len(r.json)))
	if name, value := r.header(); name != "" {
		w.Header().Set(name, value)
	}
	w.WriteHeader(r.status)
	w.Write(r.json)
}

// begin starts the answer afresh.
func (r *reply) begin(status int) {
	r.status, r.allow, r.json = status, "", append(r.json[:0], '{')
}

func (r *reply) end() { r.json = append(r.json, '}', '\n') }

// next starts a member, or with no name an element.
func (r *reply) next(name string) {
	if last := r.json[len(r.json)-1]; last != '{' && last != '[' {
		r.json = append(r.json, ',')
	}
	if name != "" {
		r.json = append(append(append(r.json, '"'), name...), '"', ':')
	}
}

func (r *reply) raw(name, value string) {
	r.next(name)
	r.json = append(r.json, value...)
}

func (r *reply) close(bracket byte) { r.json = append(r.json, bracket) }

func (r *reply) number(name string, n int64) {
	r.next(name)
	r.json = strconv.AppendInt(r.json, n, 10)
}

func (r *reply) text(name, s string) {
	r.next(name)
	r.json, _ = jsontext.AppendQuote(r.json, s) // bad UTF-8 is replaced
}

func (r *reply) seats(seats []int) {
	r.raw("seats", "[")
	for _, seat := range seats {
		r.number("", int64(seat))
	}
	r.close(']')
}

func (r *reply) place(index uint64, at int64) {
	r.number("index", int64(index))
	r.number("at", at)
}

// refuse answers with a problem that no route decided.
func (r *reply) refuse(p *problem) {
	r.begin(p.status)
	r.allow = p.allow
	r.problem(p.code, p.detail)
	if p.first > 0 {
		r.number("first", int64(p.first))
	}
	r.end()
}

func (r *reply) problem(code, detail string) {
	r.raw("type", `"about:blank"`)
	r.text("title", http.StatusText(r.status))
	r.number("status", int64(r.status))
	r.text("code", code)
	r.text("detail", detail)
}

// decided answers with what the ledger said.
func (r *reply) decided(op ledger.Op, index uint64, at int64, a *ledger.Answer) {
	r.begin(statusOf(op, a.Code))
	r.place(index, at)
	switch b := &a.Booking; {
	case a.Code != ledger.OK:
		r.problem(a.Code.String(), refusals[a.Code].detail)
		if a.Code == ledger.WrongState {
			r.text("state", b.State.String())
		}
	case op == ledger.ReadSeats:
		r.number("seats", int64(a.Map.Capacity()))
		r.number("free", int64(a.Map.Free()))
		r.raw("map", `"`)
		r.json = append(a.Map.Append(r.json), '"')
	case op == ledger.ListSailings:
		r.sailings(a)
	case b.Name != "":
		r.text("booking", b.Name)
		r.text("state", b.State.String())
		r.seats(b.Seats)
		r.text("customer", b.Customer)
		r.text("details", b.Details)
		r.number("expires_at", b.ExpiresAt)
	}
	r.end()
}

func (r *reply) sailings(a *ledger.Answer) {
	r.raw("sailings", "[")
	for _, l := range a.Sailings {
		r.raw("", "{")
		r.text("sailing", l.Sailing)
		r.number("seats", int64(l.Capacity))
		r.number("opened_at", l.OpenedAt)
		r.close('}')
	}
	r.close(']')
	if a.Next != "" {
		r.text("next", a.Next)
	}
}

// entry appends one write to the log's list.
func (r *reply) entry(d *state.Decision) error {
	c, unreadable := ledger.DecodeCommand(d.Body)
	a, err := ledger.DecodeAnswer(c, d.Index, d.At, d.Answer)
	if err != nil {
		return err
	}
	op := c.Op.String()
	if unreadable != nil || !c.Op.Writes() {
		if a.Code != ledger.Invalid {
			return errors.Join(unreadable, errUnexpectedStatus)
		}
		op, c = "invalid", ledger.Command{} // a library client can write any bytes
	}
	r.raw("", "{")
	r.place(d.Index, d.At)
	r.text("op", op)
	r.text("sailing", d.Scope)
	r.text("key", d.ID)
	r.arguments(&c)
	r.number("status", int64(statusOf(c.Op, a.Code)))
	if a.Code != ledger.OK {
		r.text("code", a.Code.String())
	}
	if c.Booking != "" {
		r.text("booking", c.Booking)
	} else if a.Booking.Name != "" {
		r.text("booking", a.Booking.Name)
	}
	if len(a.Booking.Seats) > 0 {
		r.seats(a.Booking.Seats)
	}
	r.close('}')
	return nil
}

// arguments appends a body that, sent again, is the same request as c.
func (r *reply) arguments(c *ledger.Command) {
	switch c.Op {
	case ledger.Open:
		r.raw("body", "{")
		r.number("seats", int64(c.Capacity))
	case ledger.Hold:
		r.raw("body", "{")
		if c.Count > 0 {
			r.number("count", int64(c.Count))
		} else {
			r.seats(c.Seats)
		}
		r.text("customer", c.Customer)
		r.number("ttl_ms", c.TTL)
		if c.Details != "" {
			r.text("details", c.Details)
		}
	case ledger.Extend:
		r.raw("body", "{")
		r.number("ttl_ms", c.TTL)
	default:
		return
	}
	r.close('}')
}
