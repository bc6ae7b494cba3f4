// Package rejoin restores a record that may have lost promises.
//
// A disk that was rolled back looks like a healthy one, so every record is
// suspect after its shard restarts, as is a missing or damaged one. Its node
// neither votes, campaigns, acknowledges nor counts towards a read until it has
// done this:
//
//  1. Read a witness set: a majority of trusted records, or every record. Meanwhile have
//     the [Registry]'s word that the group is live. Until then the rejoin writes nothing.
//  2. Ask every node to store a term above any that it saw. That ends each term
//     in which the node may have acknowledged something that it has forgotten.
//  3. Read a witness set again, all of whose members show that term. No entry of
//     an earlier term can be committed from here on without being in one of them.
//     A set that needs suspects counts only if no epoch has changed since step 1:
//     otherwise a slow reader could see more losses than ever stood at one time.
//  4. Take the most up-to-date log of that set, and store it in one step that also
//     marks the record as trusted. Its snapshot comes too, unless the node's own is of
//     a prefix of that log. The log of a record that is known to be lost is never taken, nor kept, nor is its era.
//     If the witnesses are on several branches of one term, the longest need not be the best: see fork.go.
//
// A set of every record holds each committed entry only if at most a minority has
// lost anything. So it does not count while a majority is known to be lost, being
// empty, damaged or behind. Nothing that a node writes changes that: the group waits
// until the disks are back, or an operator has it succeeded.
//
// A record may also have lost something unseen, and then a majority may have. So a set of
// every record includes the lost ones' saved tails (see [wal.SavedTail]). The log is extended from those,
// and the set does not count while one shows that a committed entry is in no log, or is the
// most up to date and cannot be taken.
//
// A closed record counts as an empty one that shows every term. It can store none, but neither
// can its node acknowledge anything again, which is all that the term is asked for.
//
// A set may lack records only under a [quorum.Warrant], by which an operator says that the other disks have not gone back.
// Or their machines may know that: see streaks.go.
//
// The witnesses are the records of one placement, and in step 3 have entered it. For a move's new record, see moves.go.
//
// A forgotten vote is dealt with elsewhere: see the ballot in package replica.
package rejoin

import (
	"cmp"
	"errors"
	"time"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/quorum"
	"github.com/ferrybook/mayfly/store"
)

const (
	firstPoll = lastPoll / 10
	lastPoll  = health.Doubt
	// witnessPoll is for a suspect that has given all that was asked of it. It is read again only
	// in case it has become trusted. After a restart of the shards every node waits so, and their
	// reads would take the cores from the few that they wait for. It is also the longest wait
	// for a suspect that has yet to show the term, whose worker says when it has come.
	// A trusted record's worker is there already, and says nothing when it stores the term.
	witnessPoll = health.Stall
	// stoppedPoll is for a wait that may last for hours, in every group at once.
	stoppedPoll = health.Tick
)

// Config is what a rejoin needs.
type Config struct {
	Record   *record.Access
	Log      *wal.Log
	Shelf    *lsm.Shelf
	Registry Registry
	// NotBefore is when the term may be raised, unless the group cannot do without this record.
	NotBefore time.Duration
	// AwaitTurn is asked before a term is raised in a group that can do without this record. It calls raise at any time, or at once.
	AwaitTurn func(term uint64, raise func())
	// AdvanceTerm asks a node, which may be this one, to store at least a term.
	AdvanceTerm func(n group.Node, term uint64)
	// Damaged tells a node that its record does not read back.
	Damaged func(n group.Node)
	// Trouble is told why the group waits for its disks, or "" when it does not.
	Trouble func(reason string)
	// Reached is told of rare paths.
	Reached func(path string)
	// Abandon has the node empty its record, and ends the rejoin.
	Abandon func()
	// Done is told once the log in memory is trusted.
	Done func()

	// These are for moves, and each ends the rejoin. Moved is told of a later placement than Record's. Inherited is
	// told once the log in memory has what the old record held. Remember is given a saved tail that it must store first.
	Moved     func(*group.Placement)
	Inherited func()
	Remember  func(wal.SavedTail)
}

// views holds the latest read of each record, by node. Boot is 0 where there is none.
type views [group.MaxNodes + 1]wal.View

type rejoin struct {
	Config
	permit    permit
	first     views         // step 1's
	target    uint64        // the term asked for
	voucher   wal.Epoch     // of the old record, once it has vouched
	gathering time.Duration // since when it has been looking for witnesses
	restarted bool          // the last read of its own record showed another boot than the claim's
	// askAgain is when each node may be asked for it again.
	askAgain  [group.MaxNodes + 1]time.Duration
	polls     [group.MaxNodes + 1]poll
	failed    [group.MaxNodes + 1]bool           // the last read of it gave no witness
	awaits    [group.MaxNodes + 1]*group.Record  // as that read showed: see [quorum.Record]
	warrants  map[int]quorum.Warrant             // by shard
	streaks   [group.MaxNodes + 1]quorum.Streaks // of each node's shard
	streakDue [group.MaxNodes + 1]time.Duration  // when those are to be read again, unless it is zero
	reading   [group.MaxNodes + 1]bool           // those are being
	spared    []group.Node                       // the records that were missing, when those were last sought
	replaced  map[group.Record]wal.View          // the records from which witnesses have inherited
	// wholeEstate is the one from which this record has, once that has been found to have been whole.
	wholeEstate wal.View

	// Since step 1: which lost records have been searched for saved tails, and what was found.
	searched   [group.MaxNodes + 1]bool
	savedTails []wal.SavedTail
	gap        string // what an operator is told while one of them, or a fork, stops the group
}

// A poll is the wait to read again a record that is no witness yet.
type poll struct {
	timer *loop.Timer // nil until there has been one
	next  time.Duration
}

// Start begins to rejoin. Closing cfg.Record.Loop cancels it. arrived is to be told when
// a node's worker says that it has started or rejoins, and only makes the rejoin quicker.
func Start(cfg Config) (arrived func(group.Node)) {
	r := &rejoin{Config: cfg, warrants: map[int]quorum.Warrant{}, replaced: map[group.Record]wal.View{}}
	r.askRegistry()
	r.begin()
	return r.arrived
}

func (r *rejoin) arrived(n group.Node) {
	p := &r.polls[n]
	p.next = min(p.next, 3*firstPoll)
	if p.timer != nil && p.timer.Active() {
		p.timer.Within(firstPoll)
	}
}

func (r *rejoin) begin() {
	r.target, r.savedTails = 0, nil
	clear(r.searched[:])
	r.gather(func(vs views) {
		if r.trustedMajority(vs) && r.Record.Loop.Now() < r.NotBefore {
			r.Reached("rejoin waits for its shard to stay up")
			r.Record.Loop.After(lastPoll, r.begin)
			return
		}
		// The shard has not stayed up. To learn that by storing a term would depose the leader for nothing.
		//guard:rejoin-that-waited-notices-another-restart false
		if r.trustedMajority(vs) && r.NotBefore != 0 && r.restarted {
			r.Record.Fenced(store.ErrRestarted)
			return
		}
		if r.awaitsElection(vs) {
			r.Reached("the catalog's new record waits for an election")
			r.Record.Loop.After(health.Retry, r.begin)
			return
		}
		r.whenLive(vs, func() { r.raiseTerm(vs) })
	})
}

// raiseTerm is step 2, given step 1's witnesses.
func (r *rejoin) raiseTerm(vs views) {
	// Raising the term costs the group an election, and a worker may die
	// long before a large snapshot is copied. So the bulk is copied first.
	best, term := r.best(vs)
	root := vs[best].Root
	if r.Log.Reaches(root) {
		root = state.Root{} // as a rule its own will do
	}
	r.Shelf.Hurry(!r.trustedMajority(vs))
	raise := func() {
		//guard:rejoin-raises-term term+1 => term
		r.first, r.target = vs, term+1
		for _, n := range r.Record.Group.Nodes() {
			r.askForTerm(n)
		}
		r.witness()
	}
	r.copy(best, root, r.begin, func() {
		if !r.trustedMajority(vs) {
			raise()
			return
		}
		// Step 1's terms stay good however long this takes, so any election meanwhile does for step 2.
		r.AwaitTurn(term+1, raise)
	})
}

func (r *rejoin) askForTerm(n group.Node) {
	r.askAgain[n] = r.Record.Loop.Now() + lastPoll
	r.AdvanceTerm(n, r.target)
}

func (r *rejoin) witness() {
	r.gather(func(vs views) { r.choose(vs, offer{}) })
}

// An offer is the whole record of a witness. The zero offer is none.
type offer struct {
	from    group.Node
	loaded  wal.Record
	settled bool // it has been chosen among the branches of a forked term
}

// choose finishes from the second witness set, which has the offer's view.
func (r *rejoin) choose(vs views, o offer) {
	from, loaded := o.from, o.loaded
	if !r.suffice(vs) {
		r.later(r.witness)
		return
	}
	//guard:suspects-witness-only-in-unchanged-epochs false
	if !r.trustedMajority(vs) && !r.sameEpochs(vs) || r.wavered(vs) {
		r.Reached("rejoin starts again")
		r.begin()
		return
	}
	if n := r.unsearched(vs); n != 0 {
		r.search(vs, n)
		return
	}
	r.gap = ""
	best, term := r.best(vs)
	if o.settled {
		best = from
	}
	//guard:rejoin-reads-logs-after-raising-term insert best, _ = r.best(r.first)
	//guard:best-log-is-latest-not-longest loaded.IsUpToDate(vs[best].Head) => loaded.Last >= vs[best].Last
	//guard:loaded-log-is-judged-again best != 0 && from != 0
	hasBest := best != 0 && from != 0 && r.offersLog(vs, from) && loaded.IsUpToDate(vs[best].Head)
	switch {
	//guard:gap-that-saved-tail-shows-stops-route m.ShowsGap(vs[:]) => false
	case r.someSavedTail(vs, func(m wal.SavedTail) bool { return m.ShowsGap(vs[:]) }):
		r.Reached("rejoin finds a committed entry in no log")
		r.waitForDisks(vs, "the rest lack acknowledged writes that a worker remembered")
	//guard:rejoin-notices-a-forked-term !o.settled => false
	case !o.settled && (best == 0 && r.someWitness(vs, r.Log.Rivals) || hasBest && r.someWitness(vs, loaded.Rivals)):
		r.settleFork()
	case best == 0 && r.someSavedTail(vs, r.Log.CannotTake), hasBest && r.someSavedTail(vs, loaded.CannotTake):
		r.waitForDisks(vs, "the rest cannot take the writes that a worker remembered, which may be acknowledged")
	case best == 0:
		r.finish(vs, term)
	case hasBest:
		// Under its own snapshot, which may be older, a saved tail might not fit.
		extended := r.someSavedTail(vs, func(m wal.SavedTail) bool { return !loaded.IsUpToDate(m.Head) })
		if !extended && r.Log.Follow(loaded) {
			r.Reached("rejoin keeps its snapshot")
			r.finish(vs, term)
			return
		}
		r.copy(from, loaded.Root, r.witness, func() {
			r.Reached("rejoin copies a log")
			//guard:rejoin-copies-best-log skip
			r.Log.Reset(loaded.Root, loaded.Entries)
			r.finish(vs, term)
		})
	default:
		// The whole record is a newer view of it, and takes the older one's place.
		r.Log.LoadAhead(r.Record, best, vs[best].Head, func(rec wal.Record, err error) {
			if !r.usable(best, &rec.View, err) {
				r.later(r.witness)
				return
			}
			//guard:loaded-log-is-judged-again skip
			vs[best] = rec.View
			r.choose(vs, offer{from: best, loaded: rec})
		})
	}
}

func (r *rejoin) finish(vs views, term uint64) {
	//guard:lost-record-does-not-keep-its-era r.era(vs) => max(r.era(vs), r.Log.Head().Era)
	r.Log.SetEra(r.era(vs))
	if m, ok := r.bestSavedTail(vs); ok && r.Log.Extend(m) {
		r.Reached("rejoin takes entries from a saved tail")
		term = max(term, m.LastTerm)
	}
	head := r.Log.Head()
	r.Log.Join(head.Epoch(r.Record.Claim.Boot), max(term, r.target, head.Term))
	r.logWarrant(vs)
	r.Trouble("")
	r.Done()
}

// era returns the group's era. A lost record's may be any earlier one.
func (r *rejoin) era(vs views) (era wal.Era) {
	for _, n := range r.Record.Group.Nodes() {
		if r.offersLog(vs, n) {
			era = max(era, vs[n].Era)
		}
	}
	return era
}

// gather reads records until it has a witness set whose members show the target.
func (r *rejoin) gather(done func(views)) {
	var (
		job  = r.Record.Job()
		vs   views
		read func(n group.Node)
	)
	//guard:rejoins-reads-are-critical skip
	job.Critical = true
	r.gathering = job.Loop.Now()
	check := func() {
		if r.suffice(vs) {
			job.Loop.Close()
			done(vs)
		}
	}
	mayInherit := r.inheritLater(job)
	read = func(n group.Node) {
		wal.Peek(job, n, func(v wal.View, err error) {
			if n == r.Record.Self && err == nil {
				r.restarted = v.Boot != r.Record.Claim.Boot
			}
			r.awaits[n] = v.Awaits()
			if r.failed[n] = !r.usable(n, &v, err); !r.failed[n] {
				vs[n] = v
			}
			if job.Loop.Closed() {
				return
			}
			mayInherit(vs)
			r.vouch(job, &vs, n, check)
			r.Trouble(cmp.Or(r.explain(vs), r.explainInheritance()))
			switch p, again := &r.polls[n], func() { read(n) }; {
			case r.suffice(vs):
				job.Loop.Close()
				done(vs)
			case r.majorityLost(vs):
				job.Loop.After(stoppedPoll, again)
			case vs[n].Boot == 0 && (err != nil || v.Trusted()):
				p.timer, p.next = job.Loop.After(min(p.next, lastPoll), again), min(2*p.next, lastPoll)
			case vs[n].Boot == 0:
				p.timer, p.next = job.Loop.After(p.next, again), min(3*p.next, witnessPoll)
			case !vs[n].Trusted():
				job.Loop.After(witnessPoll, again)
			}
		})
	}
	for _, n := range r.Record.Group.Nodes() {
		r.polls[n] = poll{next: firstPoll}
		read(n)
	}
	r.seekWarrants(job, &vs, check)
	patience := health.Retry
	if r.target != 0 && r.trustedMajority(r.first) {
		patience = health.Stall // the same will show the term. A set of suspects would have the rejoin start again, and end another
	}
	r.seekStreaks(job, &vs, patience, check)
}

// usable reports whether a read can be a witness, and asks for the cure if not. It empties
// the view of a closed record: what an eraser has left there could not be marked as lost.
func (r *rejoin) usable(n group.Node, v *wal.View, err error) bool {
	switch {
	//guard:witness-of-later-placement-ends-rejoin false
	case v.Generation() > r.Record.Group.Generation():
		r.Moved(v.Placement)
	//guard:inherited-record-is-not-taken-for-empty false
	case v.Closed() && r.mayBeInherited(n):
	//guard:closed-record-shows-every-term false
	case v.Closed():
		//guard:closed-record-offers-no-log skip
		v.Head = wal.Head{}
		return true
	case errors.Is(err, codec.ErrDamaged):
		r.Damaged(n)
	case err != nil:
	//guard:new-record-is-no-witness false
	case v.New():
	//guard:rejoin-waits-for-raised-term false
	case v.Term < r.target || r.mustEnter(v):
		if r.Record.Loop.Now() >= r.askAgain[n] {
			r.askForTerm(n)
		}
	default:
		return true
	}
	return false
}

// best returns the witness with the most up-to-date log, or 0 if none beats this
// node's own, and the highest term.
func (r *rejoin) best(vs views) (best group.Node, term uint64) {
	head := r.Log.Head()
	term = head.Term
	for _, n := range r.Record.Group.Nodes() {
		if !r.counts(vs, n) {
			continue
		}
		term = max(term, vs[n].Term)
		//guard:best-log-is-latest-not-longest !head.IsUpToDate(vs[n].Head) => head.Last < vs[n].Last
		//guard:lost-record-does-not-keep-its-own-log (head.Lost() || !head.IsUpToDate(vs[n].Head)) => !head.IsUpToDate(vs[n].Head)
		if n != r.Record.Self && r.offersLog(vs, n) && (head.Lost() || !head.IsUpToDate(vs[n].Head)) {
			best, head = n, vs[n].Head
		}
	}
	return best, term
}

func (r *rejoin) copy(from group.Node, root state.Root, failed, done func()) {
	if root.LogIndex == 0 {
		done()
		return
	}
	watch := r.Record.Job()
	cancel := r.Shelf.Copy(root, from, func(err error) {
		watch.Loop.Close()
		if err != nil {
			r.Record.Logger.Warn("cannot copy a snapshot yet", "from", from, "error", err)
			r.later(failed)
			return
		}
		done()
	})
	r.watchRoom(watch, cancel)
}

func (r *rejoin) later(f func()) { r.Record.Loop.After(r.Record.Loop.Jitter(health.Retry), f) }
