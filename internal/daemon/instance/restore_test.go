package instance

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/port"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// restore does as `up` does in a folder that has just been restored. The zero Origin gives a new folder.
func (b *box) restore(file []*box, from stamp.Origin) {
	b.stop()
	b.cluster, b.last, b.origin, b.cause = "", "", from, nil
	b.start(file)
}

func restoreAll(boxes, file []*box, from stamp.Origin) {
	for _, b := range boxes {
		b.stop()
	}
	for _, b := range boxes {
		b.restore(file, from)
	}
}

func (b *box) doesNotFound(why string) {
	b.t.Helper()
	b.doesNotFoundBy(Order{}, why)
}

func (b *box) doesNotFoundBy(o Order, why string) {
	b.t.Helper()
	eventually(b.t, func() error {
		_, err := b.member.Load().Found(b.t.Context(), o)
		if err == nil {
			b.t.Fatalf("a cluster is founded, although %s", why)
		}
		if !strings.Contains(err.Error(), why) {
			return err
		}
		return nil
	})
}

func TestAMachineThatWasLeftRunningStaysOutOfARestoredCluster(t *testing.T) {
	t.Parallel()
	boxes := newBoxes(t)
	original := foundAll(t, boxes)
	from := stamp.Origin{Cluster: original.Cluster, Backup: "monday"}
	seed, other := boxes[4], boxes[6]
	boxes[5].stop()
	restoreAll(boxes[:4], boxes, from)
	for _, b := range boxes[:4] {
		b.staysOut(errLeftOut.Error())
	}
	boxes[0].doesNotFound("m4 belongs to cluster " + original.Cluster)

	seed.restore(boxes, from)
	eventually(t, seed.found)
	if restored := agreed(t, boxes[:5]); restored.Cluster == original.Cluster || restored.Origin != from {
		t.Fatalf("%+v is restored as %+v", original, restored)
	}
	boxes[0].member.Load().EndFounding()
	other.staysOut("this machine's folder belongs to cluster " + original.Cluster)
	other.restore(boxes, from)
	boxes[5].restore(boxes, stamp.Origin{})
	agreed(t, boxes)
}

func TestOnlySeedsThatWereRestoredAlikeFoundACluster(t *testing.T) {
	t.Parallel()
	boxes, from := newBoxes(t), stamp.Origin{Cluster: "original", Backup: "monday"}
	for _, odd := range []stamp.Origin{{}, {Cluster: "original"}, {Cluster: "original", Backup: "tuesday"}} {
		for _, seed := range []*box{boxes[0], boxes[3]} {
			restoreAll(boxes[:5], boxes, from)
			seed.restore(boxes, odd)
			boxes[1].doesNotFound("restored alike")
		}
	}

	t.Log("nor do empty seeds found an empty one beside a machine that was restored")
	restoreAll(boxes[:5], boxes, stamp.Origin{})
	boxes[5].restore(boxes, from)
	boxes[1].doesNotFound("restored alike")
}

// Whatever the seeds are, and whichever of them answer. "ran ran ran restored restored" was Z71,
// and "ran new new restored restored" was Z59.
func TestNoMixOfSeedsLeadsARestoreIntoAnEarlierCluster(t *testing.T) {
	t.Parallel()
	from := stamp.Origin{Cluster: "original", Backup: "monday"}
	// The cluster that was left running is the original, or an earlier restore of the same backup.
	for _, ran := range []State{{Cluster: "original"}, {Cluster: "first", Origin: from}} {
		restored, fresh := State{Origin: from}, State{}
		kinds := []*State{nil, &ran, &restored, &fresh}
		for mix := range 4 * 4 * 4 * 4 * 4 {
			p, count, names := poll{seeds: make([]string, 5)}, map[*State]int{}, ""
			for range p.seeds {
				p.answers, names = append(p.answers, kinds[mix%4]), fmt.Sprint(names, []string{" -", " ran", " restored", " new"}[mix%4])
				count[kinds[mix%4]]++
				mix /= 4
			}
			joins := func(own State, rank int) bool {
				p.own, p.rank = own, rank
				_, err := p.cluster()
				return err == nil
			}
			most := count[&ran] >= p.majority()
			if joins(restored, 0) {
				t.Fatalf("%s: a restored seed joins %s", names, ran.Cluster)
			}
			if got := joins(restored, -1); got != (most && ran.Origin == from) {
				t.Fatalf("%s: another restored machine joins %s: %v", names, ran.Cluster, got)
			}
			if got := joins(fresh, 0); count[&restored] > 0 && got != most {
				t.Fatalf("%s: a new folder joins %s: %v", names, ran.Cluster, got)
			}
		}
	}
}

// K105.
func TestNoClusterIsFoundedWhileAMachineMissesItsFolder(t *testing.T) {
	t.Parallel()
	boxes := newBoxes(t)
	boxes[2].former = "earlier"
	startAll(boxes, boxes)
	boxes[1].doesNotFound("--replace earlier")
	if _, err := boxes[1].member.Load().Found(t.Context(), Order{Replaces: []string{"another"}}); err == nil {
		t.Fatal("any ID will do")
	}
	eventually(t, func() error {
		_, err := boxes[1].member.Load().Found(t.Context(), Order{Replaces: []string{"another", "earlier"}})
		return err
	})
	agreed(t, boxes)
}

// K105.
func TestNoClusterIsFoundedWhileAMachineMissesAVolume(t *testing.T) {
	t.Parallel()
	boxes := newBoxes(t)
	bootAll(t, boxes, boxes)
	boxes[6].member.Load().update(func(s *State) { s.Unmounted = "/data" })
	boxes[1].doesNotFound("on m6 has a volume for /data")
}

// K106.
func TestAClusterStopsWhileASeedIsRestoredInItsPlace(t *testing.T) {
	t.Parallel()
	boxes := newBoxes(t)
	original := foundAll(t, boxes)
	seed, from := boxes[0], stamp.Origin{Cluster: original.Cluster, Backup: "monday"}
	verdict := func() error {
		m := boxes[1].member.Load()
		_, v := m.snapshot()
		_, err := m.poll(t.Context(), v.Seeds()).instance(State{})
		return err
	}
	seed.restore(boxes, from)
	if err := verdict(); err != nil {
		t.Fatalf("a trial stops its original: %v", err)
	}

	seed.former = original.Cluster
	seed.restore(boxes, from)
	if verdict() == nil {
		t.Fatal("the old cluster sells on")
	}
	for _, b := range boxes[1:] {
		eventually(t, func() error {
			if b.state().Instance != "" {
				return fmt.Errorf("%s runs on", b.host)
			}
			return nil
		})
		b.staysOut(errSupplanted.Error())
	}

	t.Log("it was a mistake, and the seed gets an empty folder")
	seed.restore(boxes, stamp.Origin{})
	if now := agreed(t, boxes); now.Cluster != original.Cluster {
		t.Errorf("%+v goes on as %+v", original, now)
	}
}

// UB2. The new cluster lists only one of the old seeds.
func TestAClusterStopsWhileASeedIsRestoredAmongNewMachines(t *testing.T) {
	t.Parallel()
	boxes := newBoxes(t)
	old := boxes[:5]
	original := foundAll(t, old)
	seed, from := old[0], stamp.Origin{Cluster: original.Cluster, Backup: "monday"}
	file := []*box{seed, boxes[5], boxes[6]}
	verdict := func() error {
		m := old[1].member.Load()
		_, v := m.snapshot()
		_, err := m.poll(t.Context(), v.Seeds()).instance(State{})
		return err
	}
	restoreAll(file, file, from)
	if err := verdict(); err != nil {
		t.Fatalf("a trial stops its original: %v", err)
	}

	seed.former = original.Cluster
	seed.restore(file, from)
	if err := verdict(); !errors.Is(err, errSupplanted) {
		t.Fatalf("the old cluster sells on: %v", err)
	}
	eventually(t, seed.found)
	if err := verdict(); !errors.Is(err, errSupplanted) {
		t.Fatalf("the old cluster sells beside the new one: %v", err)
	}
}

// The seed's first restore was founded, and it is restored again.
func TestAClusterStopsWhileASeedHasBeenRestoredTwice(t *testing.T) {
	t.Parallel()
	boxes := newBoxes(t)
	old := boxes[:5]
	original := foundAll(t, old)
	seed, file := old[0], []*box{old[0], boxes[5], boxes[6]}
	seed.former, seed.earlier = "restored", original.Cluster
	restoreAll(file, file, stamp.Origin{Cluster: original.Cluster, Backup: "tuesday"})
	stops := func() {
		m := old[1].member.Load()
		_, v := m.snapshot()
		if _, err := m.poll(t.Context(), v.Seeds()).instance(State{}); !errors.Is(err, errSupplanted) {
			t.Fatalf("the old cluster sells on: %v", err)
		}
	}
	stops()
	eventually(t, seed.found)
	stops()
}

// restoreElsewhere returns a running cluster, and other machines that have been restored from its backup.
func restoreElsewhere(t *testing.T) (old, boxes []*box, origin string) {
	old, boxes = newBoxes(t), newBoxes(t)
	origin = foundAll(t, old).Cluster
	for _, b := range boxes {
		for _, o := range old {
			b.originControls = append(b.originControls, o.address)
		}
	}
	restoreAll(boxes, boxes, stamp.Origin{Cluster: origin, Backup: "monday"})
	return old, boxes, origin
}

func (b *box) founds(o Order) {
	eventually(b.t, func() error {
		_, err := b.member.Load().Found(b.t.Context(), o)
		return err
	})
}

// K106.
func TestARestoreOnOtherMachinesIsNotFoundedBesideTheOldCluster(t *testing.T) {
	t.Parallel()
	old, boxes, origin := restoreElsewhere(t)
	boxes[1].doesNotFoundBy(Order{Replaces: []string{origin}}, "cluster "+origin+" still runs")
	boxes[1].doesNotFound("cluster " + origin + " still runs")

	t.Log("the old machines no longer say what they run")
	for _, b := range old {
		b.stop()
	}
	boxes[1].doesNotFound("--replace " + origin)
	boxes[1].founds(Order{Replaces: []string{origin}})
	agreed(t, boxes)
}

// Bug WE1. The backup's machines have been restored twice since.
func TestARestoreIsNotFoundedBesideARestoreOfARestore(t *testing.T) {
	t.Parallel()
	old, boxes, latest := restoreElsewhere(t)
	for range 2 {
		restoreAll(old, old, stamp.Origin{Cluster: latest, Backup: "tuesday"})
		old[0].founds(Order{})
		latest = agreed(t, old).Cluster
	}
	boxes[1].doesNotFoundBy(Order{Replaces: []string{latest, boxes[1].state().Origin.Cluster}}, "cluster "+latest+" still runs")
}

// Bug BF1. They were restored by a release that handed on no family. Nor does it show anything if they have no cluster.
func TestOldMachinesThatAnswerDoNotShowThatTheirClusterHasStopped(t *testing.T) {
	t.Parallel()
	old, boxes, origin := restoreElsewhere(t)
	restoreAll(old, old, stamp.Origin{})
	boxes[1].doesNotFound("--replace " + origin)
	eventually(t, old[0].found)
	agreed(t, old)
	boxes[1].doesNotFound("--replace " + origin)
	boxes[1].founds(Order{Replaces: []string{origin}})
}

// Bug CC4. That release restored them twice, so the backup's own cluster is indeed off.
func TestTheWordForAnOriginDoesNotCoverARestoreOnItsMachines(t *testing.T) {
	t.Parallel()
	old, boxes, origin := restoreElsewhere(t)
	restoreAll(old, old, stamp.Origin{Cluster: "unlinked", Backup: "tuesday"})
	old[0].founds(Order{})
	latest := agreed(t, old).Cluster
	boxes[1].doesNotFoundBy(Order{Replaces: []string{origin}}, "cluster "+latest+" runs")
	boxes[1].founds(Order{Replaces: []string{origin, latest}})
}

// K201.
func TestNothingListeningAtTheOldPortsShowsNothing(t *testing.T) {
	t.Parallel()
	closed, err := port.Reserve("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer closed.Release()
	boxes := newBoxes(t)
	boxes[0].originControls = []string{closed.Address}
	restoreAll(boxes, boxes, stamp.Origin{Cluster: "original", Backup: "monday"})
	boxes[1].doesNotFound("--replace original")
}

// K201. After a power cut, two old machines wait for the rest.
func TestARestoreIsNotFoundedBesideOldMachinesThatWait(t *testing.T) {
	t.Parallel()
	old, boxes, origin := restoreElsewhere(t)
	word := Order{Replaces: []string{origin}}
	for _, b := range old {
		b.stop()
	}
	startAll(old[:2], old)
	boxes[1].doesNotFoundBy(word, "cluster "+origin+" still runs")

	t.Log("nor beside those that wait for a founding of their own")
	restoreAll(old, old, stamp.Origin{Cluster: origin, Backup: "tuesday"})
	boxes[1].doesNotFoundBy(word, "another restore of cluster "+origin+" waits")
}

// K201. The backup's machines have been drained.
func TestARestoreFollowsTheOldClusterToItsNewMachines(t *testing.T) {
	t.Parallel()
	old, boxes := makeBoxes(t, 10), newBoxes(t)
	_, last := moved(old)
	for i := range 5 {
		last.Machines[i].Dead, last.Machines[i].Gone = false, true
		boxes[0].originControls = append(boxes[0].originControls, old[i].address)
	}
	give(old, last)
	bootAll(t, old, old)
	restoreAll(boxes, boxes, stamp.Origin{Cluster: "ours", Backup: "monday"})
	word := Order{Replaces: []string{"ours"}}
	boxes[1].doesNotFoundBy(word, "cluster ours still runs")

	t.Log("the drained machines themselves hold nothing up")
	for _, b := range old[5:] {
		b.member.Store(nil)
	}
	boxes[1].founds(word)
}

// restoreInTheirPlace returns machines that have had a cluster, and have all been restored from its backup.
func restoreInTheirPlace(t *testing.T, prepare func(*box)) []*box {
	boxes := newBoxes(t)
	for _, b := range boxes {
		for _, other := range boxes {
			b.originControls = append(b.originControls, other.address)
		}
		prepare(b)
	}
	restoreAll(boxes, boxes, stamp.Origin{Cluster: "original", Backup: "monday"})
	return boxes
}

func vacated(b *box) { b.trace = func(string) Trace { return Trace{Vacated: true} } }

func TestARestoreInThePlaceOfEveryOldMachineNeedsNoWord(t *testing.T) {
	t.Parallel()
	boxes := restoreInTheirPlace(t, vacated)
	boxes[6].stop() // it may know of others
	boxes[1].doesNotFound("a machine at " + boxes[6].address)
	boxes[6].start(boxes)
	boxes[1].founds(Order{})
}

func TestARestoreAsksTheMachinesThatALandmarkNames(t *testing.T) {
	t.Parallel()
	later := newBoxes(t)[0]
	boxes := restoreInTheirPlace(t, func(b *box) {
		b.trace = func(string) Trace { return Trace{Vacated: true, Machines: []string{later.address}} }
	})
	boxes[1].doesNotFound("a machine at " + later.address)
}

// Bugs CF1 and K201. Another network may have the same names, and the old cluster of a backup of 0.3.0 may run at another port.
func TestEachOldMachineMustShowThatItHasLeftTheOrigin(t *testing.T) {
	t.Parallel()
	for _, unplaced := range []bool{false, true} {
		var everywhere atomic.Bool
		boxes := restoreInTheirPlace(t, func(b *box) {
			b.unplaced, b.trace = unplaced, func(string) Trace { return Trace{Stopped: true, Vacated: b.host != "m3" || everywhere.Load()} }
		})
		boxes[1].doesNotFound("has not shown by its landmark")
		everywhere.Store(true)
		boxes[1].founds(Order{})
	}
}

// K106. The machines were cloned with their landmarks, so nothing tells them from the old ones.
func TestARestoreOnClonesOfTheOldMachinesIsNotFoundedBesideThem(t *testing.T) {
	t.Parallel()
	origin := foundAll(t, newBoxes(t)).Cluster
	clones := restoreInTheirPlace(t, vacated)
	restoreAll(clones, clones, stamp.Origin{Cluster: origin, Backup: "monday"})
	var err error
	eventually(t, func() error {
		_, refusal := clones[0].member.Load().Found(t.Context(), Order{})
		if _, ok := errors.AsType[OriginError](refusal); ok {
			return nil
		} else if refusal == nil {
			err = errors.New("it is founded, and the old cluster sells on")
		}
		return refusal
	})
	knownissue.Expect(t, "K106", "sells on", err)
}

func TestASingleOldMachineMustBeSeenToHaveStopped(t *testing.T) {
	t.Parallel()
	var seen atomic.Bool
	boxes := newBoxes(t)
	boxes[0].unplaced, boxes[2].trace = true, func(string) Trace { return Trace{Stopped: seen.Load()} }
	restoreAll(boxes, boxes, stamp.Origin{Cluster: "single", Backup: "monday"})
	boxes[1].doesNotFound("--replace single")
	seen.Store(true)
	boxes[1].founds(Order{})
}

// The command of a `restore --all` has been killed, and the machines' logs ask for `init`.
func TestNoClusterIsFoundedWhileAMachineIsBeingRestored(t *testing.T) {
	t.Parallel()
	boxes, from := newBoxes(t), stamp.Origin{Cluster: "original", Backup: "monday"}
	slow := boxes[6]
	slow.restoring.Store(true)
	startAll(boxes, boxes)
	boxes[1].doesNotFound("m6 is still being restored")

	t.Log("its restore has failed, and it would join with an empty shard")
	restoreAll(boxes[:6], boxes, from)
	slow.restoring.Store(false)
	boxes[1].doesNotFound("restored alike")

	t.Log("one that the founding has not heard goes on with its restore")
	slow.stop()
	boxes[1].founds(Order{})
	slow.restoring.Store(true)
	slow.start(boxes)
	slow.staysOut(ErrRestoring.Error())
}

// K106.
func TestARestoreIsNotFoundedBesideAnOriginOnItsOwnHost(t *testing.T) {
	t.Parallel()
	boxes := newBoxes(t)
	for _, beside := range []*box{boxes[0], boxes[6]} { // the founder, and another
		boxes[0].stop()
		boxes[6].stop()
		boxes[0].trace = nil
		beside.trace = func(origin string) Trace { return Trace{Running: origin, Dir: "/data"} }
		restoreAll(boxes, boxes, stamp.Origin{Cluster: "single", Backup: "monday"})
		boxes[1].doesNotFound("cluster single still runs in /data")
	}
	boxes[1].founds(Order{Trial: true})
	agreed(t, boxes)
}

func TestATrialIsFoundedBesideTheOldCluster(t *testing.T) {
	t.Parallel()
	old, boxes, origin := restoreElsewhere(t)
	boxes[1].founds(Order{Trial: true})
	if trial, original := agreed(t, boxes), agreed(t, old); trial.Cluster == origin || original.Cluster != origin {
		t.Errorf("the trial is %+v, and the original %+v", trial, original)
	}
}

// To the old machines, this is a restart after a power cut.
func TestAnOldClusterThatIsStartedAgainSellsNothingBesideItsRestore(t *testing.T) {
	t.Parallel()
	old, boxes, origin := restoreElsewhere(t)
	for _, b := range old {
		b.stop()
	}
	boxes[0].founds(Order{Replaces: []string{origin}})
	agreed(t, boxes)
	startAll(old, old)
	agreed(t, old)
	m := old[0].member.Load()
	_, v := m.snapshot()
	var err error
	if _, stops := m.poll(t.Context(), v.Seeds()).instance(State{}); stops == nil {
		err = errors.New("the old cluster sells on")
	}
	knownissue.Expect(t, "K106", "sells on", err)
}
