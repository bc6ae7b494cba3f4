package witness

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/store"
)

// The model is one shard with two records, and three witnesses, of which the first is the
// shard's own machine. Each step of a story starts the shard on some disk that has ever
// existed, as it was at any moment, and runs it for a while.

var modelRecords = []string{"a/1", "b/1"}

// versions says how new each record is. Every count stands for writes to those that are not lost.
type versions [2]int

type modelDisk struct {
	history History
	has     versions
	lost    [2]bool
	foreign bool // it has run in a copy of the cluster
}

type modelFolder struct {
	history History
	knows   versions // what the disk had, when it told this folder its history
}

type world struct {
	choose func(n int) int
	trace  []func() string

	disks   []modelDisk
	folders [3]modelFolder
	shelf   []modelFolder // what any folder has ever held, in a copy too
	suspect int           // the one folder that may be replaced
	newest  versions
	boots   store.Boot
	// meddled says that a folder has been replaced, or that a disk was behind by less than any
	// witness knew. A disk of the cluster's own may then be refused.
	meddled bool
}

func (w *world) tell(format string, values ...any) {
	w.trace = append(w.trace, func() string { return fmt.Sprintf(format, values...) })
}

// story returns the first way in which the rule fails. More is promised if nobody meddles
// with the folders.
func story(choose func(int) int, steps int, meddle bool) error {
	empty := modelDisk{lost: [2]bool{true, true}}
	w := &world{choose: choose, disks: []modelDisk{empty}, shelf: []modelFolder{{}}}
	w.run(w.begin(empty, Verdict{}), []int{0, 1, 2}, 0, 0)
	w.suspect = choose(2) // the two seeds are alike
	for step := range steps {
		switch event := choose(3); {
		case event == 1 && meddle:
			w.folders[w.suspect], w.meddled = w.shelf[choose(len(w.shelf))], true
			w.tell("folder %d becomes %v", w.suspect, w.folders[w.suspect])
		case event == 2:
			w.runACopy()
		}
		if err := w.start(step == steps-1); err != nil {
			for _, line := range w.trace {
				err = fmt.Errorf("%w\n%s", err, line())
			}
			return err
		}
	}
	return nil
}

// runACopy runs a copy of some disk elsewhere. That disk, and the copy's folder, may turn up here.
func (w *world) runACopy() {
	d := w.begin(w.disks[len(w.disks)-1], Verdict{})
	d.history, d.foreign = d.history.Advance(nil, true), true
	w.disks, w.shelf = append(w.disks, d), append(w.shelf, modelFolder{history: d.history})
	w.tell("a copy runs, as %v", d)
}

func (w *world) begin(d modelDisk, v Verdict) modelDisk {
	w.boots++
	d.history = v.Begin(d.history, w.boots)
	return d
}

// start has a disk judged, checks the verdict, and runs the disk if it may.
func (w *world) start(last bool) error {
	d := w.disks[w.choose(len(w.disks))]
	answering := [][]int{{0, 1, 2}, {0, 1}, {0, 2}}[w.choose(3)]
	var witnesses []Witness
	for _, i := range answering {
		witnesses = append(witnesses, Witness{History: w.folders[i].history, Vouches: i > 0})
	}
	v, err := Judge(d.history, witnesses, false)
	w.tell("%v starts before %v of %v: %v, %v", d, answering, w.folders, v, err)
	switch {
	case err != nil && !d.foreign && !w.meddled && len(answering) == 3:
		return errors.New("a disk of the cluster's own is refused")
	case err != nil:
		return nil
	case d.foreign && !w.seedHasHeardOf(d.history.last()):
		return errors.New("a copy's disk serves")
	case d.foreign:
		return nil
	}

	// A snapshot from within a witness's lag takes the place of the disk that it was taken of.
	own := d.history.last()
	ranOn := func(other modelDisk) bool {
		return other.history.last().Boot == own.Boot && other.history.last().Count > own.Count
	}
	if v.Missed.index(own.Boot) < 0 && slices.ContainsFunc(w.disks, ranOn) {
		w.meddled = true
	}

	for r, partition := range modelRecords {
		switch marks := v.Loses(partition); {
		case d.lost[r]:
		case marks && d.has[r] == w.newest[r] && !w.meddled:
			return fmt.Errorf("the newest %s counts as lost", partition)
		case marks:
			d.lost[r] = true
		case d.has[r] < w.known(r, answering):
			return fmt.Errorf("an old %s passes for intact", partition)
		case d.has[r] < w.newest[r]:
			w.meddled = true
		}
	}
	if !last {
		w.run(w.begin(d, v), answering, w.choose(3), w.choose(4))
	}
	return nil
}

// seedHasHeardOf reports whether a seed knows of a run. It knows a copy's only if a folder from
// that copy has been believed, since nothing tells that from the only one that was not rolled back.
func (w *world) seedHasHeardOf(r Run) bool {
	return w.meddled && (w.folders[1].history.index(r.Boot) >= 0 || w.folders[2].history.index(r.Boot) >= 0)
}

// known returns the newest version of a record that the witnesses can be held to. While all
// the folders are right, that is what any of them knows, and otherwise what two do.
func (w *world) known(r int, answering []int) int {
	var known []int
	for _, i := range answering {
		known = append(known, w.folders[i].knows[r])
	}
	slices.Sort(known)
	if w.meddled {
		return known[len(known)-2]
	}
	return known[len(known)-1]
}

// run runs a disk whose run has begun. It refills some records, and then crashes at some point.
func (w *world) run(d modelDisk, told []int, unfilled, crash int) {
	w.tell("it runs, leaves %d unfilled, and crashes at %d", unfilled, crash)
	publish := func(told []int) {
		w.disks = append(w.disks, d)
		for _, i := range told {
			w.folders[i] = modelFolder{d.history, d.has}
			for r, lost := range d.lost {
				if lost {
					w.folders[i].knows[r] = 0
				}
			}
		}
		w.shelf = append(w.shelf, w.folders[0])
	}
	count := func(told []int) {
		var holds []string
		for r, partition := range modelRecords {
			if !d.lost[r] {
				w.newest[r]++
				d.has[r], holds = w.newest[r], append(holds, partition)
			}
		}
		d.history = d.history.Advance(holds, len(holds) == len(modelRecords))
		publish(told)
	}

	if crash == 1 { // before any witness has heard of the run
		publish(nil)
		return
	}
	publish(told)
	if crash == 2 { // before the first count
		return
	}
	for r := range len(modelRecords) - unfilled {
		d.lost[r] = false
	}
	count(told)
	if crash == 3 { // between the disk and the witnesses
		count(nil)
	}
}

// An odometer makes every sequence of choices in turn.
type odometer struct {
	made, among []int
	next        int
}

func (o *odometer) choose(n int) int {
	if o.next == len(o.made) {
		o.made, o.among = append(o.made, 0), append(o.among, n)
	}
	o.next++
	return o.made[o.next-1]
}

// turn moves on to the next sequence, and reports whether there is one.
func (o *odometer) turn() bool {
	for i := len(o.made) - 1; i >= 0; i-- {
		o.made[i]++
		if o.made[i] < o.among[i] {
			o.made, o.among, o.next = o.made[:i+1], o.among[:i+1], 0
			return true
		}
	}
	return false
}

func TestEveryShortStoryOfAccidents(t *testing.T) {
	t.Parallel()
	var o odometer
	stories := 0
	for more := true; more; more = o.turn() {
		if err := story(o.choose, 2, true); err != nil {
			t.Fatal(err)
		}
		stories++
	}
	t.Log(stories, "stories")
}

func TestLongStoriesOfAccidents(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20_000) {
		dice := rand.New(rand.NewPCG(seed, 0))
		if err := story(dice.IntN, 10, seed%2 == 0); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// restart returns a history after one more run on the same disk.
func restart(h History, boot store.Boot) History { return Verdict{}.Begin(h, boot).Advance(nil, true) }

func TestADiskThatRanOnAfterItWasCopiedIsRefusedByTheCopy(t *testing.T) {
	copied := restart(nil, 1)
	original, trial := copied.Advance(nil, true), restart(copied, 2)
	if _, err := Judge(original, []Witness{{History: trial, Vouches: true}}, true); !errors.Is(err, ErrForked) {
		t.Errorf("the original's disk got %v", err)
	}
}

func TestAFolderFromACopyIsOutvoted(t *testing.T) {
	copied := restart(nil, 1)
	original, trial := restart(copied, 2), restart(copied, 3)
	witnesses := []Witness{{History: original, Vouches: true}, {History: original, Vouches: true}, {History: trial, Vouches: true}}
	if v, err := Judge(original, witnesses, false); err != nil || v.Loses("a/1") {
		t.Errorf("the original's disk got %v, %v", v, err)
	}
	if _, err := Judge(trial, witnesses, false); !errors.Is(err, ErrForked) {
		t.Errorf("the copy's disk got %v", err)
	}
}

func TestAHistoryForgetsItsOldestRuns(t *testing.T) {
	first := restart(nil, 1)
	h, earlier := first, first
	for boot := range store.Boot(3 * maxRuns) {
		earlier, h = h, restart(h, boot+2)
	}
	current, stale := Witness{History: h, Vouches: true}, Witness{History: first, Vouches: true}
	if v, err := Judge(h, []Witness{stale, stale, current}, false); len(h) != maxRuns || err != nil || len(v.Missed) > 0 {
		t.Errorf("with %d runs, before witnesses from long ago: %v, %v", len(h), v, err)
	}
	if v, err := Judge(earlier, []Witness{current}, false); err != nil || !v.Loses("a/1") {
		t.Errorf("a disk from before the last restart: %v, %v", v, err)
	}
	if _, err := Judge(first, []Witness{current}, true); err == nil {
		t.Error("a disk from long ago may serve")
	}
}

// Bug TJ1. The shard restarts once while it refills.
func TestTheListOfRefilledRecordsNeverOutgrowsAWrite(t *testing.T) {
	first := restart(nil, 1)
	h := Verdict{Missed: first}.Begin(nil, 2)
	for round := range 10 {
		if round == 2 {
			h = Verdict{}.Begin(h, 3)
		}
		var refilled []string
		for i := range 5000 {
			refilled = append(refilled, fmt.Sprintf("%0*d", store.MaxPartition, round*5000+i))
		}
		h = h.Advance(refilled, false)
		if size := len(seal(entry{History: h}, "")); size > store.MaxBatch {
			t.Fatalf("a count takes %d bytes", size)
		}
		if !(Verdict{Missed: first.lacks(h)}).Loses(refilled[0]) {
			t.Fatal("an old record passes for intact")
		}
	}
}

// Bug TS6. Each run lists its records anew.
func TestRestartsOfAStandInTakeNoMoreFromTheRealDisk(t *testing.T) {
	var refilled []string
	for i := range maxHolds / 4 {
		refilled = append(refilled, fmt.Sprint("r", i, "/1"))
	}
	real := restart(nil, 1)
	h := Verdict{Missed: real}.Begin(nil, 2).Advance([]string{"first/1"}, false)
	for boot := range store.Boot(10) {
		h = Verdict{}.Begin(h.Advance(refilled, false), boot+3)
		if v := (Verdict{Missed: real.lacks(h)}); v.Loses("waits/1") || !v.Loses("first/1") || !v.Loses(refilled[0]) {
			t.Fatalf("after %d restarts the real disk does not lose just the records that were refilled", boot+1)
		}
	}
}
