package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/node/rejoin"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// Three of a route's shards restart with all that they had.
func TestRecordsCatchUpWithoutTheCatalog(t *testing.T) {
	var err error
	play(t, func(s *stage) {
		s.openSailing()
		s.catalogDown = forever
		s.restartAll(A, B, C)
		held := s.mayHold()
		if !held() {
			err = fmt.Errorf("no answer in 5 s: %s", s.trouble[A])
		}
		s.catalogDown = 0
		s.must("a seat is held", held)
	})
	knownissue.Expect(t, "K120", string(rejoin.AwaitsCatalog), err)
}

// Bug MV8. There is room for a majority of each route, and a route whose shards have all restarted needs a term in all five records.
func TestShardsRestartInTimeAtFullLaunchers(t *testing.T) {
	t.Parallel()
	play := func(spare int) (err error) {
		fleet{routes: 8, nodesPerWorker: 1, lifetime: time.Hour, seeds: 1}.serve(t, func(s *service) {
			for _, k := range slices.Clone(s.workers) {
				if k.Slot.Node > 3 {
					k.kill()
				}
			}
			s.mostWorkers = len(s.workers) + spare
			if s.countServing() < len(s.routes) {
				t.Error("routes are down before the restart")
			}
			for _, sh := range s.shards {
				s.reboot(sh)
			}
			if late := len(s.routes) - s.countServing(); late > 0 {
				err = fmt.Errorf("%d routes have no answer after 5s", late)
			}
			if s.runFor(6*recovery, nil); s.countServing() < len(s.routes) {
				err = errors.New("a route stays down")
			}
			s.mostWorkers = 0
		})
		return err
	}
	for _, spare := range []int{100, 2, 1, 0} {
		if err := play(spare); err != nil {
			t.Errorf("with %d places to spare: %v", spare, err)
		}
	}
}

// The launchers have room for two routes' workers. Only a lone machine's keeper is told so.
func TestIdleRoutesMakeRoomWhereTheRoomIsNotKnown(t *testing.T) {
	t.Parallel()
	play := func(known int) (err error) {
		withSleepers(t, 4, func(p *plan) {
			p.nodesPerWorker, p.idleAfter, p.mostAwake, p.mostDynamicCrews = 1, 20*time.Second, known, known
		}, func(d idleGroups) {
			d.mostWorkers = 10
			for i, r := range d.routes {
				op := r.operation("s1", hold)
				d.begin(op, d.gateways[0], func() {})
				if !d.runFor(2*recovery, func() bool { return op.answered }) {
					err = fmt.Errorf("%d idle routes keep their workers, and the next has no answer", i)
					break
				}
			}
			d.mostWorkers = 0
		})
		return err
	}
	if err := play(2); err != nil {
		t.Error(err)
	}
	if err := play(0); err != nil {
		t.Error(err)
	}
}

// Busy routes have given up the workers beyond their majorities, so their other records cannot catch up before they sleep.
func TestIdleRoutesWithBareMajoritiesMakeRoom(t *testing.T) {
	t.Parallel()
	withSleepers(t, 4, func(p *plan) { p.nodesPerWorker, p.idleAfter = 1, 20*time.Second }, func(d idleGroups) {
		for _, r := range d.routes[:3] {
			d.begin(r.operation("s1", hold), d.gateways[0], func() {})
		}
		d.runFor(recovery, nil)
		for _, k := range slices.Clone(d.workers) {
			if k.Slot.Node > 3 {
				k.kill()
			}
		}
		d.mostWorkers = len(d.workers)
		defer func() { d.mostWorkers = 0 }()
		op := d.routes[3].operation("s1", hold)
		d.begin(op, d.gateways[0], func() {})
		if !d.runFor(2*recovery, func() bool { return op.answered }) {
			t.Error("idle routes keep their workers, and the next has no answer")
		}
	})
}
