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
		records[i] = quorum.Record{Boot: v.Boot, Trusted: v.Trusted(), Lost: v.Lost(), Whole: isWhole(v, r.streaks[n])}
	}
	return quorum.Suffice(r.Record.Group, records[:])
}

// isWhole reports whether nothing has befallen a record since it was trusted, but the restarts in its shard's streak.
func isWhole(v wal.View, s quorum.Streak) bool {
	//guard:streak-covers-only-record-that-was-trusted-in-it v.Joined == v.HardState.Epoch(boot) => boot != 0
	wasTrusted := func(boot store.Boot) bool { return v.Joined == v.HardState.Epoch(boot) }
	return s.EndsWith(v.Boot) && !v.Closed() && slices.ContainsFunc(s, wasTrusted)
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
		return v.Boot != 0 && !v.Trusted() && !v.Lost() && !v.Fresh() && !r.streaks[n].EndsWith(v.Boot)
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
				if isWhole(vs[job.Self], r.streaks[job.Self]) && lacksStreak(n) {
					r.readStreak(job, n, found)
				}
			}
			found()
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
	shard := job.Group.Shard(n)
	job.Meter.Reads++
	job.Shards.Read(shard, quorum.StreakQuery(shard), func(p store.Page, err error) {
		if r.reading[n] = false; err != nil || job.Loop.Closed() {
			return
		}
		if r.streaks[n] = quorum.StreakIn(p); !r.streaks[n].EndsWith(p.Boot) {
			r.streaks[n] = quorum.Streak{p.Boot}
		}
		found()
	})
}
