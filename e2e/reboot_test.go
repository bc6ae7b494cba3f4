package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// Bug N5. The cluster runs where the kernel's boot ID is a file of the test's.
func TestOnlyALoneMachinesRebootPutsOffAHoldsEnd(t *testing.T) {
	t.Parallel()
	const ttl = 20 * time.Second
	for name, reboots := range map[string]bool{"a reboot": true, "a restart of up": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bootID, wrapper := filepath.Join(t.TempDir(), "boot_id"), filepath.Join(t.TempDir(), "mayfly")
			script := fmt.Sprintf(`exec unshare -Urm sh -c 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"' %q %q "$@"`, bootID, program("mayfly"))
			check(t, os.WriteFile(bootID, []byte("first"), 0o600))
			check(t, os.WriteFile(wrapper, []byte("#!/bin/sh\n"+script), 0o700))
			if out, err := exec.Command("sh", wrapper, "help").CombinedOutput(); err != nil {
				t.Skipf("this needs user namespaces: %v: %s", err, out)
			}
			c := startWith(t, spawn.Options{Program: wrapper, Flags: []string{"--routes", "1"}})
			sailing := c.client().Route("route-1").Sailing("morning")
			must(sailing.Open(deadline(t), 1))
			b := must(sailing.Hold(deadline(t), client.Hold{Count: 1, Customer: "ada", TTL: ttl}))
			held := time.Now()
			c.Kill()
			left := time.Until(time.UnixMilli(int64(b.ExpiresAt)))
			time.Sleep(time.Until(held.Add(ttl + 2*time.Second)))
			if reboots {
				check(t, os.WriteFile(bootID, []byte("second"), 0o600))
			}
			restarted := time.Now()
			check(t, c.Restart(deadline(t)))

			seats := must(sailing.Seats(deadline(t)))
			if !reboots && seats.Map != "." {
				t.Fatalf("the seat is %q after its hold's time", seats.Map)
			}
			eventually(t, "the hold ends", func() bool {
				seats = must(sailing.Seats(deadline(t)))
				return seats.Map == "."
			})
			if lasted := time.UnixMilli(int64(seats.At)).Sub(restarted); reboots && lasted < left {
				t.Errorf("the hold had %v left, and ends %v after the reboot", left, lasted)
			}
		})
	}
}
