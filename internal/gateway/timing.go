package gateway

import (
	"log/slog"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/time/rate"

	"github.com/ferrybook/mayfly/internal/base/h2"
)

const (
	// slowCall is far above what a healthy call takes, and above most elections.
	slowCall     = 250 * time.Millisecond
	maxRequestID = 64
)

// A receipt is the values of the two headers that every answer has, in a buffer that is used again.
type receipt struct {
	text []byte
	id   int // the length of the first
}

// appendFields appends the headers. They hold only until the receipt is next written, which spares each answer an allocation.
func (r *receipt) appendFields(fields []h2.Field) []h2.Field {
	if len(r.text) == 0 {
		return fields
	}
	text := unsafe.String(&r.text[0], len(r.text))
	return append(fields, h2.Field{Name: "x-request-id", Value: text[:r.id], Sensitive: true}, h2.Field{Name: "server-timing", Value: text[r.id:], Sensitive: true})
}

func (r *receipt) write(c *call, took time.Duration) {
	b := appendRequestID(r.text[:0], c.requestID)
	r.id = len(b)
	b = appendSpan(b, "total;dur=", took)
	t, rest := &c.timing, took
	// The group client counts from the start of a turn, which may have begun before the call did.
	excess := max(t.Election+t.Queue+t.Mail+t.State+t.Entry+t.Store+t.Unanswered-took, 0)
	stage := func(name string, d time.Duration) {
		d, excess = max(d-excess, 0), max(excess-d, 0)
		if rest -= d; d >= tenth/2 {
			b = appendSpan(b, name, d)
		}
	}
	stage(",election;dur=", t.Election)
	stage(",queue;dur=", t.Queue)
	stage(",mail;dur=", t.Mail)
	stage(",state;dur=", t.State)
	stage(",entry;dur=", t.Entry)
	stage(",store;dur=", t.Store)
	stage(",unanswered;dur=", t.Unanswered)
	if rest != took {
		stage(",gateway;dur=", rest)
	}
	r.text = b
}

// renew makes another request ID in the place of one that was made.
func (r *receipt) renew() { appendRequestID(r.text[:0], "") }

const tenth = 100 * time.Microsecond

func appendSpan(b []byte, name string, d time.Duration) []byte {
	tenths := uint64((d + tenth/2) / tenth)
	return append(strconv.AppendUint(append(b, name...), tenths/10, 10), '.', '0'+byte(tenths%10))
}

// appendRequestID appends the caller's own ID if that is fit for a header and a log, and otherwise a new one.
func appendRequestID(b []byte, given string) []byte {
	unfit := func(r rune) bool {
		return !('a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' || '0' <= r && r <= '9' || strings.ContainsRune("-_.:=/+", r))
	}
	if given != "" && len(given) <= maxRequestID && !strings.ContainsFunc(given, unfit) {
		return append(b, given...)
	}
	var id [16]byte
	n := rand.Uint64()
	for i := range id {
		id[i], n = "0123456789abcdef"[n&15], n>>4
	}
	return append(b, id[:]...)
}

// A slowLog logs slow calls: a few at once, and then one a second.
type slowLog struct {
	pace     *rate.Limiter
	unlogged atomic.Int64 // since the last line
}

// account writes the receipt of a call that is being answered, and takes note of its time.
func (g *Gateway) account(c *call, status int, r *receipt) (took time.Duration) {
	took = time.Since(c.start)
	r.write(c, took)
	if c.direct() {
		c.to.usage.add(c.start.Sub(g.began)+took, took)
	}
	switch {
	case took < slowCall || c.wait > 0 || c.endpoint == nil || c.endpoint.public():
	case g.slow.pace.Allow():
		// A sailing, a scope, a stream's path or a key may all name a customer.
		slog.Warn("slow call", "request", string(r.text[:r.id]), "op", c.endpoint.Name, "route", c.route, "status", status,
			"timing", string(r.text[r.id:]), "unlogged", g.slow.unlogged.Swap(0))
	default:
		g.slow.unlogged.Add(1)
	}
	return took
}
