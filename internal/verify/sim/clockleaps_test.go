package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/proto/vouch"
)

func (s *service) holdFor(ttl time.Duration) ledger.Booking {
	s.t.Helper()
	return s.booking(ledger.Command{Op: ledger.Hold, Count: 1, Customer: "c", TTL: ttl.Milliseconds()})
}

// wantAt waits until a moment, and checks a booking's state.
func (s *service) wantAt(moment time.Duration, b ledger.Booking, want ledger.State) {
	s.t.Helper()
	s.runFor(max(moment-s.now, 0), nil)
	if got := s.stateOf(b); got != want {
		s.t.Errorf("after %v a hold is %v, and should be %v", s.now.Round(time.Second), got, want)
	}
}

// rebootClock ends every worker, and has the next ones find their machine under another boot, with its clock so far on.
func (s *service) rebootClock(c *clock, later time.Duration) {
	s.uptimeLost = s.now + later
	c.boots++
	c.upset(s.now, 1, later)
	c.gained += later // by chance its monotonic clock would bear that out
	s.killWorkers()
}

func (s *service) killWorkers() {
	for _, k := range slices.Clone(s.workers) {
		k.kill()
	}
}

// order makes a call that is none of the ledger's.
func (s *service) order(r mail.Request) (o state.Outcome) {
	s.t.Helper()
	g := s.gateways[0]
	g.post(func() { g.groupClient.Do(s.r.Group, r, func(got state.Outcome, _ error) { o = got }) })
	if s.runFor(recovery, func() bool { return o.Status != 0 }); o.Status == 0 {
		s.t.Fatal("a call has no answer")
	}
	return o
}

func (s *service) trimmed() bool {
	return s.order(mail.Request{Verb: mail.History, From: 1, Limit: 1}).Status == state.Trimmed
}

// snapshot leaves the next leader nothing to replay.
func (s *service) snapshot() {
	s.order(mail.Request{Verb: mail.Upgrade})
	s.runFor(3*time.Second, nil)
}

// Bug N5. To its processes, a lone machine whose clock is set a year ahead is just like one that was frozen for a year.
func TestALoneMachinesWrongClockExpiresNoHold(t *testing.T) {
	s, c := alone(t, time.Hour)
	b := s.booking(hold)
	s.misstamp(c, year)
	if got := s.stateOf(b); got != ledger.Held {
		t.Errorf("a hold for a day is %v after %v", got, s.now.Round(time.Second))
	}
}

var unconfirmedLeaps = map[string]func(s *service, c *clock, by time.Duration){
	"under one leader": func(s *service, c *clock, by time.Duration) { c.upset(s.now, 1, by) },
	"between workers": func(s *service, c *clock, by time.Duration) {
		c.upset(s.now, 1, by)
		s.killWorkers()
	},
	"across a reboot": (*service).rebootClock,
}

// Bug K102.
func TestALeapPutsOffExactlyTheHoldsThatWerePending(t *testing.T) {
	for name, leap := range unconfirmedLeaps {
		t.Run(name, func(t *testing.T) {
			s, c := alone(t, time.Minute)
			began := s.now
			over, leapt, beyond := s.holdFor(50*time.Second), s.holdFor(5*time.Minute), s.holdFor(13*time.Minute)
			s.runFor(time.Minute, nil)
			leap(s, c, 10*time.Minute)
			s.wantAt(began+3*time.Minute+2*time.Second, beyond, ledger.Held) // the first call since
			s.wantAt(s.now, over, ledger.Expired)
			made, later := s.now, s.holdFor(90*time.Second)
			s.snapshot()
			s.wantAt(made+89*time.Second, later, ledger.Held)
			s.wantAt(made+92*time.Second, later, ledger.Expired)
			s.wantAt(began+5*time.Minute-time.Second, leapt, ledger.Held)
			s.wantAt(began+5*time.Minute+10*time.Second, leapt, ledger.Expired)
			s.wantAt(began+13*time.Minute-time.Second, beyond, ledger.Held)
			s.wantAt(began+13*time.Minute+10*time.Second, beyond, ledger.Expired)
		})
	}
}

func TestALeapThatNothingConfirmsTrimsNoLog(t *testing.T) {
	t.Parallel()
	for name, leap := range unconfirmedLeaps {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, c := alone(t, 10*time.Minute)
			s.runFor(s.plan.retention/2, nil)
			leap(s, c, year)
			if s.runFor(s.plan.retention/2-time.Minute, nil); s.trimmed() {
				t.Error("the log is trimmed before its time")
			}
			if s.runFor(13*time.Minute, nil); !s.trimmed() {
				t.Error("the log is kept past its time")
			}
		})
	}
}

func TestAClockThatIsWrongWhileNobodyCallsLeavesNoTrace(t *testing.T) {
	s, c := alone(t, time.Hour)
	began, b := s.now, s.holdFor(time.Minute)
	c.upset(s.now, 1, year)
	s.runFor(30*time.Second, nil)
	c.setRight()
	s.wantAt(began+59*time.Second, b, ledger.Held)
	s.wantAt(began+62*time.Second, b, ledger.Expired)
	if ahead := time.Duration(s.r.latest().at-genesis)*ms - s.now; ahead > clockSlack {
		t.Errorf("logged time is %v ahead", ahead)
	}
}

// No worker runs as the deadline passes. The oracle objects to any leap in the log.
func TestTimeThatIsConfirmedEndsAHold(t *testing.T) {
	for name, p := range map[string]plan{
		"by the monotonic clock":           {sizes: []int{5}, machines: 1},
		"by other nodes' machines":         {sizes: []int{5}, machines: 5},
		"by a function's keeper or caller": {sizes: []int{1}},
	} {
		t.Run(name, func(t *testing.T) {
			p.lifetime = time.Hour
			s := newService(t, p)
			b := s.holdFor(30 * time.Second)
			s.launchCuts = []*cut{{^places(0), ^places(0)}}
			s.killWorkers()
			if s.runFor(40*time.Second, nil); len(s.workers) > 0 {
				t.Fatal("a worker has started")
			}
			for _, l := range s.launchers {
				if p.machines != 1 {
					l.host.clock.boots++
				}
			}
			s.launchCuts = nil
			s.wantAt(s.now+recovery, b, ledger.Expired)
		})
	}
}

func TestAFunctionsWrongClockExpiresNoHoldOfARouteOfOneNode(t *testing.T) {
	s := newService(t, plan{sizes: []int{1}, lifetime: time.Hour})
	b := s.booking(hold)
	s.misstamp(s.r.leader.clock(), year)
	s.wantAt(s.now, b, ledger.Held)
}

// Bug TA3. A machine that another has joined has a launcher's word, even while that other is out of reach.
func TestAWordThatNoOtherMachineSharesConfirmsNoLeap(t *testing.T) {
	s, c := alone(t, time.Hour)
	s.playLauncher(c, func() vouch.Verdict { return vouch.Verdict{Time: c.wall(s.now), Unconfirmed: c.wrong} })
	b := s.holdFor(time.Hour)
	s.snapshot()
	c.upset(s.now, 1, year)
	s.wantAt(s.now+5*time.Second, b, ledger.Held)
	if s.runFor(time.Minute, nil); s.trimmed() {
		t.Error("the log is trimmed before its time")
	}
}

// The same with no deadline pending, so that no doubt of the last stamp stands in for the rule.
func TestAWordThatNoOtherMachineSharesTrimsNoLog(t *testing.T) {
	s, c := alone(t, time.Hour)
	s.playLauncher(c, func() vouch.Verdict { return vouch.Verdict{Time: c.wall(s.now), Unconfirmed: c.wrong} })
	s.snapshot()
	c.upset(s.now, 1, year)
	if s.runFor(time.Minute, nil); s.trimmed() {
		t.Error("the log is trimmed before its time")
	}
}

// Bug K104.
func TestAClockThatIsBehindWhileNobodyCallsRevivesNoHold(t *testing.T) {
	s, c := alone(t, time.Hour)
	b := s.holdFor(time.Minute)
	s.runFor(2*time.Minute, nil)
	c.upset(s.now, 1, -100*time.Second)
	s.runFor(15*time.Second, nil)
	c.setRight()
	s.wantAt(s.now+5*time.Second, b, ledger.Expired)
}
