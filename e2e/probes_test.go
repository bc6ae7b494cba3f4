package e2e

import (
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
)

// passes reports whether a check answers 200, with no token.
func (c cluster) passes(path string) bool {
	resp, err := c.http().Get(c.AdminURL() + path)
	if err != nil {
		return false
	}
	resp.Body.Close()
	return resp.StatusCode == http.StatusOK
}

// Bug QF3.
func TestProbesMeanThisMachine(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, "routes = 20", "mailboxes = 1"))
	var machines []cluster
	isReady := func(m cluster) {
		t.Helper()
		eventually(t, m.Admin+" is ready", func() bool { return m.passes(admin.MachineReadyPath) })
		if !m.passes(admin.LivePath) {
			t.Fatalf("%s is ready, and not alive", m.Admin)
		}
	}

	t.Log("machines start in order, before the founding and after a full stop")
	for i := range 5 {
		machines = append(machines, s.begin(i))
		isReady(machines[i])
	}
	c := machines[0]
	c.found()
	check(t, c.WaitReady(deadline(t)))
	for _, m := range machines {
		m.Kill()
	}
	for _, m := range machines {
		check(t, m.BeginAgain())
		isReady(m)
	}
	check(t, c.WaitReady(deadline(t)))
	succeeds(t, "It is safe", "safe-to", "stop", s.host(4), "--wait", patience.String(), "--admin", c.Admin)

	t.Log("one that comes back is ready only when its records have caught up")
	last := machines[4]
	last.Kill()
	check(t, os.RemoveAll(last.Dir))
	check(t, last.BeginAgain())
	isReady(last)
	if out, err := command(t, nil, "refilled", s.host(4), "--admin", c.Admin); err != nil && !strings.Contains(out, "has yet to find") {
		t.Errorf("it is ready, and %s", out)
	}

	t.Log("an outage takes no gateway away")
	isReady(c)
	for _, m := range machines[1:] {
		m.Signal(syscall.SIGSTOP)
	}
	eventually(t, "the cluster is not ready", func() bool { return !c.passes("/readyz") })
	if !c.passes(admin.MachineReadyPath) || !c.passes(admin.LivePath) {
		t.Error("a machine fails its probes for the others' sake")
	}

	t.Log("one that starts and hears nobody may be cut off, so a round of restarts must stop there")
	c.Kill()
	check(t, c.BeginAgain())
	before := strings.Count(c.Output(), "has not joined")
	eventually(t, "it has given up on the seeds", func() bool { return strings.Count(c.Output(), "has not joined") > before })
	if c.passes(admin.MachineReadyPath) || !c.passes(admin.LivePath) {
		t.Error("a machine that hears nobody must be alive, and not ready")
	}
	for _, m := range machines[1:] {
		m.Signal(syscall.SIGCONT)
	}
	isReady(c)
}
