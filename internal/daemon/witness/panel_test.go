package witness

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/circle"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/proto/members"
	"github.com/ferrybook/mayfly/internal/quorum"
	"github.com/ferrybook/mayfly/internal/rollback"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
	"github.com/ferrybook/mayfly/store"
)

func siteOf(t *testing.T, machines int) []*machine {
	return newSite(t, fiveAnd(slices.Repeat([]topology.Roles{withLauncher}, machines-5)...)...)
}

// serves starts the machine's shard, which confirms a write and has its disk name its panel.
func (m *machine) serves(st store.Store) stepping {
	m.t.Helper()
	s := m.run(st).stepping()
	s.whole.Store(true)
	s.counts(1)
	for _, other := range *m.cfg.wire().(*promptWire).site { // above twelve machines, most fetch the counts
		if mirror := other.mirror.Load(); mirror != nil && !circle.IsSmall(m.cfg.Topology()) {
			mirror.listen(m.t.Context(), 0)
		}
	}
	if s.steps.commits == nil {
		s.confirms()
	} else if !s.bids(store.Incarnation(s.history.Count())) {
		m.t.Fatal("the write is not confirmed:", s.trouble())
	}
	return s
}

// isWhole reports whether a disk is let in with a streak that goes back to a boot, and whether its sure one does.
func (m *machine) isWhole(st store.Store, since store.Boot) (whole, sure bool) {
	r, err := m.judge(st)
	if err != nil {
		return false, false
	}
	s := quorum.StreaksIn(golden.Must(st.Read(m.t.Context(), quorum.StreakQuery(m.shard.Number))))
	return s.Whole.EndsWith(r.boot) && slices.Contains(s.Whole, since), s.Sure.EndsWith(r.boot) && slices.Contains(s.Sure, since)
}

// Bug L3. The dead are seeds.
func TestHowManyDeadMachinesADiskIsProvedWholeBeside(t *testing.T) {
	t.Parallel()
	for machines, spare := range map[int]int{5: -1, 6: 1, 7: 1, 8: 2, 20: 2, rollback.MostMachines + 1: -1} {
		for dead := range 4 {
			t.Run(fmt.Sprint(dead, " of ", machines), func(t *testing.T) {
				site, dir := siteOf(t, machines), t.TempDir()
				disk := openDisk(t, dir)
				first := site[0].serves(disk).boot
				for cut := range 2 {
					disk.Close()
					powerOff(site...)
					powerOn(slices.Concat(site[:1], site[1+dead:])...)
					disk = openDisk(t, dir)
					whole, sure := site[0].isWhole(disk, first)
					if want := dead <= spare; whole != want || sure != (want && spare == 2) {
						t.Fatalf("after power cut %d, that it is whole is %v, and sure %v", cut, whole, sure)
					}
					if whole {
						site[0].serves(disk)
					}
				}
			})
		}
	}
}

// Only the fewest machines that must have saved a write have. Two of them go back whole, and as many as can be are dead.
func TestADiskThatLacksAWriteIsFoundOutThoughTwoMachinesGoBack(t *testing.T) {
	t.Parallel()
	for machines, saves := range map[int]int{6: 4, 7: 4, 8: 5} {
		site, disk := siteOf(t, machines), newVolume(t)
		s := site[0].serves(disk)
		old, revert := disk.copy(), snapshot(site[:2]...)
		powerOff(site[saves:]...)
		s.confirms()
		s.steps.close()
		revert()
		for _, m := range site[:2] {
			golden.Must(0, os.Remove(m.stepsFile()))
		}
		powerOff(site[3:]...)
		powerOn(slices.Concat(site[:3], site[saves:])...)
		if whole, _ := site[0].isWhole(old, disk.boot); whole {
			t.Errorf("an old disk is proved whole, on %d machines", machines)
		}
		powerOn(site...)
		site[0].run(old.copy()).mustBeLost()
	}
}

func TestWhatProvesNoDiskWhole(t *testing.T) {
	t.Parallel()
	for name, befall := range map[string]func([]*machine, stepping){
		"a machine with an empty folder, beside a dead one": func(site []*machine, _ stepping) {
			emptyFolders(site[5])
			powerOn(site[5])
			powerOff(site[4])
		},
		"a machine that has no vote, and knows of another run": func(site []*machine, s stepping) {
			site[5].mirror.Store(NewMirror(site[5].cfg, report{0: {{Boot: 9, Count: s.history.Count() + 1}}}))
		},
	} {
		site, disk := siteOf(t, 6), newVolume(t)
		befall(site, site[0].serves(disk))
		if whole, _ := site[0].isWhole(disk.copy(), disk.boot); whole {
			t.Error("an old disk is proved whole:", name)
		}
	}
}

// Five machines go back, and the one that knows better is on its way into their instance.
func TestAProofDoesNotEndTheWaitForAMachineThatIsJoining(t *testing.T) {
	t.Parallel()
	site, disk := siteOf(t, 6), newVolume(t)
	site[0].serves(disk)
	powerOn(site...)
	site[5].joining.Store(true)
	site[0].mirror.Load().started = time.Now().Add(time.Hour)
	site[0].staysDown(disk.copy(), "it waits to hear from [m5]")
}

func TestAMinorityOfTheMachinesOrOneZoneOfThreeStopsNoWrite(t *testing.T) {
	t.Parallel()
	for _, zones := range []string{"aaaaaa", "aaaaaaa", "aaaaaaaa", "abcabc", "abcbbca", "abbcbbca", "abbcbbb"} {
		site := siteOf(t, len(zones))
		listed := slices.Clone(site[0].cfg.Topology().Machines)
		var down []*machine
		for i := range listed {
			if listed[i].Zone = zones[i : i+1]; zones[i] == 'b' || zones[1] == 'a' && 0 < i && 2*i < len(zones) {
				down = append(down, site[i])
			}
		}
		site[0].list.Store(new(topology.New(listed)))
		s := site[0].serves(newVolume(t))
		powerOff(down...)
		s.confirms()
	}
}

func TestWritesWaitWhileHalfOfSixMachinesAreDown(t *testing.T) {
	t.Parallel()
	site := siteOf(t, 6)
	s := site[0].serves(newVolume(t))
	powerOff(site[3:]...)
	s.confirmsNothing()
	s.turns(20*time.Second, func() bool { return s.lease.Trouble() != nil })
	says(t, s.lease.Trouble(), "Start one of [m3 m4 m5]")
	powerOn(site[5])
	s.confirms()
}

// Three of six machines are out of reach while the list comes to have three others in their place.
func TestAnOldPanelIsOwedAMarkThatFollowsTheChange(t *testing.T) {
	t.Parallel()
	for _, then := range []string{"one returns", "one leaves for good"} {
		site, disk := siteOf(t, 9), newVolume(t)
		all := site[0].cfg.Topology().Machines
		list := func(machines []topology.Machine, dead ...string) {
			next := topology.New(machines)
			for _, host := range dead {
				next.List.Machines = append(next.List.Machines, members.Machine{Spec: members.Spec{Host: host}, Dead: true})
			}
			site[0].list.Store(&next)
		}
		list(all[:6])
		s := site[0].serves(disk)
		powerOff(site[3:6]...)
		list(slices.Concat(all[:5], all[6:]), "m5")
		for range 2 {
			s.counts(2)
			s.confirmsNothing()
			s.counts(1)
			s.steps.close()
			disk = disk.copy()
			s = site[0].run(disk).stepping()
		}
		if then == "one returns" {
			powerOn(site[3])
		} else {
			list(slices.Concat(all[:5], all[6:]))
		}
		s.counts(2)
		s.confirms()
		s.turns(20*time.Second, func() bool { return len(s.steps.panels()) == 1 })
		s.counts(1)
		if found, _, _ := readEntry(t.Context(), disk, 0); len(found.Panels) != 1 || len(found.Panels[0].Witnesses) != 7 {
			t.Errorf("%s: the disk names %v", then, found.Panels)
		}
		powerOff(site[3])
		s.confirms()
	}
}

// Bug L3. One machine of seven has died, and another is slow to boot. Neither is a seed, so no shard waits for them.
func TestADiskIsProvedWholeOnceASlowMachineHasBooted(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		whole bool
		boot  func(slow *machine)
	}{
		"it has its folder": {true, func(slow *machine) { powerOn(slow) }},
		"it has restarted again, once it has heard of the new run": {true, func(slow *machine) { powerOn(slow) }},
		"its folder is empty": {false, func(slow *machine) { emptyFolders(slow); powerOn(slow) }},
		"it knew of another run, and takes the shard's word": {false, func(slow *machine) {
			slow.mirror.Store(NewMirror(slow.cfg, report{0: {{Boot: 9, Count: 100}}}))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			site, disk := siteOf(t, 7), newVolume(t)
			site[0].serves(disk).steps.close()
			powerOff(site...)
			powerOn(site[:5]...)
			next := disk.copy()
			r := site[0].run(next)
			isWhole := func() bool {
				r.tryToProve(t.Context(), r.unproved, r.history)
				r.counts(1)
				s := quorum.StreaksIn(golden.Must(next.Read(t.Context(), quorum.StreakQuery(0)))).Whole
				return s.EndsWith(next.boot) && slices.Contains(s, disk.boot)
			}
			if isWhole() {
				t.Fatal("an old disk is proved whole beside two silent machines")
			}
			if !quorum.StreaksIn(golden.Must(next.Read(t.Context(), quorum.StreakQuery(0)))).Whole.EndsWith(next.boot) {
				t.Error("no rejoin would read its streak again")
			}
			c.boot(site[5])
			if r.counts(2); strings.Contains(name, "again") {
				cutPower(site[5])
			}
			if whole := isWhole(); whole != c.whole {
				t.Errorf("that it is whole is %v", whole)
			}
		})
	}
}

func TestANewSeedInheritsNoAgreement(t *testing.T) {
	t.Parallel()
	site, disk := siteOf(t, 6), newVolume(t)
	site[4].run(disk)
	site[4].run(disk.copy())
	emptyFolders(site[0])
	powerOn(site[0])
	site[0].mirror.Load().inherit(t.Context())
	if had, got := site[1].mirror.Load().recall(4).History.last(), site[0].mirror.Load().recall(4).History.last(); had.Agreed == nil || got.Boot != had.Boot || got.Agreed != nil {
		t.Errorf("from %+v it inherits %+v", had, got)
	}
}

// The sixth machine is listed as dead. Healing has yet to move its records, which the list does not show.
func TestADiskIsProvedWholeWhileADeadMachinesRecordsAreRebuilt(t *testing.T) {
	t.Parallel()
	site, disk := newSite(t, fiveAnd(withShard)...), newVolume(t)
	s := site[0].serves(disk)
	powerOff(site[5])
	next := topology.New(site[0].cfg.Topology().Machines[:5])
	next.List.Machines = append(next.List.Machines, members.Machine{Spec: members.Spec{Host: "m5", Roles: withShard}, Dead: true})
	site[0].list.Store(&next)
	s.counts(2)
	s.steps.close()

	powerOff(site...)
	powerOn(site[:5]...)
	var err error
	if whole, _ := site[0].isWhole(disk.copy(), disk.boot); !whole {
		err = errors.New("the routes with a record on the dead machine wait for an operator")
	}
	knownissue.Expect(t, "ZI4", "wait for an operator", err)
}

// Bug CA1. While one of six machines is off, three others die and are replaced.
func TestAMachineThatReturnsAfterItsPanelWasReplacedConfirmsWrites(t *testing.T) {
	t.Parallel()
	site, disk := siteOf(t, 9), newVolume(t)
	all := site[0].cfg.Topology().Machines
	site[0].list.Store(new(topology.New(all[:6])))
	s := site[0].serves(disk)
	s.counts(2)
	s.confirms()
	s.steps.close()

	powerOff(site[3:6]...)
	next := topology.New(slices.Concat(all[:3], all[6:]))
	for _, m := range all[3:6] {
		next.List.Machines = append(next.List.Machines, members.Machine{Spec: members.Spec{Host: m.Host}, Dead: true})
	}
	site[0].list.Store(&next)
	s = site[0].run(disk.copy()).stepping()
	s.counts(2)
	var stuck error
	if !s.confirmsIn(2 * time.Second) {
		stuck = fmt.Errorf("it confirms no write: %v", s.trouble())
	}
	knownissue.Expect(t, "CA1", "confirms no write", stuck)
}
