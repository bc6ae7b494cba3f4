package rejoin

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/quorum"
	"github.com/ferrybook/mayfly/store"
)

// This file lets a rejoin do without one record, if the other shards' processes have restarted
// on machines that ran on and know that nothing was lost.

// PathProvedWhole is reached by a rejoin that has done so.
const PathProvedWhole = "rejoin goes on without a shard, beside disks that have lost nothing"

// provedWhole reports whether the records that have been read speak for the one that is spared.
func (r *rejoin) provedWhole(vs views) bool {
	if r.spared == 0 || r.spared != r.onlyMissing(vs) || r.majorityLost(vs) {
		return false
	}
	var records [group.MaxNodes]quorum.Record
	for i, n := range r.Record.Group.Nodes() {
		v := vs[n]
		records[i] = quorum.Record{Boot: v.Boot, Trusted: v.Trusted(), Lost: v.Lost(), Whole: r.isWhole(vs, n)}
	}
	return quorum.Suffice(r.Record.Group, records[:])
}

// isWhole reports whether nothing has befallen a record since it was trusted, but the restarts in its shard's streak.
func isWhole(v wal.View, s quorum.Streak) bool { return !v.Closed() && wasTrusted(v, s) }

func wasTrusted(v wal.View, s quorum.Streak) bool {
	//guard:streak-covers-only-record-that-was-trusted-in-it v.Joined == v.HardState.Epoch(boot) => boot != 0
	trustedUnder := func(boot store.Boot) bool { return v.Joined == v.HardState.Epoch(boot) }
	return s.EndsWith(v.Boot) && slices.ContainsFunc(s, trustedUnder)
}

// isWhole also counts the node's own record, if that has inherited from a whole one and has lost nothing since it was begun.
func (r *rejoin) isWhole(vs views, n group.Node) bool {
	v, s := vs[n], r.streaks[n]
	if n != r.Record.Self || !isHeir(v) {
		return isWhole(v, s)
	}
	//guard:heir-is-whole-only-if-its-streak-reaches-its-beginning slices.Contains(s, v.Replaces.Since) => true
	return v.HasInherited(r.wholeEstate) && s.EndsWith(v.Boot) && slices.Contains(s, v.Replaces.Since)
}

func isHeir(v wal.View) bool { return v.Fresh() && v.Replaces != nil && !v.Closed() }

// seekEstate calls found if the record that an heir replaces is closed, and was whole until then.
func (r *rejoin) seekEstate(job *record.Access, old group.Record, found func()) {
	peekOld(job, old, func(v wal.View) {
		readStreak(job, old.Shard, func(s quorum.Streak) {
			//guard:heir-is-whole-only-if-old-record-was wasTrusted(v, s) => s != nil
			if v.Closed() && wasTrusted(v, s) {
				r.wholeEstate = v
				found()
			}
		})
	})
}

// onlyMissing returns the one node whose record is not among the witnesses, or 0.
func (r *rejoin) onlyMissing(vs views) group.Node {
	if missing := r.missing(vs); len(missing) == 1 {
		return missing[0]
	}
	return 0
}

// seekStreaks reads the suspects' streaks whenever a job's witnesses lack just one record, and calls found after each.
// A shard stores its streak before it serves, so it is read once for each boot. A node whose own record
// is not whole reads no more: those that are rejoin first, and are then trusted witnesses.
func (r *rejoin) seekStreaks(job *record.Access, vs *views, found func()) {
	if job.Group.Quorum() < 3 { // so no quorum has a pair beside the missing one
		return
	}
	lacksStreak := func(n group.Node) bool {
		v := &vs[n]
		return v.Boot != 0 && !v.Trusted() && !v.Lost() && (!v.Fresh() || n == job.Self && isHeir(*v)) && !r.streaks[n].EndsWith(v.Boot)
	}
	job.Loop.After(health.Doubt, func() {
		r.seekStreaks(job, vs, found)
		missing := r.onlyMissing(*vs)
		if missing == 0 {
			return
		}
		r.spared = missing
		readRest := func() {
			for _, n := range job.Group.Nodes() {
				if r.isWhole(*vs, job.Self) && lacksStreak(n) {
					r.readStreak(job, n, found)
				}
			}
			found()
		}
		if own := vs[job.Self]; isHeir(own) && !own.HasInherited(r.wholeEstate) {
			r.seekEstate(job, own.Replaces.Record, readRest)
		}
		if lacksStreak(job.Self) {
			r.readStreak(job, job.Self, readRest)
		} else {
			readRest()
		}
	})
}

func (r *rejoin) readStreak(job *record.Access, n group.Node, found func()) {
	if r.reading[n] {
		return
	}
	r.reading[n] = true
	readStreak(job, job.Group.Shard(n), func(s quorum.Streak) {
		if r.reading[n] = false; s != nil {
			r.streaks[n] = s
			found()
		}
	})
}

// readStreak tells done of the streak that a shard has now, or of nil if the read fails or its job has ended.
func readStreak(job *record.Access, shard int, done func(quorum.Streak)) {
	job.Meter.Reads++
	job.Shards.Read(shard, quorum.StreakQuery(shard), func(p store.Page, err error) {
		switch s := quorum.StreakIn(p); {
		case err != nil || job.Loop.Closed():
			done(nil)
		case s.EndsWith(p.Boot):
			done(s)
		default:
			done(quorum.Streak{p.Boot})
		}
	})
}
