package e2e

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/rollback"
)

// manyMachines returns five machines with shards, and some more with launchers.
func manyMachines(t *testing.T, n int) (site, []cluster) {
	s := newSite(t, fiveMachines(t, "routes = 2", "mailboxes = 1")+fmt.Sprintf("[[machines]]\nhosts = ['NET[6-%d]']\nlaunchers = 1\n", n))
	machines := s.foundAll()
	for i := len(machines); i < n; i++ {
		machines = append(machines, s.begin(i))
	}
	for _, m := range machines {
		check(t, m.WaitReady(deadline(t)))
	}
	machines[0].allSettled("route-1")
	machines[0].allSettled("route-2")
	machines[0].allSettled("$catalog")
	machines[0].seesRunOn(0, 1, 2, 3, 4) // so each disk names its panel
	return s, machines
}

// Bug L3. The machines that die have shards, and are seeds.
func TestManyMachinesOutliveAPowerCutWithNoOperator(t *testing.T) {
	t.Parallel()
	for n, dead := range map[int]int{6: 1, 8: 2} {
		t.Run(fmt.Sprint(dead, " of ", n), func(t *testing.T) {
			_, machines := manyMachines(t, n)
			c := machines[0]
			crowd := gather(t, c.client(), "route-1")
			crowd.progress()
			for range 2 {
				killAll(machines)
				for _, m := range append(machines[:5-dead:5-dead], machines[5:]...) {
					check(t, m.BeginAgain())
				}
				crowd.progress()
			}
			crowd.audit()
		})
	}
}

// Two machines go back whole to before a sale, and a third that knew of it is dead. Only the sixth can tell.
func TestSixMachinesSellNoSeatAgainThoughTwoGoBackAndOneDies(t *testing.T) {
	t.Parallel()
	_, machines := manyMachines(t, 6)
	c := machines[0]
	c.group("route-1")
	killAll(machines)
	for _, m := range machines[:2] {
		copyAll(t, m.Dir, m.Dir+".snapshot")
	}
	for _, m := range machines {
		check(t, m.BeginAgain())
	}
	check(t, c.WaitReady(deadline(t)))
	c.allSettled("route-1")
	c.allSettled("$catalog")
	killAll(machines[2:4])
	c.seatIsFree("route-1")

	killAll(machines)
	for _, m := range machines[:2] {
		mountOver(t, m.Dir, m.Dir+".snapshot", m.Dir+".newer")
	}
	for _, m := range append(machines[:4:4], machines[5]) {
		check(t, m.BeginAgain())
	}
	c.says("it waits to hear from")
	check(t, machines[4].BeginAgain())
	c.says("the shard's disk is behind")
	check(t, c.WaitReady(deadline(t)))
	c.seatIsTaken("route-1")
}

// The price of bug N4's fix, which six machines do not pay. Each route needs the paused machine's record.
func TestOneOfSixMachinesIsPausedBesideTwoThatAreDead(t *testing.T) {
	t.Parallel()
	_, machines := manyMachines(t, 6)
	crowd := gather(t, machines[0].client(), "route-1")
	crowd.progress()
	killAll(machines[3:5])
	for _, m := range machines[1:3] {
		crowd.progress()
		m.Signal(syscall.SIGSTOP)
		time.Sleep(3 * rollback.MaxAbsence)
		m.Signal(syscall.SIGCONT)
	}
	crowd.audit()
}
