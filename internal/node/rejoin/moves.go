package rejoin

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// A move's new record is no witness, for itself or any other: its node's promises are still in the record that
// it replaces. As a rule it rejoins from a trusted majority, and that record is never needed.
//
// With no such majority, as after a power cut, it inherits. It closes the old record, and takes that one's term
// and log, or is lost if that one is. It is then a suspect like any other. So a move uses up none of the
// losses that a group can bear, and waits for the old shard only when the group would have anyway.

// inheritAfter is how long a new record waits for a trusted majority to answer, and then between its tries.
const inheritAfter = health.Doubt

// inheritLater has a new record inherit, unless the job of gathering witnesses ends first. What it
// returns is told of the witnesses so far, and ends the wait once too many of them are suspects.
func (r *rejoin) inheritLater(gathering *record.Access) (read func(views)) {
	old := r.Log.Head().Replaces
	if r.Log.Head().Bereft() {
		return r.awaitOldDisk(gathering)
	}
	if !r.Log.Head().New() {
		return func(views) {}
	}
	var next *loop.Timer
	tried := false
	next = gathering.Loop.After(inheritAfter, func() {
		if !r.mayInherit() {
			next.Reset(health.Retry)
			return
		}
		tried = true
		next.Reset(inheritAfter + health.Calls(3, gathering.Latency.Typical()))
		r.tryToInherit(gathering, old.Record)
	})
	return func(vs views) {
		possible := gathering.Group.Size() - 1
		for _, v := range vs {
			if v.Boot != 0 && !v.Trusted() {
				possible--
			}
		}
		if !tried && possible < gathering.Group.Quorum() {
			next.Within(0)
		}
	}
}

// awaitOldDisk is inheritLater for a record that has found the old one lost. It looks again for as long as most of the group's are.
func (r *rejoin) awaitOldDisk(gathering *record.Access) (read func(views)) {
	old, stopped := r.Log.Head().Replaces.Record, false
	var next *loop.Timer
	next = gathering.Loop.After(inheritAfter, func() {
		//guard:heir-inherits-from-disk-that-returns true
		if next.Reset(inheritAfter + health.Calls(4, gathering.Latency.Typical())); !stopped || !r.mayInherit() {
			return
		}
		peekOld(gathering, old, func(v wal.View) {
			if !v.Lost() || v.Replaces != nil {
				r.tryToInherit(gathering, old)
			}
		})
	})
	return func(vs views) { stopped = r.majorityLost(vs) }
}

func (r *rejoin) mayInherit() bool {
	stored, _ := r.Log.Stored()
	return r.permit.granted && stored >= r.Log.Version() // a saved tail may be on its way
}

// tryToInherit ends the job of gathering witnesses, if it can read the old record.
func (r *rejoin) tryToInherit(gathering *record.Access, old group.Record) {
	from := gathering.Job()
	from.Group = from.Group.With(old)
	closeAndLoad(from, func(estate wal.Record) {
		wal.Load(gathering, from.Self, func(own wal.Record, err error) {
			if err == nil {
				gathering.Loop.Close()
				r.inherit(from, estate, own.SavedTails)
			}
		})
	})
}

// closeAndLoad reads a record that can promise no more, or does not call done. One that is damaged is given as empty.
func closeAndLoad(a *record.Access, done func(wal.Record)) {
	var load func(again bool)
	load = func(again bool) {
		wal.Load(a, a.Self, func(rec wal.Record, err error) {
			switch damaged := errors.Is(err, codec.ErrDamaged); {
			//guard:old-record-is-closed-before-it-is-inherited false
			case !rec.Closed():
			case damaged && !again:
				load(true) // the damage may have happened on the way
			case damaged:
				done(wal.Record{})
			case err == nil:
				done(rec)
			}
		})
	}
	//guard:old-record-is-closed-before-it-is-inherited store.LastIncarnation => 1
	bid := store.Bid{Partition: a.Group.Partition(a.Self), Incarnation: store.LastIncarnation}
	a.Shards.Claim(a.Group.Shard(a.Self), bid, func(store.Claim, error) { load(false) })
}

// inherit takes what the old record held, given the new one's saved tails.
func (r *rejoin) inherit(from *record.Access, estate wal.Record, savedTails []wal.SavedTail) {
	for _, m := range estate.SavedTails {
		//guard:heir-is-given-old-records-saved-tails false
		if !m.IsAmong(savedTails) {
			r.Remember(m)
			return
		}
	}
	lost := estate.Lost()
	for _, m := range savedTails {
		if longer, ok := estate.Extended(m); ok && m.Era == estate.Era {
			estate = longer
		}
		lost = lost || m.Era == estate.Era && !estate.IsUpToDate(m.Head) // so the saved tail stays
	}
	r.Shelf.CopyFrom(from.Group, estate.Root, from.Self, func(err error) {
		switch {
		case lsm.IsGone(err):
			lost, estate.Root, estate.Entries = true, state.Root{}, nil
		case err != nil:
			r.later(r.begin)
			return
		}
		if lost && r.Log.Head().Bereft() && !(estate.Lost() && estate.Replaces != nil) { // it is as it was
			r.later(r.begin)
			return
		}
		r.Reached("a new record inherits the old one's log")
		r.Log.Inherit(estate, lost)
		r.Inherited()
	})
}

// vouch lets a record that has inherited count as a trusted witness in its own rejoin, and then calls counted. The
// old record must have been trusted when it was closed, and neither shard may have restarted since. The heir then has all
// that its node ever promised. Without this, a move would stop a group that has just lost a minority of the others.
func (r *rejoin) vouch(gathering *record.Access, vs *views, n group.Node, counted func()) {
	own := vs[n]
	//guard:old-record-vouches-for-no-heir-that-has-restarted own.Replaces.Since != own.Boot => false
	if n != gathering.Self || own.Replaces == nil || own.Replaces.Since != own.Boot {
		return
	}
	peekOld(gathering, own.Replaces.Record, func(old wal.View) {
		//guard:old-record-vouches-only-if-it-was-trusted old.Joined != old.Epoch() => false
		if old.Joined != old.Epoch() || !own.HasInherited(old) {
			return
		}
		if r.voucher = cmp.Or(r.voucher, old.Epoch()); r.voucher == old.Epoch() && vs[n] == own {
			vs[n].Joined = own.Epoch()
			counted()
		}
	})
}

// peekOld reads the head of a record that has been replaced, or does not call done.
func peekOld(a *record.Access, old group.Record, done func(wal.View)) {
	from := *a
	from.Group = from.Group.With(old)
	wal.Peek(&from, old.Node, func(v wal.View, err error) {
		if err == nil {
			done(v)
		}
	})
}

// explainBereft names the disks that lost records were being moved from.
func explainBereft(vs views) (text string) {
	for n, v := range vs {
		if v.Bereft() {
			text += fmt.Sprintf("; node %d's was to come from store-%d", n, v.Replaces.Shard)
		}
	}
	return text
}

// explainInheritance tells an operator why a new record waits, if it does.
func (r *rejoin) explainInheritance() string {
	old := r.Log.Head().Replaces
	if !r.Log.Head().New() || !r.permit.granted || r.Record.Loop.Now() < r.gathering+health.Absence {
		return ""
	}
	return fmt.Sprintf("its record is being moved from store-%d, which does not answer, and too few of the others are trusted: "+
		"bring the silent shards back, or see `mayfly trust-disks`", old.Shard)
}

// The catalog has no registry to ask. A witness that is rolled back just after it was read could rejoin in the old
// placement, with the old record and those that had yet to be read. So the catalog's new record begins only once a
// majority have stood in its placement at one moment. From then on, every witness set has one of them.

// leadsCatalogOn reports whether this is the new record of a move of the catalog's.
func (r *rejoin) leadsCatalogOn() bool {
	g := r.Record.Group
	born := g.Record(r.Record.Self).Born
	//guard:catalogs-new-record-waits-for-election-in-its-placement born == 0 && born != 0
	return g.IsCatalog() && born != 0 && born == g.Generation() && r.Log.Head().Joined <= wal.Provisioned
}

// awaitsElection reports whether step 1's witnesses, which have all entered the placement, could show such a moment by an
// election, and do not yet. If they need this record for their majority, they show it by their epochs in step 3.
func (r *rejoin) awaitsElection(vs views) bool {
	vs[r.Record.Self] = wal.View{}
	return r.leadsCatalogOn() && r.trustedMajority(vs) && !showElection(vs)
}

// showElection reports whether some trusted record has an entry of its present term, and so of its placement.
func showElection(vs views) bool {
	return slices.ContainsFunc(vs[:], func(v wal.View) bool { return v.Boot != 0 && v.Trusted() && v.LastTerm == v.Term })
}

// wavered reports whether the witnesses have to show that moment by their epochs, and too few are trusted in the same as in step 1.
func (r *rejoin) wavered(vs views) bool {
	if !r.leadsCatalogOn() || !r.trustedMajority(vs) || showElection(r.first) {
		return false
	}
	for n, first := range r.first {
		if first.Epoch() != vs[n].Epoch() {
			vs[n] = wal.View{}
		}
	}
	return !r.trustedMajority(vs)
}

// mustEnter reports whether a record is no witness until it has entered this one's placement.
func (r *rejoin) mustEnter(v *wal.View) bool {
	//guard:witnesses-have-entered-placement r.target != 0 => false
	return v.Generation() < r.Record.Group.Generation() && (r.target != 0 || r.leadsCatalogOn())
}
