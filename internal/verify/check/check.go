// Package check decides whether a history keeps Mayfly's promises.
//
// Every decided answer names its place in its route's log, so there is no order
// to search for. The checker sorts a route's answers by index, and then needs
// only two passes: backwards, to see that the order agrees with real time, and
// forwards, to see that a model of the ledger gives the same answers. A history
// that passes both is linearizable, with the indexes as the witness.
package check

import (
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/verify/check/history"
)

// Options say how far the clients' clocks can be trusted.
type Options struct {
	// Skew is how far a client's clock may be from real time. It widens only the
	// rules about the ledger's own time: the order of calls needs no such bound.
	Skew time.Duration
}

// Files checks the saved histories as one, with the routes in parallel.
func Files(paths []string, opts Options) (*Report, error) {
	in, err := history.Read(paths...)
	if err != nil {
		return nil, err
	}
	defer in.Close()

	var (
		mu     sync.Mutex
		report = &Report{}
		clocks = offsets{}
		group  errgroup.Group
	)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, name := range in.Routes() {
		group.Go(func() error {
			h, err := in.Route(name)
			if err != nil {
				return err
			}
			c := checkRoute(h, opts)
			mu.Lock()
			defer mu.Unlock()
			report.Merge(&c.report)
			clocks.merge(c.offsets)
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	clocks.judge(report)
	return report, nil
}

// A checker checks one route.
type checker struct {
	*history.Route
	opts    Options
	report  Report
	offsets offsets

	writes   map[writeID]*write
	timeline []event
	log      coverage
	opened   map[string]bool
	doubts   map[string]int64
}

func checkRoute(h *history.Route, opts Options) *checker {
	c := &checker{Route: h, opts: opts, offsets: offsets{}}
	c.report.Routes, c.report.Tries = 1, len(h.Tries)
	c.checkLeaders()
	c.buildTimeline()
	c.opened, c.doubts = c.findOpened(), c.findDoubts()
	c.countUnanswered()
	c.countUnread()
	c.checkRealTime(c.timelineWithPolls())
	c.checkPolls()
	c.checkStamps()
	c.checkUnplaced()
	c.replay()
	return c
}

func (c *checker) fail(p Promise, format string, args ...any) {
	c.report.Fail(p, c.Name+": "+format, args...)
}

func (c *checker) checkLeaders() {
	leaders := map[uint64]history.Sighting{}
	for _, s := range c.Sightings {
		first, seen := leaders[s.Term]
		if !seen {
			leaders[s.Term] = s
			c.report.Terms++
		} else if first != s {
			c.fail(OneLeader, "term %d was led by node %d, incarnation %d, and by node %d, incarnation %d",
				s.Term, first.Node, first.Incarnation, s.Node, s.Incarnation)
		}
	}
}
