package e2e

import (
	"errors"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/daemon/admin/live"
)

// Bug CL8.
func TestNoCheckPassesWithoutAGateway(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1", "--gateways", "1")
	gateway := c.process("gateway-0")
	c.keepDead(gateway.ID)
	eventually(t, "the gateway has ended, and the views have seen that", func() bool { return get[live.Pulse](c, "/v1/live/pulse").Unready == "no gateway works" })
	for _, path := range []string{"/readyz", "/healthz"} {
		if code, body := c.request("GET", c.AdminURL()+path, ""); code != http.StatusServiceUnavailable {
			t.Errorf("%s: %d %s", path, code, body)
		}
	}
	if out, err := c.mayfly("status"); err == nil {
		t.Errorf("status:\n%s", out)
	}
}

// Bugs MV12 and OP13. No worker is there to report the empty records: the routes sleep, and none can be launched.
func TestTheManualWaitsForARefill(t *testing.T) {
	t.Parallel()
	step := regexp.MustCompile(`(?s)Wait for the refill.*?\n    mayfly ([^\n]*)`).FindSubmatch(must(os.ReadFile("../docs/operate/replace-a-disk.md")))
	args := strings.Fields(string(step[1]))
	c := start(t, "--routes", "2", "--shards", "5", "--idle-after", "1s")
	c.awaitSleep()
	launch := c.keepDead("launcher-0")
	shard := c.process("store-3")
	revive := c.keepDead(shard.ID)
	eventually(t, "the shard has ended", func() bool { return !alive(shard.PID) })
	check(t, os.RemoveAll(shard.DataDir))
	revive()
	if out, err := c.mayfly(append(args, "--wait", "2s")...); err == nil || !strings.Contains(out, "is not refilled") {
		t.Fatalf("nothing can have been refilled, and the step ends with %v:\n%s", err, out)
	}
	launch()
	if out, err := c.mayfly(args...); err != nil {
		t.Fatalf("%v:\n%s", err, out)
	}
}

// Bug OP4.
func TestSleepersAreNotUpgradedBeyondTheProgramThatWouldWakeThem(t *testing.T) {
	t.Parallel()
	d := deploy(t, "bank1", "--routes", "1", "--idle-after", "1s")
	possible := func() uint32 {
		return get[admin.StateMachines](d.cluster, "/v1/state-machines").StateMachines[0].Possible
	}
	d.roll("bank2", true)
	d.awaitSleep()
	eventually(t, "the sleeper's workers would have version 2", func() bool { return possible() == 2 })
	d.awaitSleep()
	d.install("bank1") // only the catalog's workers still have the other
	if out, err := d.mayfly("upgrade", "bank", "2"); err == nil || !strings.Contains(out, "not every worker") {
		t.Fatalf("%v:\n%s", err, out)
	}
}

func TestNoCheckPassesWhileNoProgramCanRunTheSleepers(t *testing.T) {
	t.Parallel()
	d := deploy(t, "bank1", "--routes", "1", "--idle-after", "1s")
	d.awaitSleep()
	eventually(t, "the sleeper has been checked", func() bool { return get[admin.Routes](d.cluster, "/v1/routes").Counts.Unchecked == 0 })
	d.roll("mayfly-worker", true) // which has no bank
	d.settled("$catalog")
	var err error
	for end := time.Now().Add(20 * time.Second); err == nil && time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if code, _ := d.request("GET", d.AdminURL()+"/readyz", ""); code == http.StatusOK {
			err = errors.New("/readyz passes")
		}
	}
	check(t, err)
	d.install("bank1")
	check(t, d.WaitReady(deadline(t)))
}
