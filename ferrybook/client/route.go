package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/ferrybook/mayfly/internal/base/sse"
	"github.com/ferrybook/mayfly/internal/base/trail"
)

// A Route is a handle on one route: its sailings and its log.
type Route struct {
	client *Client
	path   string
}

// Route returns a handle on a route.
func (c *Client) Route(name string) Route { return Route{c, "/v1/routes/" + url.PathEscape(name)} }

// Sailing returns a handle on one of the route's sailings.
func (r Route) Sailing(name string) Sailing {
	return Sailing{r.client, r.path + "/sailings/" + url.PathEscape(name)}
}

// A Listing describes a sailing.
type Listing struct {
	Name     string `json:"sailing"`
	Seats    int    `json:"seats"`
	OpenedAt Time   `json:"opened_at"`
}

// Sailings yields the sailings that are not retired, in order of name, from a
// name on ("" for all). An error is the last thing yielded.
func (r Route) Sailings(ctx context.Context, from string) iter.Seq2[Listing, error] {
	type page struct {
		Sailings []Listing `json:"sailings"`
		Next     string    `json:"next"`
	}
	return func(yield func(Listing, error) bool) {
		for next := from; ; {
			p, err := read[page](ctx, r.client, r.path+"/sailings?from="+url.QueryEscape(next))
			if !yieldAll(yield, p.Sailings, err) || p.Next == "" {
				return
			}
			next = p.Next
		}
	}
}

// An Entry is one decided write. A call on a journey that waits for its legs has the Status 202. An entry
// with the Op "journey" and the same Key then has its final one. The Op "leg" is a change to a leg.
type Entry struct {
	Place
	Op      string          `json:"op"`
	Sailing string          `json:"sailing"`
	Key     string          `json:"key"`
	Body    json.RawMessage `json:"body,omitempty"` // the request's arguments
	Status  int             `json:"status"`
	Code    Code            `json:"code,omitempty"`    // of a refusal
	Booking string          `json:"booking,omitempty"` // the one named or created
	Seats   []int           `json:"seats,omitempty"`   // that booking's

	Journey  string  `json:"journey,omitempty"` // the one named or created, or a leg's
	State    State   `json:"state,omitempty"`   // that journey's, or the leg's
	Take     Amounts `json:"take,omitempty"`    // a leg's
	Leg      int     `json:"leg,omitempty"`     // with ErrLegRefused
	Reason   Code    `json:"reason,omitempty"`
	Replaces string  `json:"replaces,omitempty"` // of a change
	// Replaced is the home's own booking, as the sale of a change leaves it.
	Replaced *ReplacedBooking `json:"replaced,omitempty"`
}

// A ReplacedBooking has been refunded by the sale of its change, or made a leg of that.
type ReplacedBooking struct {
	Name  string  `json:"booking"`
	State State   `json:"state"`
	Seats []int   `json:"seats"`
	Take  Amounts `json:"take,omitempty"`
}

// Log yields the route's decided writes, refusals too, in order from an index to
// where the log ended when it began. An error is the last thing yielded, and may be [ErrRewound].
func (r Route) Log(ctx context.Context, from uint64) iter.Seq2[Entry, error] {
	return r.entries(ctx, from, false)
}

// Follow is Log, but goes on with each write as a gateway pushes it, until ctx is done or the
// route has been out of reach for the client's Patience.
func (r Route) Follow(ctx context.Context, from uint64) iter.Seq2[Entry, error] {
	return r.entries(ctx, from, true)
}

// A page of the log has as many entries as the last one's pace would bring in pageTime, so that they come steadily on a slow link too.
const (
	leastPage, mostPage = 100, 5000
	pageTime            = time.Second
)

var errNoPage = errors.New("the log's page lacks the header Mayfly-Index or Mayfly-Lineage, so it is not a gateway's of this release")

type logPage struct {
	Entries []Entry `json:"entries"`
	Next    uint64  `json:"next"`
	RouteID string  `json:"route_id"`
	header  http.Header
}

func (p *logPage) takeHeader(h http.Header) { p.header = h }

// page reads a stretch of the log. A gateway that has come to no entry in time refuses, but says how far it has read.
func (r Route) page(ctx context.Context, from uint64, limit int) (_ trail.Page[Entry], routeID string, _ error) {
	p, err := read[logPage](ctx, r.client, fmt.Sprintf("%s/log?from=%d&limit=%d", r.path, from, limit))
	if refusal, ok := errors.AsType[*Problem](err); ok && refusal.next > 0 {
		p, err = logPage{Next: refusal.next, header: *refusal.header}, nil
	}
	page := trail.Page[Entry]{Entries: p.Entries, Next: p.Next, Lineage: p.header.Get("Mayfly-Lineage")}
	if err == nil && (json.Unmarshal([]byte(p.header.Get("Mayfly-Index")), &page.End) != nil || page.Lineage == "") {
		err = errNoPage
	}
	return page, p.RouteID, err
}

func (r Route) entries(ctx context.Context, from uint64, follow bool) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		first, size := "", leastPage
		get := func(from uint64, one bool) (trail.Page[Entry], error) {
			began, limit := time.Now(), size
			if one {
				limit = 1
			}
			p, id, err := r.page(ctx, from, limit)
			if !one {
				size = int(min(max(pageTime*time.Duration(len(p.Entries))/max(time.Since(began), 1), leastPage), mostPage))
			}
			if first = cmp.Or(first, id); id != "" && id != first {
				err = &Problem{Status: http.StatusNotFound, Code: ErrNoSuchRoute, Detail: "the route has been deleted, and another has its name"}
			}
			return p, err
		}
		log := trail.Log[Entry]{
			Read:    get,
			Trimmed: func(err error) bool { return errors.Is(err, ErrLogTrimmed) },
			Index:   func(e Entry) uint64 { return e.Index },
			Same:    func(a, b Entry) bool { return a.Place == b.Place && a.Sailing == b.Sailing && a.Key == b.Key },
		}
		if follow {
			log.Tail = func(from uint64) iter.Seq[trail.Page[Entry]] { return r.tail(ctx, from) }
		}
		log.From(from)(yield)
	}
}

// tail yields what one stream of the log brings.
func (r Route) tail(ctx context.Context, from uint64) iter.Seq[trail.Page[Entry]] {
	return func(yield func(trail.Page[Entry]) bool) {
		for e := range events[Entry](ctx, r.client, fmt.Sprintf("%s/log?from=%d", r.path, from)) {
			page := trail.Page[Entry]{Lineage: e.lineage}
			if e.data != nil {
				page.Entries, page.Next = []Entry{*e.data}, e.data.Index+1
			} else if next, ok := strings.CutPrefix(e.comment, sse.Next); ok {
				page.Next, _ = strconv.ParseUint(next, 10, 63)
			}
			if !yield(page) {
				return
			}
		}
	}
}

// yieldAll yields a page's items or its error, and reports whether to go on.
func yieldAll[T any](yield func(T, error) bool, items []T, err error) bool {
	if err != nil {
		yield(*new(T), err)
		return false
	}
	for _, item := range items {
		if !yield(item, nil) {
			return false
		}
	}
	return true
}
