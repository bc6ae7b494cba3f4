// Package witness decides whether a disk may serve as a shard, and which of its records
// count as lost.
//
// A disk cannot know that it is an old one. So a shard counts the seconds that it has
// served, in its own store, and then tells other machines. The disk is always written first, so a
// machine that knows more than a disk has seen another. A shard soon stops answering (see
// [shard.Lease]) unless its counts are noted by witnesses: the seeds, and the machines with a keeper
// or a gateway. Only those are waited for, and have a vote.
//
// Between two counts each commit has a mark, and each answer waits until one has been saved: see package rollback.
//
// Before a shard serves, its disk is judged by what every machine that answers
// knows. One that is behind has its records marked as lost,
// and package rejoin does the rest: a minority refills, and a majority waits. One that has run
// where the witnesses did not see it is refused, because the log of a copy of the cluster could
// win an election here.
//
// This file is the rule, and is pure. disk.go is the shard's part, and witness.go and judge.go are `up`'s.
package witness

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/ferrybook/mayfly/internal/quorum"
	"github.com/ferrybook/mayfly/internal/rollback"
	"github.com/ferrybook/mayfly/store"
)

// A Run is how far a shard came under one boot.
type Run struct {
	Boot store.Boot `json:"boot"`
	// Count goes on from run to run. It is zero until the witnesses know of the run, so that
	// no crash leaves a disk with a past that they have never heard of.
	Count uint64 `json:"count"`
	// Step is the last that the run is known to have stored. A shard that is serving leaves it zero, since
	// its steps overtake its counts. Its disk's is filled in when that is judged.
	Step rollback.Step `json:"step,omitempty"`
	Tag  rollback.Tag  `json:"tag,omitempty"` // of that step, if a machine has been told it
	// Agreed is a machine's own note, if the run began with all that the machine knew of. It has the last mark of that.
	Agreed *rollback.Mark `json:"agreed,omitempty"`
	// Inherited is a machine's note too: it has the history from the other seeds, and may have forgotten more.
	Inherited bool `json:"inherited,omitempty"`
	// Ended says that the same disk went on from exactly Count, under another boot.
	Ended bool `json:"ended,omitempty"`
	// Partial says that the disk was still refilling, and has had only the records in Holds.
	// An empty stand-in thus takes nothing from the real disk but what it has refilled.
	Partial bool     `json:"partial,omitempty"`
	Holds   []string `json:"holds,omitempty"` // partitions, sorted
	// Format is that of the data folder when the run began. Before format 4 it was not noted.
	Format int `json:"format,omitempty"`
	// Life names the process that took the last count, and Trail has a tag of each of its last few. See trail.go.
	Life  uint32 `json:"life,omitempty"`
	Trail uint64 `json:"trail,omitempty"`
}

func (r Run) mark() rollback.Mark { return rollback.Mark{Step: r.Step, Tag: r.Tag} }

// A History lists a shard's runs, on whatever disks, with the latest last. An empty disk has none.
type History []Run

// maxRuns bounds a history. A disk from before so many restarts of its shard is refused.
const maxRuns = 64

// maxHolds bounds the records that a history lists, so that two of them fit a write. A run that has refilled more counts as having them all.
const maxHolds = store.MaxBatch / store.MaxPartition * 3 / 8

// Count returns how far the shard has come.
func (h History) Count() (count uint64) {
	for _, r := range h {
		count = max(count, r.Count)
	}
	return count
}

func (h History) index(boot store.Boot) int {
	return slices.IndexFunc(h, func(r Run) bool { return r.Boot == boot })
}

// find returns the run under a boot, and whether there is one.
func (h History) find(boot store.Boot) (Run, bool) {
	i := h.index(boot)
	if i < 0 {
		return Run{}, false
	}
	return h[i], true
}

// last returns the last run, or else the zero Run.
func (h History) last() Run {
	if len(h) == 0 {
		return Run{}
	}
	return h[len(h)-1]
}

// latest returns the last run that has been counted, or else the zero Run.
func (h History) latest() Run {
	for _, r := range slices.Backward(h) {
		if r.Count > 0 {
			return r
		}
	}
	return Run{}
}

// reaches reports whether a disk with this history has nothing to learn from a run.
func (h History) reaches(r Run) bool {
	own, known := h.find(r.Boot)
	switch {
	case !known && len(h) == maxRuns:
		return r.Count <= h[0].Count // it has been forgotten
	//guard:disk-gives-up-its-records-once-for-run false
	case known && !own.Ended && own.Boot != h.last().Boot:
		return true // the disk gave up its records for this run once, however far it went
	case own.Step.Lacks(r.Step):
		return false
	}
	//guard:disk-is-behind-within-run known
	return r.Count <= own.Count
}

// at returns a disk's history with the step that the disk has.
func (h History) at(step rollback.Step) History {
	h = slices.Clone(h)
	if h.last().Count > 0 {
		h[len(h)-1].Step, h[len(h)-1].Tag = step, 0
	}
	return h
}

// lacksSteps reports whether a disk with this history has gone back within one of some runs.
func (h History) lacksSteps(runs History) bool {
	return slices.ContainsFunc(runs, func(r Run) bool {
		own, _ := h.find(r.Boot)
		return own.Step.Lacks(r.Step)
	})
}

// heldRecords reports whether any of the runs can have taken a write.
func (h History) heldRecords() bool {
	return slices.ContainsFunc(h, func(r Run) bool { return r.Count > 0 && (!r.Partial || len(r.Holds) > 0) })
}

// heldAll reports whether any of the runs had every record.
func (h History) heldAll() bool {
	return slices.ContainsFunc(h, func(r Run) bool { return r.Count > 0 && !r.Partial })
}

// wasReplacedInFormat3 reports whether a disk with this history has records to give up, and another stood in for it before format 4.
func (h History) wasReplacedInFormat3(missed History) bool {
	//guard:partial-stand-in-of-format-3-counts-too r.Format == 0 => r.Format == 0 && !r.Partial
	stoodIn := slices.ContainsFunc(missed, func(r Run) bool { return h.index(r.Boot) < 0 && r.Format == 0 })
	return stoodIn && h.heldRecords() && missed.heldRecords()
}

// lacks returns the runs of another history that h does not reach.
func (h History) lacks(other History) History {
	return slices.DeleteFunc(slices.Clone(other), h.reaches)
}

// explains reports whether a witness with this history can account for a disk's latest run.
// A witness may lag, unless it has been told where the run ended.
func (h History) explains(r Run) bool {
	seen, known := h.find(r.Boot)
	//guard:disk-that-has-run-on-is-refused !(seen.Ended && seen.Count < r.Count) => seen.Boot != 0
	return r.Count == 0 || known && !(seen.Ended && seen.Count < r.Count) || r.idledPast(seen)
}

// maxLag is by how many counts a folder may be behind when its machine is killed.
const maxLag = 3

// idledPast reports whether a disk's run went on for a moment beyond where a copy took over from it, and changed nothing.
func (r Run) idledPast(end Run) bool {
	//guard:disk-that-has-written-since-its-copy-is-refused r.Step <= end.Step => true
	return end.Ended && end.Count < r.Count && r.Count <= end.Count+maxLag && r.Step != 0 && r.Step <= end.Step
}

// outran reports whether a witness with this history saw a run go on beyond where a disk's history
// ends it. The disk has then gone back: a copy that was taken from it would have seen no more than it did.
func (h History) outran(disk History) bool {
	return slices.ContainsFunc(disk, func(r Run) bool {
		seen, _ := h.find(r.Boot)
		//guard:witness-that-saw-run-go-on-is-not-outvoted false
		return r.Ended && (r.Count < seen.Count || r.Step.Lacks(seen.Step))
	})
}

// A Witness is what one machine remembers of a shard.
type Witness struct {
	Host    string
	History History
	// Vouches says that its word is enough for a run. A machine's own is not, unless it is the
	// only one: the whole data folder may have come from a copy.
	Vouches bool
	// FirstHand says that the machine has heard from the shard itself, and so not in a copy.
	FirstHand bool
}

var (
	// ErrForked means that a disk and the witnesses each know of a run that the other does not.
	ErrForked = errors.New("it was last used by another copy of this cluster")
	// ErrAhead means that a disk has all that the witnesses know of, and a run besides.
	ErrAhead = errors.New("it was last used by another copy of this cluster, or the data folders are older than it is")
)

// A Verdict lets a disk serve.
type Verdict struct {
	// Missed has the runs that took place on other disks, or on this one before it went back in time.
	Missed History `json:"missed"`
	// Heard has the runs that the witnesses were told of, and never saw counted.
	Heard History `json:"heard"`
	// Unheard names the witnesses that may know better. The disk then serves only if no group depends on it.
	Unheard []string `json:"unheard,omitempty"`
	// Absent has the shards of those, if they are all seeds that are silent. Warrant may then let the disk do without them.
	Absent  []int          `json:"absent,omitempty"`
	Warrant quorum.Warrant `json:"warrant,omitzero"`
	// Restored says that the disk has held records, and no witness that answers remembers that.
	Restored bool `json:"restored,omitempty"`
	// Ahead says that witnesses remember the shard, and none has heard of the disk's last run, counted or not.
	Ahead bool `json:"ahead,omitempty"`
	// Agree has the machines that remember the shard, if none knows of anything that the disk lacks.
	Agree []string `json:"agree,omitempty"`
	// Marks are those that the machines hold of the disk's last run. Only the disk can say whether it made them.
	Marks []rollback.Mark `json:"marks,omitempty"`
	// End, if not zero, is the count at which another disk took over from the disk's last run, which idled past that.
	End uint64 `json:"end,omitempty"`
}

// Judge decides whether a disk may serve. With trusted, one that is only ahead may.
func Judge(disk History, witnesses []Witness, trusted bool) (Verdict, error) {
	var (
		v                  Verdict
		informed, objected []Witness
		vouched            bool
		last               = disk.latest()
	)
	for _, w := range witnesses {
		if w.History.heldRecords() {
			informed = append(informed, w)
		}
		missed, explained := disk.lacks(w.History), w.History.explains(last)
		// A disk that has listed no record, and is to lose any that it has, brings no more than an empty one.
		explained = explained || !disk.heldRecords() && missed.heldAll()
		if missed.heldRecords() && !explained {
			//guard:seed-that-has-forgotten-disks-run-is-not-outvoted false
			if len(w.History) == maxRuns && last.Count < w.History[0].Count {
				// It has seen so many runs since that it has forgotten the disk's. Older folders do not outvote that.
				return Verdict{}, refusal(ErrForked, last, []Witness{w})
			}
			objected = append(objected, w)
			//guard:folder-from-copy-makes-no-disk-lost false
			//guard:witness-that-has-stayed-up-is-not-outvoted !w.FirstHand => true
			if !w.FirstHand && !w.History.outran(disk) {
				continue // if few say so, it is they that have been in a copy, and they must not make this disk lost
			}
		}
		//guard:run-needs-witness-besides-its-own-folder w.Vouches => true
		vouched = vouched || w.Vouches && explained
		if end, _ := w.History.find(last.Boot); last.idledPast(end) && len(missed) > 0 {
			v.End = end.Count
		}
		v.Missed = merge(v.Missed, missed)
		v.Heard = merge(v.Heard, slices.DeleteFunc(slices.Clone(w.History), func(r Run) bool { return r.Count > 0 }))
	}
	switch {
	//guard:most-witnesses-outweigh-one-that-vouches false
	case 2*len(objected) > len(informed):
		return Verdict{}, refusal(ErrForked, last, objected)
	//guard:disk-that-has-run-elsewhere-is-refused !trusted => trusted
	case len(informed) > 0 && last.Count > 0 && !vouched && !trusted:
		return Verdict{}, refusal(ErrAhead, last, informed)
	}
	v.Restored = len(informed) == 0 && disk.heldRecords()
	v.Ahead = len(informed) > 0 && len(disk) > 0 &&
		!slices.ContainsFunc(witnesses, func(w Witness) bool { return w.History.index(disk.last().Boot) >= 0 })
	return v, nil
}

func refusal(reason error, last Run, witnesses []Witness) error {
	evidence := fmt.Sprintf("it counted to %d under boot %x", last.Count, last.Boot)
	for _, w := range witnesses {
		seen := w.History.latest()
		evidence += fmt.Sprintf("; %s saw the shard count to %d under boot %x", w.Host, seen.Count, seen.Boot)
	}
	return fmt.Errorf("%w: %s. It may hold the newest data, so do not empty it, nor set it aside while a route waits for it: see \"A shard stays down\" in the runbook", reason, evidence)
}

// Loses reports whether a record has been kept, for a time, on another disk than the one judged.
func (v Verdict) Loses(partition string) bool {
	return slices.ContainsFunc(v.Missed, func(r Run) bool { return r.holds(partition) })
}

func (r Run) holds(partition string) bool {
	_, held := slices.BinarySearch(r.Holds, partition)
	//guard:stand-in-replaces-what-it-has-refilled held => false
	//guard:stand-in-replaces-nothing-else !r.Partial => true
	return held || !r.Partial
}

// standsIn reports whether a disk is refilling, and another may have some records that it has not.
func (h History) standsIn() bool { return len(h) > 1 && h.last().Partial }

// Begin returns the history with which a disk goes on under a boot, once the records that
// it has lost are marked. It takes in what the disk missed, so each loss is marked once.
func (v Verdict) Begin(disk History, boot store.Boot) History {
	if v.End != 0 { // or else the other disk would lack those counts, and lose every record for them
		disk = slices.Clone(disk)
		idled := &disk[disk.index(disk.latest().Boot)]
		idled.Count, idled.Life, idled.Trail = v.End, 0, 0
	}
	own := disk.last()
	//guard:disk-that-is-refilling-says-so len(v.Missed) > 0 => false
	//guard:disk-notes-each-run insert boot = cmp.Or(own.Boot, boot)
	next := Run{Boot: boot, Partial: own.Partial || len(v.Missed) > 0 || len(disk) == 0}

	h := merge(disk, slices.Concat(v.Missed, v.Heard))
	switch i := h.index(own.Boot); {
	case i < 0 || h[i].Count != own.Count || own.Step.Lacks(h[i].Step): // the disk is empty, or the run went on without it
	case own.Count == 0:
		h = slices.Delete(h, i, i+1) // so that a shard that keeps crashing forgets nothing
	default:
		h[i].Ended = true
	}
	// A disk that has missed nothing may go on with its run.
	if earlier, resumes := h.find(boot); resumes {
		next.Count, next.Holds, next.Format = earlier.Count, earlier.Holds, earlier.Format
		h = slices.DeleteFunc(h, func(r Run) bool { return r.Boot == boot })
	}
	h = append(h, next)
	return h[max(0, len(h)-maxRuns):]
}

// Renew returns the history with which a disk that is serving goes on in another run.
func (h History) Renew(boot store.Boot) History {
	own := h.last()
	next := append(slices.Clone(h), Run{Boot: boot, Partial: own.Partial, Holds: own.Holds, Format: own.Format})
	next[len(h)-1].Ended = true
	return next[max(0, len(next)-maxRuns):]
}

// merge returns the runs of both histories in order of count, each as far as either knows it.
func merge(a, b History) History {
	all := slices.Concat(a, b)
	slices.SortStableFunc(all, func(x, y Run) int { return cmp.Compare(y.Count, x.Count) })
	var merged History
	for _, r := range all {
		switch i := merged.index(r.Boot); {
		case i < 0:
			merged = append(merged, r)
		case merged[i].Step < r.Step: // a witness saves steps sooner than counts
			merged[i].Ended = merged[i].Ended && !merged[i].Step.Lacks(r.Step)
			merged[i].Step, merged[i].Tag = r.Step, r.Tag
		}
	}
	slices.Reverse(merged)
	return merged
}

// Advance returns the history one step further on. holds lists the records that are not
// lost, and whole says that the shard should have no others.
func (h History) Advance(holds []string, whole bool) History {
	next := slices.Clone(h)
	run := &next[len(next)-1]
	run.Count, run.Trail = h.Count()+1, run.Trail<<tagBits
	if run.Partial && !whole {
		run.Holds = slices.Compact(slices.Sorted(slices.Values(slices.Concat(run.Holds, holds))))
		listed := 0
		for i, r := range next {
			if i < len(next)-1 && len(holds) > 0 { // each record is listed only in the last run that had it, for the reason below
				next[i].Holds = slices.DeleteFunc(slices.Clone(r.Holds), run.holds)
			}
			listed += len(next[i].Holds)
		}
		if listed <= maxHolds {
			return next
		}
	}
	// Whoever lacks an earlier run lacks this one too, so their lists have no more use.
	for i := range next {
		next[i].Partial, next[i].Holds = false, nil
	}
	return next
}
