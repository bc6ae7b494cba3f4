package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// withoutAnchors returns a service whose log is as 0.1.0 wrote it, until upgrade is called.
func withoutAnchors(t *testing.T, machines int) (s *service, upgrade func()) {
	s = newIdleService(t, plan{sizes: []int{5}, machines: machines, lifetime: time.Hour})
	setEarly := func(early bool) {
		for _, l := range s.launchers {
			l.host.clock.early = early
		}
	}
	setEarly(true)
	s.openFirst()
	return s, func() {
		s.snapshot() // which has no word of the pending deadlines
		s.killWorkers()
		setEarly(false)
	}
}

func TestTheFirstStartOnALogWithoutAnchorsEndsNoHoldEarly(t *testing.T) {
	t.Parallel()
	for name, startsFirst := range map[string]bool{"the clock leaps before that start": false, "it leaps soon after": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, upgrade := withoutAnchors(t, 1)
			began := s.now
			leapt, beyond := s.holdFor(time.Minute), s.holdFor(4*time.Minute)
			if upgrade(); startsFirst {
				s.uptimeLost = 10 * time.Second // that start's own gap
				s.holdFor(time.Second)
			}
			s.rebootClock(s.gatewayClock(), 2*time.Minute)
			s.wantAt(began+59*time.Second, leapt, ledger.Held)
			made, later := s.now, s.holdFor(20*time.Second)
			s.wantAt(began+75*time.Second, leapt, ledger.Expired)
			s.wantAt(made+22*time.Second, later, ledger.Expired)
			s.wantAt(began+4*time.Minute-time.Second, beyond, ledger.Held)
			s.wantAt(began+4*time.Minute+15*time.Second, beyond, ledger.Expired)
		})
	}
}

// The oracle objects to any leap in the log.
func TestSeveralMachinesConfirmTheTimeSinceALogWithoutAnchors(t *testing.T) {
	t.Parallel()
	s, upgrade := withoutAnchors(t, 5)
	b := s.holdFor(30 * time.Second)
	upgrade()
	s.launchCuts = []*cut{{^places(0), ^places(0)}}
	s.runFor(40*time.Second, nil)
	s.launchCuts = nil
	s.wantAt(s.now+recovery, b, ledger.Expired)
}

// Bug UA3.
func TestOnlyALogsFirstAnchorInheritsItsDeadlines(t *testing.T) {
	t.Parallel()
	s, _ := alone(t, time.Hour)
	s.holdFor(time.Minute)
	s.snapshot()
	s.rebootClock(s.gatewayClock(), 0)
	s.holdFor(time.Minute)
	var inherits []bool
	for _, e := range s.r.log {
		if b := state.PeekBatch(e.Data); b.Anchor.Boot != 0 {
			inherits = append(inherits, b.Inherits)
		}
	}
	if len(inherits) < 2 || !inherits[0] || slices.Contains(inherits[1:], true) {
		t.Errorf("the entries with anchors inherit: %v", inherits)
	}
}
