package rejoin

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/quorum"
	"github.com/ferrybook/mayfly/store"
)

// This file lets a rejoin do without some records, if the other shards have restarted and are known to have lost nothing.

// PathProvedWhole is reached by a rejoin that has done so.
const PathProvedWhole = "rejoin goes on without a shard, beside disks that have lost nothing"

// isWhole reports whether nothing has befallen a record since it was trusted, but the restarts in its shard's streak.
func isWhole(v wal.View, s quorum.Streak) bool { return !v.Closed() && wasTrusted(v, s) }

func wasTrusted(v wal.View, s quorum.Streak) bool {
	//guard:streak-covers-only-record-that-was-trusted-in-it v.Joined == v.HardState.Epoch(boot) => boot != 0
	trustedUnder := func(boot store.Boot) bool { return v.Joined == v.HardState.Epoch(boot) }
	return s.EndsWith(v.Boot) && slices.ContainsFunc(s, trustedUnder)
}

// isWhole also counts the node's own record, if that has inherited from a whole one and has lost nothing since it was begun.
func (r *rejoin) isWhole(vs views, n group.Node) bool {
	v, s := vs[n], r.streaks[n].Whole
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
		readStreak(job, old.Shard, func(s quorum.Streaks, _ bool) {
			//guard:heir-is-whole-only-if-old-record-was wasTrusted(v, s.Whole) => s.Whole != nil
			if v.Closed() && wasTrusted(v, s.Whole) {
				r.wholeEstate = v
				found()
			}
		})
	})
}

// seekStreaks reads the suspects' streaks whenever a job's witnesses lack a minority of the records, and calls found after each.
// A shard may be proved whole only after it has begun to serve, so those that it has stored are read again now and then. A node whose own
// record is not whole reads no more: those that are rejoin first, and are then trusted witnesses.
func (r *rejoin) seekStreaks(job *record.Access, vs *views, wait time.Duration, found func()) {
	lacksStreak := func(n group.Node) bool {
		v := &vs[n]
		return v.Boot != 0 && !v.Trusted() && !v.Lost() && (!v.Fresh() || n == job.Self && isHeir(*v)) && (!r.streaks[n].Whole.EndsWith(v.Boot) || r.streakDue[n] != 0 && job.Loop.Now() >= r.streakDue[n])
	}
	job.Loop.After(wait, func() {
		r.seekStreaks(job, vs, health.Doubt, found)
		missing := r.missing(*vs)
		if len(missing) == 0 || len(missing) >= job.Group.Quorum() {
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
	readStreak(job, job.Group.Shard(n), func(s quorum.Streaks, isStored bool) {
		if r.reading[n] = false; s.Whole != nil {
			if r.streaks[n], r.streakDue[n] = s, 0; isStored {
				r.streakDue[n] = job.Loop.Now() + stoppedPoll
			}
			found()
		}
	})
}

// readStreak tells done of the streaks that a shard has now, or of none if the read fails or its job has ended.
func readStreak(job *record.Access, shard int, done func(_ quorum.Streaks, isStored bool)) {
	job.Meter.Reads++
	job.Shards.Read(shard, quorum.StreakQuery(shard), func(p store.Page, err error) {
		switch s := quorum.StreaksIn(p); {
		case err != nil || job.Loop.Closed():
			done(quorum.Streaks{}, false)
		case s.Whole.EndsWith(p.Boot):
			done(s, true)
		default:
			done(quorum.Streaks{Whole: quorum.Streak{p.Boot}}, false)
		}
	})
}
