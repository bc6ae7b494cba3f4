package rsm

import (
	"encoding/binary"

	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A leap of the clock puts off the leases from before it, and no later one. Deadline is not told when a lease
// began, so the state notes when a scope's command was first given each deadline. The notes are one family,
// in the order of those deadlines. They are in no digest, and only an entry with Batch.NotesStarts makes any.
// The streams make none, since every timer of theirs counts as a lease.
//
// 0.2.0 made none either. So up to the last deadline that was pending at the upgrade, one with no
// note counts as a lease from then (see state.Inherited), unless the command has just worked it out: see ages.

var starts = lsm.AppendFamily(nil, startFamily, "")

func startKey(deadline int64, scope string) []byte {
	return appendDigest(binary.BigEndian.AppendUint64(append(make([]byte, 0, 32), starts...), uint64(deadline)), scope)
}

// ages tells a new lease from an inherited one, where a leap would put off only the second. Such a command
// is run once more with Now a little later, and that run is thrown away. A deadline that moves with Now was not stored.
type ages struct {
	unknown []int64        // the deadlines for which that must be found out
	probe   int64          // is added to Now
	asked   map[int64]bool // the deadlines that a probe has named
	young   map[int64]bool // those that it has shown to be new
}

// moved returns those of the first run's deadlines that the probe has named only as later ones.
func (a ages) moved(deadlines []int64) map[int64]bool {
	young := map[int64]bool{}
	for _, at := range deadlines {
		//guard:inherited-lease-is-not-taken-for-its-neighbour !a.asked[at] => true
		young[at] = a.asked[at+a.probe] && !a.asked[at]
	}
	return young
}

func (t *tx) Deadline(at int64) int64 {
	ends, lease := t.ends(at)
	if lease {
		t.tested = append(t.tested, at)
	}
	if t.ages.probe != 0 {
		t.ages.asked[at] = true
	} else if lease && t.writable && at > t.now && ends != t.timeline.Deadline(at) && !t.noted(at) {
		t.ages.unknown = append(t.ages.unknown, at)
	}
	if t.notesStarts && !t.txn.InBulk() && ends > t.now {
		if key := startKey(ends, t.scope); t.txn.Peek(key) == nil {
			t.begun = append(t.begun, key)
		}
	}
	return t.await(ends)
}

// ends returns when a deadline falls due, and whether it is a lease that a leap has put off.
func (t *tx) ends(at int64) (ends int64, lease bool) {
	if ends = t.timeline.Deadline(at); t.timeline.DeadlineSince(0, at) == at || t.txn.InBulk() {
		return ends, false
	}
	since, noted := t.start(at)
	//guard:leap-puts-off-lease-from-before-upgrade false
	if old := t.timeline.Inherited; !noted && at <= old.Until && !t.ages.young[at] {
		return t.timeline.DeadlineSince(old.At, at), true
	}
	//guard:leap-puts-off-lease-whose-start-is-not-given true
	if !noted {
		return ends, false
	}
	return t.timeline.DeadlineSince(since, at), true
}

// start returns when the scope was first given a deadline, if there is a note of that.
func (t *tx) start(deadline int64) (since int64, noted bool) {
	since, size := binary.Varint(t.txn.Peek(startKey(deadline, t.scope)))
	return since, size != 0
}

func (t *tx) noted(deadline int64) bool {
	_, noted := t.start(deadline)
	return noted
}

func (t *tx) DeadlineSince(since, at int64) int64 {
	return t.await(t.timeline.DeadlineSince(since, at))
}

func (t *tx) await(at int64) int64 {
	t.timeline.Awaited = max(t.timeline.Awaited, at)
	return at
}

func (t *tx) noteStarts() {
	for _, key := range t.begun {
		t.txn.Put(key, binary.AppendVarint(nil, t.now))
	}
}

// purgeStarts deletes the notes that no leap so far, and no later one, can give a say. It comes at the end of an entry.
func (s *State) purgeStarts(b state.Batch) {
	past := s.applied.At
	if !b.NotesStarts || past < s.startsPurged+purgeEvery {
		return
	}
	s.startsPurged = past
	if leaps := s.applied.Timeline.Leaps; len(leaps) > 0 {
		//guard:start-of-lease-is-kept-while-leaps-put-it-off skip
		past = min(past, leaps[0].From)
	}
	s.tree.Cut(starts, startKey(past+1, ""))
}
