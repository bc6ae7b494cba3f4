package check

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	h "github.com/ferrybook/mayfly/internal/verify/check/history"
)

// A story is a history in the making. Its calls follow each other, 10 ms apart.
type story struct {
	h.Route
	now   h.Time
	index uint64
	at    int64
	named map[string]int // tries
}

const epoch = 1_800_000_000_000 // ms

func (s *story) call(name string, r h.Request, a h.Answer) {
	if r.Sailing == "" {
		r.Sailing = "s"
	}
	if r.Op.Write() && r.Key == 0 {
		r.Key = h.DigestOf([]byte(name))
	}
	if a.Placed() && a.Index == 0 {
		if r.Op.Write() {
			s.index, s.at = s.index+2, int64(s.now)/1000 // indexes may have gaps
		}
		if a.Index, a.At = s.index, s.at; r.Op.Write() {
			if r.Op == h.Hold && a.OK() {
				a.Expires = a.At + int64(r.TTL)
			}
			logged := h.Answer{Index: a.Index, At: a.At, Status: a.Status, Code: a.Code, Booking: a.Booking, Seats: a.Seats}
			s.Entries = append(s.Entries, h.Entry{Request: r, Answer: logged})
		}
	}
	s.named[name] = len(s.Tries)
	s.Tries = append(s.Tries, h.Try{Start: s.now, End: s.now + 5000, Request: r, Answer: a})
	s.now += 10_000
}

func (s *story) try(name string) *h.Try { return &s.Tries[s.named[name]] }

func (s *story) entry(name string) *h.Entry {
	return &s.Entries[slices.IndexFunc(s.Entries, func(e h.Entry) bool { return e.Request == s.try(name).Request })]
}

func (s *story) unlog(name string) {
	s.Entries = slices.DeleteFunc(s.Entries, func(e h.Entry) bool { return e.Request == s.try(name).Request })
}

// both changes an answer as the client saw it and as it was logged.
func (s *story) both(name string, change func(*h.Answer)) {
	change(&s.entry(name).Answer)
	change(&s.try(name).Answer)
}

func (s *story) hold(name string, booking h.Digest, ttl uint32, seats ...int) {
	set := h.SeatsOf(seats...)
	s.call(name, h.Request{Op: h.Hold, Seats: set, Party: 7, TTL: ttl},
		h.Answer{Status: 201, Booking: booking, Seats: set, Party: 7, State: h.Held})
}

func (s *story) on(name string, op h.Op, hold string, state h.State) {
	a := s.try(hold).Answer
	a.Index, a.Status, a.State = 0, 200, state
	s.call(name, h.Request{Op: op, Booking: a.Booking}, a)
}

func seatMap(seats string) h.Answer {
	return h.Answer{Status: 200, Size: uint16(len(seats)), Free: uint16(strings.Count(seats, ".")), Map: h.DigestOf([]byte(seats))}
}

func (s *story) show(name, seats string) {
	s.call(name, h.Request{Op: h.ReadSailing}, seatMap(seats))
	s.try(name).Map = seats
}

// trim drops the log up to a write, and with it the history if earlier is set.
func (s *story) trim(name string, earlier bool) {
	from := s.entry(name).Answer.Index + 1
	s.Entries = slices.DeleteFunc(s.Entries, func(e h.Entry) bool { return e.Answer.Index < from })
	s.Pages[0].From = from
	for i := range s.named[name] + 1 {
		if earlier {
			s.Tries[i] = h.Try{Request: h.Request{Op: h.ReadSailing}}
		}
	}
}

// good tells of every op, and of every way for a call to end.
func good() *story {
	s := &story{Route: h.Route{Name: "route-1"}, now: h.Millis(epoch), at: epoch - 3_600_000, named: map[string]int{}}
	s.call("absent", h.Request{Op: h.ReadSailing}, refusal(404, h.NoSuchSailing))
	s.call("open", h.Request{Op: h.Open, Count: 6}, h.Answer{Status: 201})
	s.call("reopen", h.Request{Op: h.Open, Count: 9}, refusal(409, h.SailingExists))
	s.hold("hold", 1, 600_000, 2, 3)
	s.show("held", ".HH...")
	s.call("taken", h.Request{Op: h.Hold, Seats: h.SeatsOf(3, 4), TTL: 100}, refusal(409, h.SeatTaken))
	s.call("beyond", h.Request{Op: h.Hold, Seats: h.SeatsOf(3, 7), TTL: 100}, refusal(409, h.NoSuchSeat))
	s.on("sell", h.Sell, "hold", h.Sold)
	s.call("retry", s.try("hold").Request, s.try("hold").Answer)
	s.call("misuse", h.Request{Op: h.Retire, Key: s.try("hold").Request.Key}, refusal(422, h.KeyReused))
	s.call("resell", h.Request{Op: h.Sell, Booking: 1}, h.Answer{Status: 409, Code: h.WrongState, State: h.Sold})
	s.call("nobody", h.Request{Op: h.Refund, Booking: 99}, refusal(404, h.NoSuchBooking))
	s.call("count", h.Request{Op: h.Hold, Count: 2, TTL: 1000}, h.Answer{Status: 201, Booking: 2, Seats: h.SeatsOf(1, 4), State: h.Held})
	s.call("too many", h.Request{Op: h.Hold, Count: 3, TTL: 100}, refusal(409, h.SoldOut))
	s.hold("lost answer", 3, 1000, 6)
	s.try("lost answer").Answer = h.Answer{}
	s.call("lost request", h.Request{Op: h.Hold, Seats: h.SeatsOf(5), TTL: 100}, h.Answer{Status: 503})
	s.show("full", "HSSH.H")
	s.call("early", h.Request{Op: h.Retire}, refusal(409, h.HoldsLive))
	s.now += 4_000_000
	s.index, s.at = s.index+1, int64(s.now)/1000 // a tick
	s.show("expired", ".SS...")
	s.on("lapsed", h.ReadBooking, "count", h.Expired)
	s.on("refund", h.Refund, "hold", h.Refunded)
	s.hold("again", 4, 600_000, 2)
	s.on("release", h.Release, "again", h.Released)
	s.call("retire", h.Request{Op: h.Retire}, h.Answer{Status: 200})
	s.call("gone", s.try("hold").Request, refusal(410, h.SailingRetired))
	s.Pages = []h.Page{{Start: s.now, From: 1, Next: s.index + 1}, {Start: s.now, From: s.index + 1, Next: s.index + 1, Last: true}}
	s.Sightings = []h.Sighting{{Term: 2, Node: 1, Incarnation: 1}, {Term: 2, Node: 1, Incarnation: 1}, {Term: 3, Node: 1, Incarnation: 2}}
	return s
}

// save writes one file for each clock.
func save(t testing.TB, routes ...*h.Route) (paths []string) {
	for clock, more := 0, true; more; clock++ {
		paths, more = append(paths, filepath.Join(t.TempDir(), "history")), false
		w, err := h.Create(paths[clock])
		if err != nil {
			t.Fatal(err)
		}
		for _, r := range routes {
			out := w.Route(r.Name)
			for i := range r.Tries {
				if more = more || r.Tries[i].Clock > clock; r.Tries[i].Clock == clock {
					out.Try(&r.Tries[i])
				}
			}
			for entries, i := r.Entries, 0; clock == 0 && i < len(r.Pages); entries, i = nil, i+1 {
				out.Page(r.Pages[i], entries)
			}
			for i := 0; clock == 0 && i < len(r.Polls); i++ {
				out.Poll(r.Polls[i])
			}
			for _, s := range r.Sightings {
				out.Sighting(s)
			}
		}
		if err := w.Close(); err != nil {
			t.Fatal(err)
		}
	}
	return paths
}

// elsewhere moves the reads to a second machine, whose clock is a minute ahead.
func (s *story) elsewhere() {
	for i := range s.Tries {
		if t := &s.Tries[i]; !t.Request.Op.Write() {
			t.Clock, t.Start, t.End = 1, t.Start.Add(time.Minute), t.End.Add(time.Minute)
		}
	}
}

func (s *story) staleRead() { s.try("full").Answer = s.try("held").Answer }

// unbroken stands for no violation. TestMissingEvidenceIsNeverKept says when that is enough.
const unbroken Promise = -1

func TestVerdicts(t *testing.T) {
	for _, c := range []struct {
		name   string
		change func(*story)
		want   Promise
	}{
		{"as told", func(*story) {}, unbroken},
		{"recorded in another order", func(s *story) { slices.Reverse(s.Tries) }, unbroken},
		{"the log was never read", func(s *story) { s.Entries, s.Pages = nil, nil }, unbroken},
		{"the log is trimmed past a lost answer", func(s *story) { s.trim("early", false) }, unbroken},
		{"the sailing is older than the history", func(s *story) { s.trim("sell", true); s.try("misuse").Answer = h.Answer{} }, unbroken},
		{"a write lands long after its try gave up", func(s *story) {
			s.try("lost answer").Start, s.try("lost answer").End = s.Tries[0].Start, s.Tries[0].End
		}, unbroken},
		{"a slow read overlaps later writes", func(s *story) { s.try("held").End = s.try("retire").End }, unbroken},
		{"two clocks", (*story).elsewhere, unbroken},

		{"an acknowledged write is not in the log", func(s *story) { s.unlog("sell") }, Saved},
		{"the log ends early", func(s *story) { s.unlog("retire"); s.Pages[0].Next -= 1; s.Pages[1].From -= 1 }, Saved},
		{"the log has another outcome", func(s *story) { s.entry("taken").Answer.Code = h.SoldOut }, Saved},

		{"a stale read", (*story).staleRead, Linearizable},
		{"a stale read on another clock", func(s *story) { s.staleRead(); s.elsewhere() }, Linearizable},
		{"a read of the future", func(s *story) { s.try("held").Answer = s.try("full").Answer }, Linearizable},
		{"a write placed before a finished read", func(s *story) { s.try("held").Start, s.try("held").End = s.try("open").End+1, s.try("open").End+2 }, Linearizable},
		{"a retry answered after the retirement", func(s *story) { s.try("gone").Answer = s.try("hold").Answer }, Linearizable},

		{"two writes at one index", func(s *story) { s.both("beyond", func(a *h.Answer) { a.Index -= 2 }) }, OneLeader},
		{"two leaders of a term", func(s *story) { s.Sightings[1].Node = 2 }, OneLeader},
		{"two incarnations lead a term", func(s *story) { s.Sightings[2].Term = 2 }, OneLeader},

		{"a retry gets another answer", func(s *story) { s.try("retry").Answer.State = h.Sold }, AtMostOnce},
		{"a retry is logged again", func(s *story) { e := *s.entry("taken"); e.Answer.Index++; s.Entries = append(s.Entries, e) }, AtMostOnce},
		{"a reused key is served", func(s *story) { s.try("misuse").Answer = s.try("hold").Answer }, AtMostOnce},
		{"a retry is taken for a reused key", func(s *story) { s.try("retry").Answer = refusal(422, h.KeyReused) }, AtMostOnce},

		{"a seat is sold twice", func(s *story) {
			s.both("taken", func(a *h.Answer) {
				*a = h.Answer{Index: a.Index, At: a.At, Status: 201, Booking: 50, Seats: h.SeatsOf(3, 4), State: h.Held, Expires: a.At + 100}
			})
		}, NeverWrong},
		{"a sold seat of an old sailing comes free", func(s *story) {
			s.trim("sell", true)
			s.try("misuse").Answer = h.Answer{}
			e := s.try("expired")
			e.Map, e.Answer.Map, e.Answer.Free = ".S....", seatMap(".S....").Map, 5
		}, NeverWrong},
		{"count skips a free seat", func(s *story) { s.both("count", func(a *h.Answer) { a.Seats = h.SeatsOf(4, 5) }) }, NeverWrong},
		{"seat_taken wins over no_such_seat", func(s *story) { s.both("beyond", func(a *h.Answer) { a.Code = h.SeatTaken }) }, NeverWrong},
		{"an effect that the log lacks", func(s *story) { s.unlog("lost answer") }, NeverWrong},
		{"a write that nobody sent", func(s *story) { s.try("lost answer").Request.Key++ }, NeverWrong},
		{"another customer's details", func(s *story) { s.try("sell").Answer.Party++ }, NeverWrong},
		{"a hold outlives its time", func(s *story) { s.try("lapsed").Answer.State = h.Held }, NeverWrong},
		{"time stands still", func(s *story) {
			e, a := s.try("expired"), s.try("full").Answer
			a.Index, a.At = s.try("early").Answer.Index, s.try("early").Answer.At
			e.Answer = a
		}, NeverWrong},
		{"time goes back", func(s *story) { s.both("beyond", func(a *h.Answer) { a.At -= 100 }) }, NeverWrong},
		{"time is far ahead", func(s *story) { s.both("retire", func(a *h.Answer) { a.At += 3_600_000 }) }, NeverWrong},
		{"410 before the retirement", func(s *story) { s.try("held").Answer = refusal(410, h.SailingRetired) }, NeverWrong},
		{"the route is forgotten", func(s *story) { s.try("held").Answer = refusal(404, h.NoSuchRoute) }, NeverWrong},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := good()
			c.change(s)
			paths := save(t, &s.Route)
			report, err := Files(paths, Options{Skew: time.Duration(len(paths)-1) * time.Minute})
			if err != nil {
				t.Fatal(err)
			}
			if c.want == unbroken && report.Violations() > 0 || c.want != unbroken && report.Verdicts[c.want].Violations == 0 {
				var text strings.Builder
				report.Print(&text)
				t.Errorf("want promise %d broken (0 is none):\n%s", c.want+1, &text)
			}
		})
	}
}

func TestReportSaysWhatWasChecked(t *testing.T) {
	s := good()
	r := checkRoute(&s.Route, Options{}).report
	if r.Writes != 16 || r.Logged != 15 || r.Resolved != 1 || r.Repeats != 1 || r.Reads != 5 || r.Unmodelled != 0 || r.Terms != 2 {
		t.Errorf("with the whole log: %+v", r)
	}
	s = good()
	s.trim("early", false)
	if r := checkRoute(&s.Route, Options{}).report; r.Unlogged != 11 || r.Unmodelled == 0 {
		t.Errorf("with a trimmed log: %+v", r)
	}
}

// FuzzCheck garbles the numbers of a good history. Any verdict will do, but no panic.
func FuzzCheck(f *testing.F) {
	f.Add([]byte{3, 0, 0, 12, 3, 200})
	f.Fuzz(func(t *testing.T, edits []byte) {
		s := good()
		for ; len(edits) >= 3; edits = edits[3:] {
			try, v := &s.Tries[int(edits[0])%len(s.Tries)], edits[2]
			[]func(){
				func() { try.Request.Op = h.Op(v) },
				func() { try.Request.Count = uint16(v) << 6 },
				func() { try.Request.Seats = h.SeatsOf(int(v) << 6) },
				func() { try.Answer.Seats = h.SeatsOf(int(v) << 6) },
				func() { try.Answer.Index = uint64(v) },
				func() { try.Answer.Status, try.Answer.Code = 200+uint16(v), h.Code(v%16) },
				func() { try.Map = strings.Repeat(".", int(v)) },
				func() { s.Entries = s.Entries[int(v)%(len(s.Entries)+1):] },
			}[edits[1]%8]()
		}
		checkRoute(&s.Route, Options{})
	})
}

// BenchmarkFiles checks two million calls on 200 routes, with their logs.
func BenchmarkFiles(b *testing.B) {
	var routes []*h.Route
	calls := 0
	for n := 1; n <= 200; n++ {
		s := &story{Route: h.Route{Name: fmt.Sprint("route-", n)}, now: h.Millis(epoch), named: map[string]int{}}
		for i := 0; len(s.Tries) < 340_000/n; i++ {
			tries, entries, seats := len(s.Tries), len(s.Entries), []byte(strings.Repeat(".", 500))
			s.call("open", h.Request{Op: h.Open, Count: 500}, h.Answer{Status: 201})
			for seat := range 250 {
				hold := fmt.Sprint(seat)
				s.hold(hold, h.Digest(seat+1), 600_000, seat+1)
				s.on("read", h.ReadBooking, hold, h.Held)
				s.on("sell"+hold, h.Sell, hold, h.Sold)
				seats[seat] = 'S'
				s.call("show", h.Request{Op: h.ReadSailing}, seatMap(string(seats)))
			}
			name := fmt.Sprint("sailing-", i)
			for j := range s.Tries[tries:] {
				s.Tries[tries+j].Request.Sailing = name
			}
			for j := range s.Entries[entries:] {
				s.Entries[entries+j].Request.Sailing = name
			}
		}
		s.Pages = []h.Page{{From: 1, Next: s.index + 1}}
		routes, calls = append(routes, &s.Route), calls+len(s.Tries)
	}
	paths := save(b, routes...)
	routes = nil
	for b.Loop() {
		if r, err := Files(paths, Options{}); err != nil || r.Err() != nil {
			b.Fatal(r, err)
		}
	}
	b.ReportMetric(float64(calls*b.N)/b.Elapsed().Seconds(), "calls/s")
}
