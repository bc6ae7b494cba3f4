package travel

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"reflect"
	"slices"
	"sort"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/verify/bench/httpclient"
	"github.com/ferrybook/mayfly/internal/verify/bench/series"
	"github.com/ferrybook/mayfly/internal/verify/check"
)

// A Summary says how much has been judged.
type Summary struct {
	Orders    int `json:"orders"`
	Journeys  int `json:"journeys"`
	Broken    int `json:"broken"`
	Cancelled int `json:"cancelled_sailings"`
	Searches  int `json:"searches"`
	Resets    int `json:"resets,omitempty"`  // of a route's feed, after which its searches are not judged
	Excused   int `json:"excused,omitempty"` // answers that only a cancellation or a setback allows
	// Settling has, for each second, the longest from a journey's call that was due in it until the feed showed that journey settled.
	Settling []series.Millis `json:"settling_ms"`
}

// Rest waits until the feed shows every journey settled and none held, or ctx is done. All orders must have ended.
func (l *Line) Rest(ctx context.Context) {
	for _, o := range l.done {
		for _, w := range o.waits {
			for ctx.Err() == nil && !o.gaveUp && !o.rests(w) {
				time.Sleep(20 * time.Millisecond)
			}
		}
	}
}

func (o *order) rests(w wait) bool {
	w.home.mu.Lock()
	defer w.home.mu.Unlock()
	if j := w.home.journeys[w.customer]; j != nil {
		return j.Settled && j.State != client.Held
	}
	return o.journeys[w.customer] == ""
}

// list reads all of a sailing's bookings or journeys.
func list[T any](l *Line, s *sailing, what string) (all []T, _ error) {
	for from := ""; ; {
		var page struct {
			Bookings []T    `json:"bookings"`
			Journeys []T    `json:"journeys"`
			Next     string `json:"next"`
		}
		status, body := l.caller.Call(Untimed, 0, httpclient.Request{Method: "GET", Path: l.path(s) + "/" + what + from})
		if err := json.Unmarshal(body, &page); status != 200 || err != nil {
			return nil, fmt.Errorf("GET %s/%s: %d %.200s", l.path(s), what, status, body)
		}
		if all = slices.Concat(all, page.Bookings, page.Journeys); page.Next == "" {
			return all, nil
		}
		from = "?from=" + url.QueryEscape(page.Next)
	}
}

// Audit reads the lists, and waits for the feed to agree with them until ctx is done.
func (l *Line) Audit(ctx context.Context) error {
	return l.each(context.WithoutCancel(ctx), func(s *sailing) error {
		for s.used {
			bookings, err := list[client.Booking](l, s, "bookings")
			journeys, bad := list[client.Journey](l, s, "journeys")
			if err = cmp.Or(err, bad); err != nil {
				return err
			}
			difference := s.differs(bookings, journeys)
			if difference != "" && ctx.Err() != nil {
				l.fail(check.NeverWrong, "the feed and the lists of %s differ: %.600s", l.path(s), difference)
			}
			if difference == "" || ctx.Err() != nil {
				break
			}
			time.Sleep(100 * time.Millisecond)
		}
		return nil
	})
}

func (s *sailing) differs(bookings []client.Booking, journeys []client.Journey) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(bookings) != len(s.bookings) || len(journeys) != len(s.journeys) && !s.gapped {
		return fmt.Sprintf("%d bookings and %d journeys are listed, and %d and %d were fed", len(bookings), len(journeys), len(s.bookings), len(s.journeys))
	}
	for _, b := range bookings {
		fed := cmp.Or(s.bookings[b.Name], new(client.Booking))
		if b.Place = fed.Place; !reflect.DeepEqual(b, *fed) {
			return fmt.Sprintf("%+v is listed, and %+v was fed", b, *fed)
		}
	}
	for _, j := range journeys {
		fed := cmp.Or(s.journeys[j.Customer], new(fedJourney))
		if j.Place = fed.Place; !reflect.DeepEqual(j, fed.Journey) {
			return fmt.Sprintf("%+v is listed, and %+v was fed", j, fed.Journey)
		}
	}
	return ""
}

// A level is a sailing's room from an index on.
type level struct {
	index uint64
	room
}

// A judge works once the feed has stopped.
type judge struct {
	*Line
	Summary
	levels  map[*sailing][]level
	states  map[string][]*client.Booking // of each booking, by its route and name
	unended map[string]bool              // the customers of orders that were given up, whose holds may rightly be left
}

// Judge gives the verdict. The feed must have been stopped, after an Audit.
func (l *Line) Judge() (Summary, check.Report) {
	j := &judge{Line: l, levels: map[*sailing][]level{}, states: map[string][]*client.Booking{}}
	j.Orders, j.Resets, j.unended = len(l.done), len(l.resets), map[string]bool{}
	for _, o := range l.done {
		if o.gaveUp {
			j.unended[o.name], j.unended[o.name+changed] = true, true
		}
	}
	for _, r := range l.routes {
		j.Summary.Searches += len(r.searches)
		// Each search is given the least index of those that began no earlier.
		slices.SortFunc(r.searches, func(a, b search) int { return cmp.Compare(a.began, b.began) })
		for i := len(r.searches) - 2; i >= 0; i-- {
			r.searches[i].index = min(r.searches[i].index, r.searches[i+1].index)
		}
		for n := range r.sailings {
			j.replay(&r.sailings[n])
			j.sights(&r.sailings[n])
			j.end(&r.sailings[n])
		}
	}
	for _, o := range l.done {
		j.order(o)
	}
	var report check.Report
	if len(j.unended) > 0 {
		report.Doubt(check.NeverWrong, "%d orders had a write that was never answered, so how they ended is not judged", len(j.unended)/2)
	}
	for _, s := range l.suspicions {
		if s.order != nil && s.order.excused() {
			j.Excused++
		} else {
			report.Fail(s.promise, "%s", s.text)
		}
	}
	return j.Summary, report
}

// noticeable is the longest from a setback until the feed shows it, through any fault.
const noticeable = time.Minute

// excused reports whether one of the order's sailings was cancelled, or some route was set back while it went on.
func (o *order) excused() bool {
	return slices.ContainsFunc(o.sailings, func(s *sailing) bool { return s.doomed }) ||
		slices.ContainsFunc(o.resets, func(at time.Duration) bool { return o.began < at+noticeable && at < o.ended+noticeable })
}

// replay works out a sailing's room at each index, from the states of its bookings.
func (j *judge) replay(s *sailing) {
	free, owners, last := room{int32(s.seats), int32(s.lane())}, map[int]bool{}, map[string]*client.Booking{}
	count := func(b *client.Booking, takes bool) {
		if b == nil || b.State != client.Held && b.State != client.Sold {
			return
		}
		sign := map[bool]int32{true: -1, false: 1}[takes]
		for _, seat := range b.Seats {
			if takes && (owners[seat] || seat < 1 || seat > s.seats) {
				j.fail(check.NeverWrong, "a seat has two owners, or does not exist: %d of %s, at index %d", seat, j.path(s), b.Index)
			}
			owners[seat] = takes
		}
		if free.seats, free.lane = free.seats+sign*int32(len(b.Seats)), free.lane+sign*int32(b.Take[pool]); free.lane < 0 {
			j.fail(check.NeverWrong, "a pool is oversold: that of %s, at index %d", j.path(s), b.Index)
		}
	}
	levels := []level{{0, free}}
	for _, b := range s.history {
		if was := last[b.Name]; b.Index < levels[len(levels)-1].index || was != nil && rank(b.State) < rank(was.State) {
			j.fail(check.Linearizable, "the feed of %s goes back, with %+v", j.path(s), *b)
		}
		count(last[b.Name], false)
		count(b, true)
		last[b.Name], levels = b, append(levels, level{b.Index, free})
		j.states[s.route.name+"/"+b.Name] = append(j.states[s.route.name+"/"+b.Name], b)
	}
	j.levels[s] = levels
}

// roomAt returns what is free of a sailing at an index, if that is known.
func (j *judge) roomAt(s *sailing, index uint64) (_ room, known bool) {
	levels := j.levels[s]
	if s.cancelledAt != 0 && index >= s.cancelledAt {
		return room{}, true
	}
	return levels[sort.Search(len(levels), func(i int) bool { return levels[i].index > index })-1].room, !s.gapped || index <= s.fedUpTo
}

func (j *judge) sights(s *sailing) {
	for _, seen := range s.sights {
		for _, index := range []uint64{seen.from, seen.to} {
			want, known := j.roomAt(s, index)
			if want.seats < party {
				want = room{}
			}
			if known && seen.room != want && (!s.gapped || index <= s.fedUpTo) {
				j.fail(check.NeverWrong, "a search at index %d shows %v free of %s, and its bookings leave %v", index, seen.room, j.path(s), want)
				return
			}
		}
	}
}

// end compares a sailing's journeys and legs as they are left.
func (j *judge) end(s *sailing) {
	if s.cancelledAt != 0 {
		j.Cancelled++
	}
	for _, f := range s.journeys {
		if j.Summary.Journeys++; f.Broken {
			j.Broken++
		}
		if !f.Settled {
			j.fail(check.NeverWrong, "a journey has not settled: %+v", f.Journey)
		}
		for _, l := range f.Legs {
			on := j.find(l.Route, l.Sailing)
			b := cmp.Or(on.bookings[l.Booking], new(client.Booking))
			switch {
			case f.State != client.Sold:
			case l.Lost && !on.doomed && j.Resets == 0, !l.Lost && (b.State != client.Sold || b.Journey != f.Name || !slices.Equal(b.Seats, l.Seats)):
				j.fail(check.Saved, "not all or nothing: %+v has the leg %+v", f.Journey, *b)
			}
		}
	}
	sold := map[int]bool{}
	for _, b := range s.bookings {
		if b.State == client.Held && !j.unended[b.Customer] {
			j.fail(check.NeverWrong, "a seat is held for ever: %+v of %s", *b, j.path(s))
		}
		if b.State != client.Sold {
			continue
		}
		for _, seat := range b.Seats {
			if sold[seat] {
				j.fail(check.NeverWrong, "a seat has two owners: %d of %s", seat, j.path(s))
			}
			sold[seat] = true
		}
		if b.Home == nil {
			continue
		}
		if f := j.find(b.Home.Route, b.Home.Sailing).journeys[b.Customer]; f == nil || f.Name != b.Journey || f.State != client.Sold {
			j.fail(check.NeverWrong, "not all or nothing: %+v is sold, and its journey is %+v", *b, f)
		}
	}
}

// order holds what a customer was told against the feed and the searches.
func (j *judge) order(o *order) {
	for i, t := range o.told {
		final := !o.gaveUp && !slices.ContainsFunc(o.told[i+1:], func(u told) bool { return u.booking == t.booking })
		if b := cmp.Or(t.bookings[t.booking], new(client.Booking)); final && t.state != client.Held && !t.matches(b) {
			j.suspect(o, check.Saved, "%s of %s was answered as %s, and is left as %+v", t.booking, j.path(t.sailing), t.state, *b)
		}
		states := j.states[t.route.name+"/"+t.booking]
		n := slices.IndexFunc(states, func(b *client.Booking) bool { return t.matches(b) && cmp.Or(t.index, b.Index) == b.Index })
		later := t.searches[sort.Search(len(t.searches), func(i int) bool { return t.searches[i].began > t.at }):]
		switch {
		case n < 0 && !t.gapped:
			j.suspect(o, check.Saved, "%s of %s was answered as %s, which the feed never shows", t.booking, j.path(t.sailing), t.state)
		case n >= 0 && len(later) > 0 && later[0].index < states[n].Index:
			j.suspect(o, check.Linearizable, "a leg or booking is stale: %s of %s was answered as %s, which it is from index %d, and a later search is of index %d",
				t.booking, j.path(t.sailing), t.state, states[n].Index, later[0].index)
		}
	}
	for _, s := range o.shortages {
		short := func(r room) bool { return int(r.seats) < s.wanted || int64(r.lane) < o.take[pool] }
		at, known := j.roomAt(s.sailing, s.index)
		if known && s.index > 0 && !short(at) || s.index == 0 && !s.gapped && !slices.ContainsFunc(j.levels[s.sailing], func(l level) bool { return short(l.room) }) {
			j.suspect(o, check.NeverWrong, "%s was refused %d seats of %s, which had room", o.name, s.wanted, j.path(s.sailing))
		}
	}
	for _, w := range o.waits {
		f, told := w.home.journeys[w.customer], o.journeys[w.customer]
		if told != "" && (f == nil || f.State != told && (!o.gaveUp || rank(f.State) < rank(told))) {
			j.suspect(o, check.Saved, "the journey of %s should be %s, and is %+v", w.customer, told, f)
		} else if told == "" && !o.gaveUp && f != nil && (f.State == client.Held || f.State == client.Sold) {
			j.suspect(o, check.NeverWrong, "the hold of %s was not granted, and has left %+v", w.customer, f.Journey)
		}
		if f == nil || rank(f.State) < rank(w.state) { // it was refused at its home
			continue
		}
		second, took := int(w.due.Seconds()), series.Forever
		if at := f.settled[rank(w.state)]; at != 0 {
			took = series.In(max(at-w.due, 0))
		}
		j.Settling = append(j.Settling, make([]series.Millis, max(second+1-len(j.Settling), 0))...)
		j.Settling[second] = max(j.Settling[second], took)
	}
}
