package witness

import (
	"context"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/shard"
)

// This file is a shard's part in a census. Each call of a large cluster waits for one that began after it came.
// No wait here runs out in a call's favour: if a taker is silent, the next is asked.

// maxPetitions is how many a shard may have open.
const maxPetitions = 3

// A petitioner is the part of a lookout that asks for censuses.
type petitioner struct {
	*pollster
	pace    pace
	open    []petition
	covered uint64               // the last call that a census has been asked for
	next    time.Time            // when another may be
	took    time.Duration        // the last petition did
	failed  map[string]time.Time // when each taker last did
}

// A petition asks one taker for a census.
type petition struct {
	*poll
	calls uint64 // that it can clear
}

func newPetitioner(p *pollster) petitioner {
	return petitioner{pollster: p, pace: takerPace, failed: map[string]time.Time{}}
}

// tendCensus is tend for the census.
func (l *lookout) tendCensus(ctx context.Context, now time.Time, turnstile *shard.Turnstile) (again time.Duration) {
	c := &l.census
	c.open = slices.DeleteFunc(c.open, func(p petition) bool {
		over := c.tend(ctx, p.poll)
		if over {
			c.took = now.Sub(p.began)
			l.weighCensus(p, now, turnstile)
		}
		return over
	})
	calls, given := turnstile.Calls(), l.given.Load()
	if turnstile.IsClear(calls) || l.behind.Load() || len(given.Others) == 0 {
		return CountEvery
	}
	if calls > c.covered && len(c.open) < maxPetitions && !now.Before(c.next) {
		// In an overload the shards must not scatter among takers, each of which would ask every machine.
		own, pace := l.own(), c.pace
		pace.patience = max(pace.patience, min(4*c.took, askTimeout))
		asked := summons{Duty: toTake, Standings: []standing{{l.shard, own.Boot, own.Count, l.step()}}}
		c.open = append(c.open, petition{c.begin([]topology.Machine{l.taker(given, now)}, asked, pace), calls})
		c.covered, c.next = calls, now.Add(max(censusGap(len(given.Others)+len(given.Rest)), min(c.took, mutePatience))/2)
	}
	return 0
}

func (l *lookout) weighCensus(p petition, now time.Time, turnstile *shard.Turnstile) {
	switch own := l.own(); {
	//guard:silent-taker-clears-no-call false
	case p.first == "":
		l.census.failed[p.to[0].host], l.census.covered = now, 0
	case p.Standings[0].Boot != own.Boot: // the later run may be the shard's own
		l.census.covered = 0
	//guard:only-census-that-finds-nothing-clears-calls false
	case p.found[0].Count > own.Count || l.step().Lacks(p.found[0].Step): // it may have gone on since it asked
		l.behind.Store(true)
	case !l.behind.Load():
		turnstile.Clear(p.calls)
	}
}

// taker returns the first chief that is well, so that all shards share one census. Failing those, any member of the circle will do.
func (l *lookout) taker(given *receipt, now time.Time) topology.Machine {
	all := slices.Concat(given.Takers, given.Others)
	heard := slices.DeleteFunc(slices.Clone(all), func(m topology.Machine) bool { return l.others[m.Host].isMute(now) })
	prompt := slices.DeleteFunc(slices.Clone(heard), func(m topology.Machine) bool { return !isAmong(given.Takers, m.Host) || l.others[m.Host].isFar() })
	for _, m := range slices.Concat(prompt, heard) {
		if now.Sub(l.census.failed[m.Host]) > slowFor {
			return m
		}
	}
	if len(heard) > 0 {
		all = heard
	}
	return slices.MinFunc(all, func(a, b topology.Machine) int { return l.census.failed[a.Host].Compare(l.census.failed[b.Host]) })
}
