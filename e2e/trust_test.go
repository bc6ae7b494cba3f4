package e2e

import (
	"net/http"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/membership"
	"github.com/ferrybook/mayfly/internal/proto/members"
)

// awaitsDisks waits until an alert would page, and `mayfly status` names the shards that are awaited, and the way out.
func (c cluster) awaitsDisks(shards string) {
	c.t.Helper()
	eventually(c.t, "the outage pages, and is explained", func() bool {
		out, err := command(c.t, nil, "status", "--admin", c.Admin)
		if err == nil || !strings.Contains(out, "old ones without "+shards+"\n") || !strings.Contains(out, "`mayfly trust-disks`") {
			return false
		}
		_, metrics := c.request(http.MethodGet, c.AdminURL()+"/metrics", "")
		return strings.Contains(metrics, "\nmayfly_catalog_serving 0\n")
	})
}

// cutPower kills all of some machines, and starts the first so many again.
func cutPower(t *testing.T, machines []cluster, survivors int) {
	t.Helper()
	for _, m := range machines {
		m.Kill()
	}
	for _, m := range machines[:survivors] {
		check(t, m.BeginAgain())
	}
}

func TestTrustDisksGoesOnWithoutMachinesThatDiedInAPowerCut(t *testing.T) {
	t.Parallel()
	machines := newSite(t, fiveMachines(t, "routes = 2", "mailboxes = 1")).foundAll()
	c := machines[0]
	check(t, c.WaitReady(deadline(t)))
	trustDisks := []string{"trust-disks", "--admin", c.Admin}
	crowd := gather(t, c.client(), "route-1")
	crowd.progress()
	fails(t, "no route waits", trustDisks...)

	cutPower(t, machines, 3)
	c.awaitsDisks("store-3, store-4")
	succeeds(t, "without store-3, store-4: $catalog, route-1, route-2.\nIf even one of these disks", trustDisks...)
	for _, use := range []string{"disks are trusted", "starts on a trusted disk"} {
		eventually(t, "the log says: "+use, func() bool { return strings.Contains(c.Output(), use) })
	}
	crowd.progress()
	fails(t, "no route waits", trustDisks...)

	t.Log("the others return")
	for _, m := range machines[3:] {
		check(t, m.BeginAgain())
	}
	c.settled("route-1")
	crowd.audit()
}

// The wait ends an outage beside one dead machine. Beside two it takes an operator, since the shard has a new boot.
func TestTrustDisksAfterCoversOneDeadMachine(t *testing.T) {
	t.Parallel()
	machines := newSite(t, fiveMachines(t, "routes = 1\ntrust-disks-after = \"2s\"", "mailboxes = 1")).foundAll()
	c := machines[0]
	check(t, c.WaitReady(deadline(t)))
	crowd := gather(t, c.client(), "route-1")
	crowd.progress()
	cutPower(t, machines, 4)
	check(t, c.WaitReady(deadline(t)))
	crowd.progress()

	machines[3].Kill()
	c.keepDead("store-2")()
	c.awaitsDisks("store-3, store-4")
	succeeds(t, "store-2 would be trusted", "trust-disks", "--dry-run", "--admin", c.Admin) // which takes longer than the wait
	succeeds(t, "If even one of these disks", "trust-disks", "--admin", c.Admin)
	crowd.progress()
	crowd.audit()
}

// Bug VS2. The catalog is down, and every machine's copy of its list has the others' flags.
func TestNoDiskIsTrustedOnceTheFlagIsGoneFromEveryMachine(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, "routes = 1", "mailboxes = 1"))
	machines := s.foundAll()
	c, usual := machines[0], len(machines[0].Flags)
	check(t, c.WaitReady(deadline(t)))
	ask := func(m cluster) {
		m.Kill()
		m.Flags = append(m.Flags, "--trust-disks-after", "1s")
		check(t, m.BeginAgain())
	}
	for _, m := range machines[:2] {
		ask(m)
	}
	for _, m := range machines {
		eventually(t, "both flags are listed", func() bool {
			words := must(membership.Read(m.Dir)).List.Settings[members.TrustDisksAfter].Words
			return words[s.host(0)].Value > 0 && words[s.host(1)].Value > 0
		})
	}
	succeeds(t, "", "safe-to", "stop", "--wait", patience.String(), "store-3", "store-4", "--admin", c.Admin) // so every record has caught up

	for _, m := range machines {
		m.Flags = m.Flags[:usual]
	}
	cutPower(t, machines, 4)
	c.awaitsDisks("store-4")
	succeeds(t, "would be trusted", "trust-disks", "--dry-run", "--admin", c.Admin) // which takes longer than the wait
	for _, m := range machines {
		if strings.Contains(m.Output(), "disks are trusted") {
			t.Fatal("disks are trusted unasked")
		}
	}
	ask(machines[1])
	check(t, c.WaitReady(deadline(t)))
}

// Bug L3.
func TestShardsThatCrashBesideADeadMachineNeedNoOperator(t *testing.T) {
	t.Parallel()
	machines := newSite(t, fiveMachines(t, "routes = 1", "mailboxes = 1")).foundAll()
	c := machines[0]
	check(t, c.WaitReady(deadline(t)))
	crowd := gather(t, c.client(), "route-1")
	crowd.progress()
	succeeds(t, "", "safe-to", "stop", "--wait", patience.String(), "store-1", "store-2", "--admin", c.Admin) // so every record has caught up

	machines[4].Kill()
	first, second := c.keepDead("store-1"), c.keepDead("store-2")
	first()
	second()
	crowd.progress()
	crowd.audit()
}
