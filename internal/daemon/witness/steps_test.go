package witness

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/rollback"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
)

// A stepping is a running shard that takes steps.
type stepping struct {
	*running
	steps *lookout
}

func (r *running) stepping() stepping {
	r.lookout.takeSteps(&r.lease)
	return stepping{r, r.lookout}
}

// tells asks a machine to save a mark of the first shard's, which names the one that it holds.
func (m *machine) tells(boot store.Boot, step rollback.Step) (saved rollback.Step, err error) {
	mirror := m.mirror.Load()
	held, _ := mirror.recall(0).History.find(boot)
	s := rollback.Standing{Run: boot, Count: max(held.Count, 1), Mark: rollback.Mark{Step: step}, Follows: []rollback.Mark{held.mark()}}
	a, err := mirror.answerCall(m.t.Context(), rollback.Question{Duty: rollback.ToSave, Standings: []rollback.Standing{s}})
	return a.Saved.Step, err
}

// turns plays the shard's loop until something holds, or for a time.
func (s stepping) turns(patience time.Duration, until func() bool) bool {
	for began := time.Now(); !until() && time.Since(began) < patience; time.Sleep(time.Millisecond) {
		s.lease.Renew(time.Now())
		s.turn()
		select {
		case refilled := <-s.refills:
			for s.count(s.t.Context(), &s.lease, refilled) != nil && time.Since(began) < patience {
				s.lease.Renew(time.Now())
			}
		default:
		}
	}
	return until()
}

// confirmsIn reports whether a write is answered within a time.
func (s stepping) confirmsIn(patience time.Duration) bool {
	s.lease.Written.Begin(route.Partition(1))
	s.lease.Written.End(route.Partition(1))
	s.steps.tally.Begin()
	step := s.steps.tally.End(true)
	return s.turns(patience, func() bool { return s.steps.tally.IsClear(step) })
}

func (s stepping) trouble() error {
	s.steps.mu.Lock()
	defer s.steps.mu.Unlock()
	return s.steps.trouble
}

func (s stepping) confirms() {
	s.t.Helper()
	if !s.confirmsIn(20 * time.Second) {
		s.t.Fatalf("the write is not confirmed: %v", s.trouble())
	}
}

func (s stepping) confirmsNothing() {
	s.t.Helper()
	if s.confirmsIn(time.Second) {
		s.t.Fatal("a write is confirmed, and its step is not saved")
	}
}

// cutPower restarts machines with no last save.
func cutPower(machines ...*machine) { powerOn(machines...) }

func (m *machine) stepsFile() string { return filepath.Join(m.dir, datadir.StepsFile) }

// Bug N3. No count is taken between the copy and the power cut.
func TestADiskThatLacksOneConfirmedWriteIsBehind(t *testing.T) {
	t.Parallel()
	for size, roles := range map[string][]topology.Roles{"one machine": {withAll}, "five": fiveAnd()} {
		for name, then := range map[string]func([]*machine){
			"the shard restarts": func([]*machine) {},
			"the power is cut":   func(site []*machine) { cutPower(site...) },
		} {
			for _, lacks := range []bool{true, false} {
				t.Run(size+", "+name, func(t *testing.T) {
					site, disk := newSite(t, roles...), newVolume(t)
					s := site[0].run(disk).stepping()
					s.confirms()
					old := disk.copy()
					s.confirms()
					if then(site); lacks {
						site[0].run(old).mustBeLost()
					}
					site[0].run(disk.copy()).mustBeIntact() // the copy has refilled nothing
				})
			}
		}
	}
}

// The folder has saved the run, and none of its counts.
func TestADiskFromBeforeARunThatHasOnlyJustBegunIsBehind(t *testing.T) {
	t.Parallel()
	m, old := newSite(t, withAll)[0], newVolume(t)
	m.run(old)
	m.run(old.copy()).stepping().confirms()
	cutPower(m)
	if got := m.mirror.Load().recall(0).History; !got[1:].heldRecords() {
		t.Errorf("a run that has confirmed a write passes for unused: %+v", got)
	}
	m.run(old.copy()).mustBeLost()
}

// The lease holds as soon as the witnesses know of the new run, so calls come before its first count.
func TestAWriteBeforeARunsFirstCountPutsNoWholeDiskBehind(t *testing.T) {
	t.Parallel()
	site, disk := newSite(t, fiveAnd()...), newVolume(t)
	site[0].run(disk).stepping().confirms()
	disk = disk.copy()
	s := golden.Must(site[0].judge(disk)).stepping()
	golden.Must(0, s.publish(t.Context(), &s.lease))
	s.confirmsIn(300 * time.Millisecond)
	cutPower(site...)
	site[0].run(disk.copy()).mustBeIntact()
}

func TestAMachineThatLosesItsFoldersLastStepTooIsFoundOutByAnother(t *testing.T) {
	t.Parallel()
	for name, deaf := range map[string]bool{"by datagram": false, "by call": true} {
		t.Run(name, func(t *testing.T) {
			site, disk := newSite(t, fiveAnd()...), newVolume(t)
			s := site[0].run(disk).stepping()
			powerOff(site[1:4]...)
			site[4].deaf.Store(deaf)
			s.steps.post = newPost(auth.Security{}) // real datagrams
			old := disk.copy()
			s.confirms()
			golden.Must(0, s.repeat(t.Context(), &s.lease)) // a count names no step
			golden.Must(0, os.Remove(site[0].stepsFile()))
			cutPower(site[:4]...)
			site[0].run(old).mustBeLost()
		})
	}
}

func TestALargeClustersDiskThatLacksOneConfirmedWriteIsBehind(t *testing.T) {
	t.Parallel()
	s, disk := newLarge(t), newVolume(t)
	r := s.own.run(disk).stepping()
	old := disk.copy()
	r.confirms()
	golden.Must(0, os.Remove(s.own.stepsFile()))
	cutPower(s.but()...)
	s.own.run(old).mustBeLost()
}

func TestAWitnessThatComesLateWithAStepHasTheDiskJudgedAgain(t *testing.T) {
	t.Parallel()
	site, disk := newSite(t, fiveAnd(withGateway)...), newVolume(t)
	s := site[0].run(disk).stepping()
	powerOff(site[1:5]...)
	s.lookout.asker.SavedBy(rollback.Panel{Witnesses: []string{"m5"}, Need: 1}) // a message to the others might be read only once they are back
	old := disk.copy()
	s.confirms()
	powerOff(site[5])
	golden.Must(0, os.Remove(site[0].stepsFile()))
	cutPower(site[:5]...)
	r := site[0].run(old)
	powerOn(site[5])
	if err := r.step(); !errors.Is(err, store.ErrRestarted) {
		t.Fatalf("the shard goes on: %v", err)
	}
	r = site[0].run(old.copy())
	r.mustBeLost()
	r.counts(2)
}

func TestNoWriteIsConfirmedUntilItsStepIsSaved(t *testing.T) {
	t.Parallel()
	spoil := func(machines ...*machine) (mend func()) {
		for _, m := range machines {
			golden.Must(0, os.Mkdir(m.stepsFile(), 0o700))
		}
		return func() { os.Remove(machines[0].stepsFile()) }
	}
	for name, fault := range map[string]func([]*machine, stepping) (mend func()){
		"its own folder cannot be written, and too few others can": func(site []*machine, _ stepping) func() {
			spoil(site[1+needOf(site):]...)
			return site[0].makeReadOnly()
		},
		"too few others can": func(site []*machine, _ stepping) func() { return spoil(site[min(needOf(site), 2):5]...) },
		"no witness is reached": func(site []*machine, _ stepping) func() {
			cutOff(true, site[1:5]...)
			return func() { cutOff(false, site[5-min(needOf(site), 2):5]...) }
		},
		"its store takes no step": func(_ []*machine, s stepping) func() {
			whole, closed := s.Store.(*volume), s.Store.(*volume).copy()
			golden.Must(closed.Claim(t.Context(), store.Bid{Partition: stepsOf(0), Incarnation: store.LastIncarnation}))
			data := whole.data.Swap(closed.data.Load())
			return func() { whole.data.Store(data) }
		},
	} {
		for _, machines := range []int{5, 6} { // the sixth has only a launcher
			t.Run(fmt.Sprint(name, ", of ", machines), func(t *testing.T) {
				t.Parallel()
				site := siteOf(t, machines)
				s := site[0].run(newVolume(t)).stepping()
				mend := fault(site, s)
				s.confirmsNothing()
				mend()
				s.confirms()
			})
		}
	}
}

// needOf returns how many other machines must save the first one's marks.
func needOf(site []*machine) int { return site[0].mirror.Load().panel().Need }

// Under six machines no disk waits for its word.
func TestALaunchersMachineSavesNoMarkOfAFewMachines(t *testing.T) {
	t.Parallel()
	site := newSite(t, withAll, withShard, withShard, withShard, withLauncher)
	s := site[0].run(newVolume(t)).stepping()
	cutOff(true, site[1:4]...)
	s.confirmsNothing()
	cutOff(false, site[3])
	s.confirms()
}

func TestAWitnessKeepsTheHighestStepOfThePresentRun(t *testing.T) {
	t.Parallel()
	site, disk := newSite(t, fiveAnd()...), newVolume(t)
	golden.Must(0, site[0].run(disk).storeStep(t.Context(), 7))
	golden.Must(site[1].tells(disk.boot, 7))
	next := disk.copy()
	h, witness := site[0].run(next).history, site[1].mirror.Load()
	for _, k := range []Run{{Boot: next.boot, Step: 9}, {Boot: next.boot, Step: 8}, {Boot: disk.boot, Step: 7}} {
		site[1].tells(k.Boot, k.Step)
		if got := recalled(site[1].dir)[0].last().Step; got != 9 {
			t.Fatalf("after %+v, the folder has step %d", k, got)
		}
	}
	witness.hear(report{0: h.Renew(5).Advance(nil, true)})
	if _, err := site[1].tells(5, 10); err == nil {
		t.Error("a step is attested that a restart would forget")
	}
}

func TestAWitnessOutlastsDamageToOneCopyOfAStep(t *testing.T) {
	t.Parallel()
	m := newSite(t, withAll)[0]
	m.run(newVolume(t)).stepping().confirms()
	whole, slots := golden.Must(os.ReadFile(m.stepsFile())), slotsOf(0)
	for _, damaged := range [][]int{slots[:1], slots[1:], slots[:]} {
		file := append([]byte(nil), whole...)
		for _, at := range damaged {
			file[at+19] ^= 2
		}
		golden.Must(0, os.WriteFile(m.stepsFile(), file, 0o600))
		switch got, err := Recall(m.dir); {
		case len(damaged) == 2 && err == nil:
			t.Error("a witness that has lost both copies goes on")
		case len(damaged) == 1 && got[0].last().Step != rollback.First+1:
			t.Errorf("with one copy left, it recalls %+v: %v", got, err)
		}
	}
}

// standIn starts the machine's shard on another disk, whose record has refilled since the last count.
func (m *machine) standIn(disk *volume) stepping {
	r := golden.Must(m.judge(listed{disk}))
	r.counts(1)
	return r.stepping()
}

func TestAStandInThatLacksAWriteToARecordThatHasJustRefilledIsBehind(t *testing.T) {
	t.Parallel()
	for _, isFirst := range []bool{false, true} {
		m, disk := newSite(t, withAll)[0], newVolume(t)
		if !isFirst {
			m.run(newVolume(t))
		}
		s := m.standIn(disk)
		old := disk.copy()
		s.confirms()
		cutPower(m)
		m.run(old).mustBeLost()
	}
}

// Bug N3. A step does not say which records were written.
func TestTheFirstDiskReturnsJustAfterItsStandInHasRefilled(t *testing.T) {
	t.Parallel()
	for _, roles := range [][]topology.Roles{{withAll}, fiveAnd()} {
		site, first := newSite(t, roles...), newVolume(t)
		site[0].run(first)
		site[0].standIn(newVolume(t)).confirms()
		cutPower(site...)
		site[0].run(first.copy()).mustBeLost()
	}
}
