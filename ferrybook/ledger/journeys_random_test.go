package ledger_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/verify/solo"
)

const usualSeeds = 20

var journeySeeds = flag.Int("journey-seeds", usualSeeds, "how many random stories of journeys to play, of each kind")

// A weather says what may befall a story, beside lost replies and any order of messages.
type weather struct{ ends, setbacks bool } // the first is cancelling, retiring and deleting

// Clients and the mail do things at random to the journeys of three routes. judge_test.go has what must hold.
func TestJourneysKeepTheirPromises(t *testing.T) {
	for name, w := range map[string]weather{"calm": {}, "ends": {ends: true}, "setbacks": {setbacks: true}, "all": {true, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			seen, played := map[string]int{}, 0
			for seed := range *journeySeeds {
				t.Run(fmt.Sprint(seed), func(t *testing.T) { played++; newStory(t, w, uint64(seed), seen).play() })
			}
			t.Log(seen)
			wanted := []string{"hold_journey ok", "hold_journey leg_refused", "sell_journey ok", "change ok", "refund_journey ok", "a leg is kept"}
			if w != (weather{}) {
				wanted = append(wanted, "a journey is broken")
			}
			if w.setbacks {
				wanted = append(wanted, "a leg is detached")
			}
			for _, what := range wanted {
				if seen[what] == 0 && played >= usualSeeds {
					t.Errorf("no story has come to this: %s", what)
				}
			}
		})
	}
}

const berths = 6 // the seats of each sailing, and its cabins

var routes = []string{"r1", "r2", "r3"}

type story struct {
	*fleet
	*rand.Rand
	weather
	seen    map[string]int
	places  []ledger.Place
	calls   []*asked
	backups map[string][]solo.Backup
	diary   []string

	now    snapshot
	bought map[string]bool // the bookings whose sale a client has asked for
	given  map[string]bool // and those that one has asked to give up, in whole or in part
}

// An asked write is tried again and again, also after its answer.
type asked struct {
	request
	at     ledger.Place
	answer *ledger.Answer
}

func newStory(t *testing.T, w weather, seed uint64, seen map[string]int) *story {
	s := &story{
		fleet: newFleet(t), Rand: rand.New(rand.NewPCG(seed, 1)), weather: w, seen: seen,
		backups: map[string][]solo.Backup{}, bought: map[string]bool{}, given: map[string]bool{},
	}
	for _, route := range routes {
		s.places = append(s.places, s.open(route, "out", berths), s.open(route, "back", berths))
	}
	t.Cleanup(func() {
		for _, line := range s.diary {
			if t.Failed() {
				t.Log(line)
			}
		}
	})
	return s
}

func (s *story) note(format string, a ...any) { s.diary = append(s.diary, fmt.Sprintf(format, a...)) }

func pick[T any](r *rand.Rand, of []T) T { return of[r.IntN(len(of))] }

func (s *story) play() {
	s.now = s.snapshot()
	for step := range 400 {
		s.Paused = true
		steady := s.step()
		before := s.now
		s.now = s.snapshot()
		if s.judge(before, steady); step == 200 {
			s.rest(0)
		}
	}
	s.rest(time.Hour)
	s.judgeEnd()
}

// rest lets the routes finish by themselves.
func (s *story) rest(d time.Duration) {
	s.note("rest for %v", d)
	s.Paused = false
	s.Run()
	s.Advance(d)
	for _, c := range s.calls {
		if c.answer == nil && !s.setbacks {
			s.retry(c)
		}
	}
	s.Advance(d)
	before := s.now
	s.now = s.snapshot()
	s.judge(before, true)
	s.judgeRest()
}

// step reports false if it has taken some route back, or made it again.
func (s *story) step() (steady bool) {
	switch n := s.IntN(200); {
	case n < 100:
		if steps := s.Steps(); len(steps) > 0 {
			step, lose := pick(s.Rand, steps), s.IntN(5) == 0
			s.note("%s/%s sends %s to %v, and loses the reply: %t", step.Group, step.Scope, step.Name, step.To, lose)
			s.Take(step, lose)
		}
	case n < 150:
		s.call()
	case n < 175 && len(s.calls) > 0:
		s.retry(s.calls[max(0, len(s.calls)-1-s.IntN(8))])
	case n < 183:
		d := time.Duration(s.IntN(4000)) * time.Millisecond
		s.note("%v pass", d)
		s.Advance(d)
	case n < 186:
		s.note("all mail arrives")
		s.Paused = false
		s.Run()
	case n < 193 && s.setbacks:
		if route := pick(s.Rand, routes); s.Group(route) != nil {
			s.note("backup %d of %s", len(s.backups[route]), route)
			s.backups[route] = append(s.backups[route], s.Backup(route))
		}
	case n < 197 && s.setbacks:
		s.setBack()
		return false
	case n >= 197 && s.ends:
		return s.end()
	}
	return true
}

// setBack takes some routes each to a moment of its own. That may be from before an earlier setback, as in a revert.
func (s *story) setBack() {
	var chosen []solo.Backup
	for _, route := range routes {
		if all := s.backups[route]; len(all) > 0 && s.IntN(2) == 0 {
			i := max(0, len(all)-1-s.IntN(2))
			s.note("%s goes back to backup %d", route, i)
			chosen, s.backups[route] = append(chosen, all[i]), append(all, s.Backup(route))
		}
	}
	if chosen != nil {
		s.Restore(chosen...)
	}
}

func (s *story) end() (steady bool) {
	switch p := pick(s.Rand, s.places); s.IntN(5) {
	case 0, 1:
		s.ask(p, ledger.Command{Op: ledger.Cancel})
	case 2, 3:
		s.ask(p, ledger.Command{Op: ledger.Retire})
	default:
		s.note("%s is deleted, or made again", p.Route)
		if s.backups[p.Route] = nil; s.Group(p.Route) != nil {
			s.Delete(p.Route)
		} else {
			s.open(p.Route, "out", berths)
			s.open(p.Route, "back", berths)
		}
		return false
	}
	return true
}

func (s *story) wish(p ledger.Place) ledger.Wish {
	w := ledger.Wish{Place: p}
	switch s.IntN(4) {
	case 0:
		w.Seats = []int{1 + s.IntN(berths)}
	case 1:
		w.Take = amounts("cabins", 1+s.IntN(2))
	default:
		w.Count, w.Take = 1+s.IntN(2), amounts("cabins", 1)[:s.IntN(2)]
	}
	return w
}

// change keeps some of the old legs, perhaps with less, and adds another.
func (s *story) change(home ledger.Place, old string, legs []ledger.Leg) {
	var wishes []ledger.Wish
	fewer := false
	for i, l := range legs {
		switch n := s.IntN(3); {
		case n == 0:
		case n == 1 && len(l.Seats) > 1:
			wishes, fewer = append(wishes, ledger.Wish{Keep: i + 1, Given: ledger.GivenSeats | ledger.GivenPools, Seats: l.Seats[1:]}), true
		default:
			wishes = append(wishes, ledger.Wish{Keep: i + 1})
		}
	}
	if !fewer || s.IntN(2) == 0 {
		wishes = append(wishes, s.wish(pick(s.Rand, s.places)))
	}
	s.ask(home, changeOf(home, old, wishes[max(0, len(wishes)-ledger.MaxLegs):]...))
}

// call makes a write that has a fair chance of success.
func (s *story) call() {
	p := pick(s.Rand, s.places)
	journeys, bookings := slices.Clone(s.now.journeyList), slices.Clone(s.now.bookingList)
	if s.IntN(8) > 0 {
		journeys = slices.DeleteFunc(journeys, func(j *homed) bool { return !j.State.Occupies() })
		bookings = slices.DeleteFunc(bookings, func(b *placed) bool { return !b.State.Occupies() || b.InJourney() })
	}
	switch n := s.IntN(20); {
	case n < 11 && len(journeys) > 0:
		switch j := pick(s.Rand, journeys); {
		case j.State == ledger.Sold && n < 8:
			s.change(j.home, j.Name, j.Legs)
		case j.State == ledger.Sold || n == 0:
			s.ask(j.home, onJourney(ledger.RefundJourney, j.Name))
		case n < 3:
			s.ask(j.home, onJourney([]ledger.Op{ledger.ReleaseJourney, ledger.ExtendJourney}[n-1], j.Name))
		default:
			s.ask(j.home, onJourney(ledger.SellJourney, j.Name))
		}
	case n < 13 && len(bookings) > 0:
		switch b := pick(s.Rand, bookings); {
		case b.State == ledger.Held:
			s.ask(b.at, ledger.Command{Op: ledger.Sell, Booking: b.Name})
		case s.IntN(3) == 0:
			s.ask(b.at, ledger.Command{Op: ledger.Refund, Booking: b.Name})
		default:
			s.change(b.at, b.Name, []ledger.Leg{{Seats: b.Seats}})
		}
	case n == 13 && len(s.now.bookingList) > 0:
		b := pick(s.Rand, s.now.bookingList)
		s.ask(b.at, detach(b.Name))
	case n < 16:
		w := s.wish(p)
		s.ask(p, ledger.Command{Op: ledger.Hold, Seats: w.Seats, Count: w.Count, Take: w.Take, Customer: "rival", TTL: 8000})
	default:
		legs := []ledger.Wish{s.wish(p), s.wish(pick(s.Rand, s.places)), s.wish(pick(s.Rand, s.places))}
		s.ask(p, holdJourney(time.Duration(500+s.IntN(15_000))*time.Millisecond, legs[:2+s.IntN(4)/3]...))
	}
}

func (s *story) ask(at ledger.Place, c ledger.Command) {
	switch c.Op {
	case ledger.Sell:
		s.bought[id(at, c.Booking)] = true
	case ledger.Refund:
		s.given[id(at, c.Booking)] = true
	case ledger.RefundJourney:
		s.mark(s.given, at, c.Trip.Journey)
	case ledger.SellJourney:
		s.mark(s.bought, at, c.Trip.Journey)
		s.mark(s.given, at, s.now.journeys[id(at, c.Trip.Journey)].Replaces)
	}
	call := &asked{request: s.keyed(c), at: at}
	s.calls = append(s.calls, call)
	s.retry(call)
}

// mark adds a booking, or a journey's legs, to a set.
func (s *story) mark(set map[string]bool, home ledger.Place, name string) {
	if set[id(home, name)] = true; ledger.IsJourney(name) {
		for _, l := range s.now.journeys[id(home, name)].Legs {
			set[id(l.Place, l.Booking)] = true
		}
	}
}

func (s *story) retry(c *asked) {
	a, answered := s.try(c.at, c.request)
	if s.note("%s: %v %s %+v at %v: answered %t, %v", c.key, c.Op, c.Booking, c.Trip, c.at, answered, a.Code); !answered {
		return
	}
	if s.weather == (weather{}) {
		s.judgeAnswer(c, &a)
	}
	if c.answer == nil {
		s.seen[fmt.Sprint(c.Op, " ", a.Code)]++
	}
	c.answer = &a
}
