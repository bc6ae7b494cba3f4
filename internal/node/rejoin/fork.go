package rejoin

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// A term has forked if its leader was resumed from an image of its memory: see package replica. At most one
// branch is committed, and that may be the shorter. So a log is taken only if a majority of the records
// deny every entry of the witnesses that it lacks. A record denies an entry in one of two ways:
//
//   - It is trusted, and does not reach that far.
//   - It is on another branch. This holds of a suspect too, however far its disk has gone back: within
//     a term a node keeps its branch, and it leaves one afterwards only if that is not committed.
//
// That may take more records than a witness set has. If all together leave two branches in doubt,
// neither can win an election, and the group waits for a disk or an operator.

// records holds the whole of each record that has been read, by node.
type records [group.MaxNodes + 1]wal.Record

func (r *rejoin) someWitness(vs views, is func(wal.Head) bool) bool {
	return slices.ContainsFunc(r.Record.Group.Nodes(), func(n group.Node) bool { return r.offersLog(vs, n) && is(vs[n].Head) })
}

// settleFork is step 3 over again, with whole records, until those show which log to take.
func (r *rejoin) settleFork() {
	r.Reached("rejoin finds a forked term")
	var (
		job     = r.Record.Job()
		waiting = job.Group.Size()
		vs      views
		whole   records
	)
	job.Critical = true
	for _, n := range job.Group.Nodes() {
		wal.Load(job, n, func(rec wal.Record, err error) {
			if r.failed[n] = !r.usable(n, &rec.View, err); !r.failed[n] {
				vs[n], whole[n] = rec.View, rec
			}
			waiting--
			switch from := r.safeBranch(vs, &whole); {
			case job.Loop.Closed():
			case from != 0 && r.suffice(vs):
				job.Loop.Close()
				r.choose(vs, offer{from, whole[from], true})
			case waiting == 0:
				job.Loop.Close()
				r.waitForBranch(vs)
			}
		})
	}
}

// safeBranch returns the witness with the most up-to-date log that lacks nothing which may be committed, or 0.
func (r *rejoin) safeBranch(vs views, whole *records) (best group.Node) {
	witnesses := slices.DeleteFunc(slices.Clone(r.Record.Group.Nodes()), func(n group.Node) bool { return !r.offersLog(vs, n) })
	for _, n := range witnesses {
		doubt := func(other group.Node) bool { return !r.supersedes(whole[n], whole[other], whole) }
		if !slices.ContainsFunc(witnesses, doubt) && (best == 0 || !whole[best].IsUpToDate(whole[n].Head)) {
			best = n
		}
	}
	return best
}

// supersedes reports whether a log has all that may be committed of another.
func (r *rejoin) supersedes(log, other wal.Record, whole *records) bool {
	at := log.Fork(other) // the first entry that it lacks
	switch {
	case log.LastTerm != other.LastTerm, at == 0 && log.Last >= other.Last:
		return log.IsUpToDate(other.Head)
	case at == 0:
		at = log.Last + 1
	}
	switch { // a snapshot holds only what is committed
	case at <= other.Root.LogIndex:
		return false
	case at <= log.Root.LogIndex:
		return true
	}
	denials := 0
	for _, rec := range whole {
		if denies(rec, other, at) {
			denials++
		}
	}
	//guard:branch-is-given-up-only-if-majority-denies-it r.Record.Group.Quorum() => r.Record.Group.Quorum()-1
	return denials >= r.Record.Group.Quorum()
}

// denies reports whether a record's node has had no part in a commit of a branch's entry at a log index.
func denies(rec, branch wal.Record, at uint64) bool {
	if rec.Lost() { // or has not been read
		return false
	}
	if fork := rec.Fork(branch); fork != 0 {
		return fork <= at
	}
	//guard:suspect-that-lacks-an-entry-does-not-deny-it rec.Trusted() => true
	return rec.Trusted() && !rec.IsUpToDate(wal.Head{Last: at, LastTerm: branch.LastTerm})
}

// waitForBranch tells an operator why no branch can be taken, and reads the records again later.
func (r *rejoin) waitForBranch(vs views) {
	r.gap = mail.Forked
	if missing := r.missing(vs); len(missing) > 0 {
		r.gap = "its records have two different logs, and it needs those on " + r.shardsOf(missing) + " to tell which was acknowledged"
	}
	r.Trouble(r.gap)
	r.Record.Loop.After(stoppedPoll, r.witness)
}
