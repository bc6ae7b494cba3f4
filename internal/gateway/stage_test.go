package gateway

import (
	"container/heap"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/mailbox"
)

// A stage is a gateway's limits and its group client, on made-up time, in front of workers that a test plays.
type stage struct {
	*Gateway
	dice   *rand.Rand
	now    time.Duration
	events events
	routes []*route // with the workers in turn

	// work returns when a call that is sent now is answered, or never, and how long it waits for its worker.
	work func(*route) (end, lag time.Duration)
	// lateness returns how long the gateway waits for a core.
	lateness func() time.Duration

	byID        []*route
	loop        *loop.Loop
	groupClient *groupclient.Core
	inbox       []func()
	turned      time.Duration
	working     map[uint64]bool // by serial
}

const never = time.Duration(math.MaxInt64)

type event struct {
	at time.Duration
	f  func()
}

type events []event

func (h events) Len() int           { return len(h) }
func (h events) Less(i, j int) bool { return h[i].at < h[j].at }
func (h events) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *events) Push(x any)        { *h = append(*h, x.(event)) }

func (h *events) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

func newStage(seed uint64, routes, workers int) *stage {
	s := &stage{
		Gateway: New(Bookings, Backend{}, auth.Security{}, Limits{}), dice: rand.New(rand.NewPCG(seed, 0)),
		loop: loop.New(seed), working: map[uint64]bool{}, lateness: func() time.Duration { return 0 },
	}
	s.groupClient = groupclient.New(s.loop, s)
	for i := range routes {
		s.routes = append(s.routes, &route{Group: group.Group{ID: group.ID(i + 1), Shards: []int{0}, Crew: group.Crew(i % workers)}})
	}
	s.byID = s.routes
	return s
}

func (s *stage) at(t time.Duration, f func()) { heap.Push(&s.events, event{t, f}) }
func (s *stage) clock() time.Time             { return time.Unix(0, 0).Add(s.now) }

// about draws a store's delay.
func (s *stage) about(median time.Duration) time.Duration {
	return time.Duration(float64(median) * math.Exp(0.3*s.dice.NormFloat64()))
}

// Send plays the workers. Like a leader, they ignore the repeat of a request that waits.
func (s *stage) Send(_ mailbox.Address, letter []byte) {
	new(mail.Reader).Read(letter, func(m mail.Message) {
		r := m.(*mail.Request)
		if r.Verb != mail.Write || s.working[r.Serial] {
			return
		}
		s.working[r.Serial] = true
		if end, lag := s.work(s.byID[r.Group-1]); end != never {
			reply := mail.Encode(&mail.Reply{Group: r.Group, Serial: r.Serial, Tag: r.Tag, Verdict: mail.Answered, From: 1, Leader: 1, Lag: lag})
			s.at(end, func() {
				s.inbox = append(s.inbox, func() { delete(s.working, r.Serial); s.groupClient.Deliver(reply) })
			})
		}
	})
}

// call makes a write, and tells done how it ended and after how long.
func (s *stage) call(r *route, done func(err error, took time.Duration)) {
	c := &call{to: r, start: s.clock()}
	end := func(err error) {
		tell := func() { done(err, s.clock().Sub(c.start)) }
		if err != groupclient.ErrBusy || !s.refusals.mustWait(s.now-s.clock().Sub(c.start), s.now) {
			tell()
		} else if s.refusals.add(s.now, heldCall{wake: tell}) {
			s.tick()
		}
	}
	err := s.screen(r, s.intake)
	if err == nil {
		err = s.enter(c)
	}
	if err == errSilent { // which is never held
		done(groupclient.ErrBusy, 0)
		return
	} else if err != nil {
		end(groupclient.ErrBusy)
		return
	}
	s.inbox = append(s.inbox, func() {
		s.groupClient.Do(r.Group, mail.Request{Verb: mail.Write, Command: state.Command{ID: "k"}}, func(_ state.Outcome, err error) {
			s.leave(c, err)
			end(err)
		})
	})
}

// tick does what the goroutine of Gateway.hold would.
func (s *stage) tick() {
	s.at(s.now+refusalTick, func() {
		due, more := s.refusals.tick(s.now, s.lateness())
		if more {
			s.tick()
		}
		for _, held := range slices.Concat(due...) {
			held.wake()
		}
	})
}

// arrivals lets a time pass, in which so many customers a second come. The group client takes a turn each millisecond.
func (s *stage) arrivals(rate float64, length time.Duration, customer func()) {
	for until := s.now + length; s.now < until; {
		next := s.now + time.Duration(s.dice.ExpFloat64()*float64(time.Second)/rate)
		for turn := max(s.turned+time.Millisecond, s.now); turn <= next; turn += time.Millisecond {
			s.runUntil(turn)
			inbox := s.inbox
			s.inbox, s.turned = nil, turn
			s.loop.Turn(turn, turn.Milliseconds(), inbox...)
		}
		s.runUntil(next)
		customer()
	}
}

func (s *stage) runUntil(t time.Duration) {
	for len(s.events) > 0 && s.events[0].at <= t {
		e := heap.Pop(&s.events).(event)
		s.now = max(s.now, e.at)
		e.f()
	}
	s.now = t
}
