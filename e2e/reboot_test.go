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

// Bug N5. The cluster runs where the kernel's boot ID is a file of the test's, and so is the offset of its monotonic clock.
func TestOnlyAnOutageThatNothingConfirmsPutsOffAHoldsEnd(t *testing.T) {
	t.Parallel()
	const ttl, outage = 20 * time.Second, 22 * time.Second
	for name, tc := range map[string]struct {
		bootID, offset string // afterwards
		putOff         bool
	}{
		"a restart of up":        {"first", "100", false},
		"a reboot":               {"second", "100", true},
		"a leap within one boot": {"first", "78", true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			bootID, offset, wrapper := filepath.Join(dir, "boot_id"), filepath.Join(dir, "offset"), filepath.Join(dir, "mayfly")
			script := fmt.Sprintf(`exec unshare -UrmT --monotonic "$(cat %q)" sh -c 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"' %q %q "$@"`, offset, bootID, program("mayfly"))
			check(t, os.WriteFile(bootID, []byte("first"), 0o600))
			check(t, os.WriteFile(offset, []byte("100"), 0o600))
			check(t, os.WriteFile(wrapper, []byte("#!/bin/sh\n"+script), 0o700))
			if out, err := exec.Command("sh", wrapper, "help").CombinedOutput(); err != nil {
				t.Skipf("this needs user and time namespaces: %v: %s", err, out)
			}
			c := startWith(t, spawn.Options{Program: wrapper, Flags: []string{"--routes", "1"}})
			sailing := c.client().Route("route-1").Sailing("morning")
			must(sailing.Open(deadline(t), 1))
			b := must(sailing.Hold(deadline(t), client.Hold{Count: 1, Customer: "ada", TTL: ttl}))
			c.Kill()
			time.Sleep(outage)
			check(t, os.WriteFile(bootID, []byte(tc.bootID), 0o600))
			check(t, os.WriteFile(offset, []byte(tc.offset), 0o600))
			check(t, c.Restart(deadline(t)))

			seats := must(sailing.Seats(deadline(t)))
			if !tc.putOff && seats.Map != "." {
				t.Fatalf("the seat is %q after its hold's time", seats.Map)
			}
			eventually(t, "the hold ends", func() bool {
				seats = must(sailing.Seats(deadline(t)))
				return seats.Map == "."
			})
			if late := time.Duration(seats.At-b.ExpiresAt) * time.Millisecond; tc.putOff && late < outage-time.Second {
				t.Errorf("an outage of %v puts the hold's end off by only %v", outage, late)
			}
		})
	}
}
