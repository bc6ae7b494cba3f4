package rollback

import (
	"cmp"
	"slices"
	"time"
)

// This file is a shard's part in a census: see [Relay]. No wait here runs out in a call's favour. If a chief is silent, the next is asked.

// maxPetitions is how many a shard may have open. Some wait at the chief while its rounds are all under way.
const maxPetitions = maxRounds + 3

// manyFitful is how many members that are late now and then show an overload.
const manyFitful = 3

type petitioning struct {
	open             []openPetition
	covered, cleared uint64        // the last call that a census has been asked for, and that one has cleared
	last, next       time.Duration // when one was last asked for, and when another may be
	took             time.Duration // the last petition did
	pause            time.Duration // that the chief has last named
	failedAt         map[*peer]time.Duration
	spread, lagging  Mark // the last that has gone round, and the first that some machine has kept
}

type openPetition struct {
	*poll
	calls uint64 // that it can clear
}

// standingForAll names the marks that most machines are likely to hold.
func (a *Asker) standingForAll() []Standing {
	c := &a.petitioning
	follows := []Mark{c.spread, c.lagging}
	for _, p := range c.open {
		follows = append(follows, p.Standings[0].Mark)
	}
	return a.standing(follows...)
}

func (a *Asker) tendCensus(now time.Duration, calls uint64) (again time.Duration) {
	c := &a.petitioning
	c.open = slices.DeleteFunc(c.open, func(p openPetition) bool {
		if a.pursue(now, p.poll) {
			a.weighCensus(now, p)
		}
		return p.over
	})
	switch {
	case a.fate != Serves, calls <= c.cleared && len(c.open) == 0:
		return Longest
	case calls <= c.cleared:
		return stragglerPoll
	case calls > c.covered && len(c.open) < maxPetitions && now >= c.next:
		a.petition(now, calls)
		c.covered, c.last = calls, now
		a.aimAt(c.next)
	}
	return 0
}

func (a *Asker) censusGap() time.Duration {
	return census.after(len(a.members)+len(a.circle.Rest)+1) + a.Pause()
}

// Pause is by how much the shard asks less often, because of an overload. A chief that is too busy to answer cannot name one.
func (a *Asker) Pause() time.Duration {
	return max(a.petitioning.pause, a.slack, (a.petitioning.took-3*Prompt)/3)
}

// aimAt times the next petition. One that left at some moment would be just in time for a census.
func (a *Asker) aimAt(moment time.Duration) {
	gap := a.censusGap()
	a.petitioning.next = onGrid(moment, a.petitioning.last+gap/2, gap)
}

// keepStep is told of a chief's answer to a petition. That took as long to get there as the next will.
func (a *Asker) keepStep(now, asked time.Duration, chief *peer, got *Answer) {
	c := &a.petitioning
	if got.Stutters {
		chief.stutteredAt = now
	}
	// If it was only held up, the shards all come back to it now.
	delete(c.failedAt, chief)
	chief.reportedAt, c.pause = now, got.Pause
	a.aimAt(asked + got.Next - censusLead)
}

// petition asks for a census, which can clear some calls.
func (a *Asker) petition(now time.Duration, calls uint64) {
	c := &a.petitioning
	// In an overload the shards must not scatter among chiefs, each of which would ask every machine.
	pace := census
	if pace.patience = max(pace.patience, min(4*c.took, Longest)); c.pause > 0 && a.isOverloaded(now) || a.slack >= maxWait/2 {
		pace.patience = Longest
	}
	p := a.begin(now, Question{Duty: ToCensus, Standings: a.standingForAll()}, []*peer{a.chief(now)}, pace.expecting(c.took))
	c.open = append(c.open, openPetition{p, calls})
}

func (a *Asker) weighCensus(now time.Duration, p openPetition) {
	c := &a.petitioning
	switch c.took = now - p.began; {
	//guard:silent-taker-clears-no-call false
	case p.first == nil:
		// A chief that has answered another meanwhile is only slow, or has missed this one.
		if c.covered = 0; p.to[0].reportedAt < p.began {
			c.failedAt[p.to[0].peer] = now
		}
	case p.Standings[0].Run != a.own.Run: // the later run may be the shard's own
		c.covered = 0
	default:
		// A chief has more to do than other machines, so a few slow looks do not show that it is far.
		if c.took < 2*Prompt {
			p.first.slowSince = now
		}
		//guard:only-census-that-finds-nothing-clears-calls skip
		a.weigh(p.found[0])
		if c.cleared = max(c.cleared, p.calls); p.Standings[0].Mark.Step >= c.spread.Step { // censuses overtake each other
			c.spread, c.lagging = p.Standings[0].Mark, p.found[0].Low
		}
	}
}

// chief returns the first that is well, so that all shards share one census. Failing those, any member of the circle will do.
func (a *Asker) chief(now time.Duration) *peer {
	failedAt := func(o *peer) time.Duration { return cmp.Or(a.failedAt[o], never) }
	if o := a.lastingChief(now); o != nil {
		return o
	}
	// In an overload any chief is slow, and each one more would make it worse. So slowness does not count, and silence not for long.
	if a.isOverloaded(now) {
		there := slices.DeleteFunc(slices.Clone(a.chiefs), func(o *peer) bool {
			return now-failedAt(o) <= Longest || o.isUnheard(now) && (o.isMute(now) || now-failedAt(o) <= Remembered)
		})
		if len(there) > 0 {
			// One that stutters has found the others quick, so it is no overload that slows it.
			return there[max(slices.IndexFunc(there, func(o *peer) bool { return !o.stutters(now) }), 0)]
		}
	}
	all := slices.Concat(a.chiefs, a.members)
	heard := slices.DeleteFunc(slices.Clone(all), func(o *peer) bool { return o.isMute(now) })
	prompt := slices.DeleteFunc(slices.Clone(heard), func(o *peer) bool {
		return !slices.Contains(a.chiefs, o) || o.isFar() || o.stutters(now) || o.datagramAt == never && o.hasOwed(now, Late)
	})
	for _, o := range slices.Concat(prompt, heard) {
		if now-failedAt(o) > Remembered {
			return o
		}
	}
	if len(heard) > 0 {
		all = heard
	}
	return slices.MinFunc(all, func(x, y *peer) int { return cmp.Compare(failedAt(x), failedAt(y)) })
}

// isOverloaded reports whether the circle has lately been late in a way that no bad machine or zone explains.
func (a *Asker) isOverloaded(now time.Duration) bool {
	var late, fitful int
	for _, o := range a.members {
		if !o.wasLate(now) {
			continue
		}
		if late++; !o.isFar() && !o.isMute(now) {
			fitful++
		}
	}
	return fitful >= manyFitful || 2*late > len(a.members)
}
