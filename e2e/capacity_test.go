package e2e

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
)

// Bug O3.
func TestAMachineRefusesRoutesWhoseWorkersItCannotRun(t *testing.T) {
	t.Parallel()
	out, err := command(t, nil, "up", "--data", t.TempDir(), "--listen", "127.0.0.1:0", "--admin", "127.0.0.1:0", "--routes", "3", "--nodes-per-worker", "1", "--max-workers", "15")
	if err == nil || !strings.Contains(out, "needs 20 workers") || !strings.Contains(out, "--nodes-per-worker") {
		t.Errorf("up says %q, and ends with %v", out, err)
	}

	// The catalog and two crews fit, and the second of those has room for a route.
	c := start(t, "--routes", "3", "--nodes-per-worker", "2", "--max-workers", "15")
	for range 2 {
		check(t, c.admin("PUT", "/v1/routes/fourth", nil, nil))
	}
	if err := c.admin("PUT", "/v1/routes/fifth", nil, nil); err == nil || !strings.Contains(err.Error(), "they would need 20") {
		t.Errorf("a route beyond the limit: %v", err)
	}
	must(c.client().Route("fourth").Sailing("noon").Open(deadline(t), 10))
}

// Their workers would fit. Their nodes take a core for every 2,000 routes.
func TestAMachineRefusesRoutesWhoseNodesItCannotRun(t *testing.T) {
	t.Parallel()
	routes := fmt.Sprint(min(2100*runtime.NumCPU(), 1_000_000))
	out, err := command(t, nil, "up", "--data", t.TempDir(), "--routes", routes, "--nodes-per-worker", "667")
	if err == nil || !strings.Contains(out, "routes going") || !strings.Contains(out, "larger machines") {
		t.Errorf("up says %q, and ends with %v", out, err)
	}
}

// Bug MV4. Each launcher has four places.
func TestSeveralMachinesRefuseARouteThatHasNoRoom(t *testing.T) {
	t.Parallel()
	c := newSite(t, fiveMachines(t, "routes = 1\nnodes-per-worker = 1\nmax-workers = 3", "mailboxes = 1")).foundAll()[0]
	check(t, c.WaitReady(deadline(t)))
	check(t, c.admin("PUT", "/v1/routes/second", nil, nil))
	if err := c.admin("PUT", "/v1/routes/third", nil, nil); err == nil || !strings.Contains(err.Error(), "they would need 20") {
		t.Errorf("a route beyond the limit: %v", err)
	}
}
