package e2e

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/membership"
	"github.com/ferrybook/mayfly/internal/proto/members"
)

// trustSetting returns --trust-disks-after as the machine's copy of the list has it.
func (c cluster) trustSetting() members.Setting {
	return must(membership.Read(c.Dir)).List.Settings[members.TrustDisksAfter]
}

// awaitTrustWord waits until all of some machines have a host's word.
func awaitTrustWord(machines []cluster, host string, source members.Source) {
	for _, m := range machines {
		eventually(m.t, "the word of "+host+" is listed", func() bool { return m.trustSetting().Words[host].Source == source })
	}
}

func (c cluster) restartWith(flags ...string) {
	c.Kill()
	c.Flags = append(c.Flags, flags...)
	check(c.t, c.BeginAgain())
}

func (c cluster) awaitCaughtUp() {
	succeeds(c.t, "", "safe-to", "stop", "--wait", patience.String(), "store-3", "store-4", "--admin", c.Admin)
}

// Bug YA1. The cluster would go by the copy once the machines with files had been replaced.
func TestAMachineThatJoinsCopiesNoFlagThatTrustsDisks(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, "routes = 1", "mailboxes = 1"))
	machines := s.foundAll()
	c := machines[0]
	check(t, c.WaitReady(deadline(t)))
	c.restartWith("--trust-disks-after", "1s")
	awaitTrustWord(machines, s.host(0), members.FromFlag)
	check(t, c.WaitReady(deadline(t)))
	s.join(5, c, "--keepers", "1", "--shards", "0", "--launchers", "0")
	awaitTrustWord(machines, s.host(5), members.FromContact)
	if got := c.trustSetting(); got.Value == 0 || got.Words[s.host(5)].Value != 0 {
		t.Errorf("the cluster trusts disks after %v, and the new machine asks for %v", got.Value, got.Words[s.host(5)].Value)
	}
}

// Bug YA2. Until that machine answers, the files' hour counts. It has no keeper, so it trusts no disk itself.
func TestAFlagThatTrustsDisksCountsOnceItsMachineIsBack(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, "routes = 1\ntrust-disks-after = '1h'\nstand-in = false", "mailboxes = 1"))
	machines := s.foundAll()
	c := machines[0]
	check(t, c.WaitReady(deadline(t)))
	machines[3].restartWith("--trust-disks-after", "1s")
	awaitTrustWord(machines, s.host(3), members.FromFlag)
	c.awaitCaughtUp()

	cutPower(t, machines, 3)
	c.awaitsDisks("store-3, store-4")
	succeeds(t, "would be trusted", "trust-disks", "--dry-run", "--admin", c.Admin) // which takes longer than the wait
	check(t, machines[3].BeginAgain())
	check(t, c.WaitReady(deadline(t)))
}
