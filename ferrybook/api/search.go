package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/strict"
	"github.com/ferrybook/mayfly/internal/gateway"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

const (
	maxSearched    = 100 // routes
	searchPatience = 3 * time.Second
)

// A place is where a sailing comes in a search.
type place struct {
	ledger.Departure
	route string
}

func (p place) compare(q place) int {
	return cmp.Or(cmp.Compare(p.At, q.At), cmp.Compare(p.route, q.route), cmp.Compare(p.Sailing, q.Sailing))
}

// cursor returns the text of a page's next.
func (p place) cursor() string { return fmt.Sprintf("%d.%s.%s", p.At, p.route, p.Sailing) }

func parseCursor(cursor string) (p place, err error) {
	if parts := strings.Split(cursor, "."); len(parts) == 3 && ledger.ValidName(parts[1]) && ledger.ValidName(parts[2]) {
		p.route, p.Sailing = parts[1], parts[2]
		if p.At, err = strconv.ParseInt(parts[0], 10, 64); err == nil && p.At >= 0 && p.At <= ledger.Undated {
			return p, nil
		}
	}
	return p, errors.New("cursor must be the next of an earlier page")
}

// on returns the first departure on a route that is not before p.
func (p place) on(route string) ledger.Departure {
	switch {
	case route < p.route:
		return ledger.Departure{At: p.At + 1}
	case route > p.route:
		return ledger.Departure{At: p.At}
	}
	return p.Departure
}

type hit struct {
	place
	offer *ledger.Offer
	index uint64
	at    int64
}

// A search makes one page, by merging what each route finds.
type search struct {
	wanted      ledger.Wanted
	ahead       []place // for each route that may have more, where that begins
	hits        []hit
	unavailable []string
}

func readSearch(r *gateway.Request, grant *auth.Grant) (gateway.Gatherer, error) {
	s, err := parseSearch(r)
	if err != nil {
		return nil, gateway.BadRequest(err)
	}
	for _, p := range s.ahead {
		//guard:search-needs-its-right-over-each-route false
		if !grant.Allows(auth.Seats, p.route) {
			return nil, gateway.Forbidden(grant, auth.Seats, p.route)
		}
	}
	return s.answer, nil
}

func (s *search) answer(g *gateway.Gateway, r *gateway.Reply) error {
	ctx, cancel := context.WithTimeout(context.Background(), searchPatience)
	defer cancel()
	if err := s.run(ctx, g); err != nil {
		return err
	}
	r.Begin(http.StatusOK)
	s.render(r)
	r.End()
	return nil
}

func parseSearch(r *gateway.Request) (*search, error) {
	q := &r.Query
	take, err := parseTake(q.Values["take"])
	q.Del("take") // it may be repeated
	q.Only("routes", "from", "to", "count", "cursor")
	s := &search{wanted: ledger.Wanted{Before: ledger.Undated + 1, Seats: q.Number("count"), Take: take, Limit: ledger.MaxListed}}
	if q.Has("to") {
		s.wanted.Before = min(q.Number("to"), ledger.Undated)
	} else if q.Has("from") {
		s.wanted.Before = ledger.Undated
	}
	start := place{Departure: ledger.Departure{At: q.Number("from")}}
	if cursor := q.Text("cursor"); cursor != "" {
		next, bad := parseCursor(cursor)
		if err = cmp.Or(err, bad); next.compare(start) > 0 {
			start = next
		}
	}
	routes := slices.Compact(slices.Sorted(strings.SplitSeq(q.Text("routes"), ",")))
	if q.Get("routes") == "" || len(routes) > maxSearched {
		return nil, cmp.Or(q.Err, fmt.Errorf("routes must name 1 to %d routes, with commas between", maxSearched))
	}
	for _, route := range routes {
		err = cmp.Or(err, ledger.CheckName("route", route))
		s.ahead = append(s.ahead, place{start.on(route), route})
	}
	return s, cmp.Or(q.Err, err, strict.NoBody(r.Body), ledger.Command{Op: ledger.Search, Wanted: &s.wanted}.Validate())
}

func parseTake(values []string) (ledger.Amounts, error) {
	amounts := map[string]int64{}
	for _, value := range values {
		for part := range strings.SplitSeq(value, ",") {
			pool, number, _ := strings.Cut(part, ":")
			n, err := strconv.ParseUint(number, 10, 63)
			if _, repeated := amounts[pool]; err != nil || repeated {
				return nil, errors.New("take must be like lane_cm:450,cabins:1, and name each pool once")
			}
			amounts[pool] = int64(n)
		}
	}
	return ledger.AmountsOf(amounts), nil
}

// run first asks each route for twice its share of a page, which as a rule is enough. It then asks for a whole page
// only of those that may have more for this one. So a page costs about the same, however many routes and pages there are.
func (s *search) run(ctx context.Context, g *gateway.Gateway) error {
	first := s.ahead
	s.ahead = nil
	failed, err := s.ask(ctx, g, first, min(2*ledger.MaxListed/len(first), ledger.MaxListed))
	for _, p := range failed {
		s.unavailable = append(s.unavailable, p.route)
	}
	n := len(s.ahead)
	if len(s.hits) > ledger.MaxListed {
		n, _ = slices.BinarySearchFunc(s.ahead, s.hits[ledger.MaxListed].place, place.compare)
	}
	if err != nil || n == 0 {
		return err
	}
	second := slices.Clone(s.ahead[:n])
	s.ahead = s.ahead[n:]
	failed, err = s.ask(ctx, g, second, ledger.MaxListed)
	s.ahead = append(s.ahead, failed...) // the page ends there
	return err
}

// A probe is the asking of one route. That takes several reads if its directory is very long.
type probe struct {
	place
	names  string // where the directory goes on
	hits   []hit
	next   ledger.Optional[ledger.Departure] // the earliest at which any read has stopped
	failed bool
}

// ask adds what some routes have from their places on, and sorts. It returns the places of those that gave no answer.
func (s *search) ask(ctx context.Context, g *gateway.Gateway, places []place, limit int) (failed []place, _ error) {
	probes := make([]*probe, len(places))
	for i, p := range places {
		probes[i] = &probe{place: p}
	}
	for open := slices.Clone(probes); len(open) > 0; open = slices.DeleteFunc(open, func(p *probe) bool { return p.failed || p.names == "" }) {
		if err := s.read(ctx, g, open, limit); err != nil {
			return nil, err
		}
	}
	for _, p := range probes {
		if p.failed {
			failed = append(failed, p.place)
			continue
		}
		if p.next.Given {
			s.ahead = append(s.ahead, place{p.next.Value, p.route})
			p.hits = slices.DeleteFunc(p.hits, func(h hit) bool { return h.Compare(p.next.Value) >= 0 })
		}
		s.hits = append(s.hits, p.hits...)
	}
	slices.SortFunc(s.hits, func(a, b hit) int { return a.compare(b.place) })
	slices.SortFunc(s.ahead, place.compare)
	return failed, nil
}

// read takes each probe one read further.
func (s *search) read(ctx context.Context, g *gateway.Gateway, probes []*probe, limit int) error {
	c := ledger.Command{Op: ledger.Search, Wanted: new(s.wanted)}
	reads := make([]gateway.Read, len(probes))
	for i, p := range probes {
		c.Wanted.From, c.Wanted.Limit, c.Wanted.Names = p.Departure, limit, p.names
		reads[i] = gateway.Read{Route: p.route, Query: state.Command{Scope: ledger.Directory, Body: c.Encode()}}
	}
	if err := g.Gather(ctx, ledger.Name, reads); err != nil {
		return err
	}
	v := viewers.Get().(*ledger.Viewer)
	defer viewers.Put(v)
	for i, p := range probes {
		o := reads[i].Outcome
		a, err := v.Answer(&c, o.Index, o.At, o.Answer) // the offers point only into the answer
		if p.failed = o.Status != state.Decided || err != nil || a.Code != ledger.OK; p.failed {
			continue
		}
		p.names, p.hits = a.Found.Rest, slices.Grow(p.hits, len(a.Found.Offers))
		for j := range a.Found.Offers {
			offer := &a.Found.Offers[j]
			p.hits = append(p.hits, hit{place{offer.Departure, p.route}, offer, o.Index, o.At})
		}
		if next := a.Found.Next; next.Given && (!p.next.Given || next.Value.Compare(p.next.Value) < 0) {
			p.next = next
		}
	}
	return nil
}

// render lists the hits as far as every route has been searched.
func (s *search) render(r *gateway.Reply) {
	if len(s.hits) > ledger.MaxListed {
		s.ahead = append(s.ahead, s.hits[ledger.MaxListed].place)
	}
	var next place
	if len(s.ahead) > 0 {
		next = slices.MinFunc(s.ahead, place.compare)
	}
	r.Raw("sailings", "[")
	for _, h := range s.hits {
		if len(s.ahead) > 0 && h.compare(next) >= 0 {
			break
		}
		r.Raw("", "{")
		r.Text("route", h.route)
		r.Text("sailing", h.Sailing)
		r.Place(h.index, h.at)
		if h.At != ledger.Undated {
			r.Number("departs_at", h.At)
		}
		r.Number("seats", int64(h.offer.Seats))
		r.Number("free", int64(h.offer.FreeSeats))
		renderStock(r, h.offer.Pools, h.offer.Free)
		r.Close('}')
	}
	r.Close(']')
	if len(s.ahead) > 0 {
		r.Text("next", next.cursor())
	}
	if len(s.unavailable) > 0 {
		r.Raw("unavailable", "[")
		for _, route := range s.unavailable {
			r.Text("", route)
		}
		r.Close(']')
	}
}
