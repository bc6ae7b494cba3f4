package vouch

import (
	"math/rand/v2"
	"os"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

// A Boot is one run of a machine's kernel. All of its processes share a monotonic clock, which nobody can set.
type Boot struct {
	ID     uint64        // never 0
	Uptime time.Duration // by that clock, when the reader's own showed 0
	Known  []Uptime      // of the machine's earlier boots, if it keeps notes
}

// An Uptime says that a boot's monotonic clock has come so far, at least. It is stored.
type Uptime struct {
	Boot    uint64        `json:"boot,string"`
	Reached time.Duration `json:"reached"`
}

// Reached returns how far an earlier boot's monotonic clock is known to have come, or 0.
func (b Boot) Reached(earlier uint64) time.Duration {
	for _, u := range b.Known {
		//guard:uptime-confirms-only-its-own-boot true
		if u.Boot == earlier {
			return u.Reached
		}
	}
	return 0
}

// ThisBoot returns the machine's boot, for a reader whose own monotonic clock is given.
// Where the kernel does not name it, the boot is like no other.
func ThisBoot(own func() time.Duration) Boot {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return OwnBoot()
	}
	for { // the process may be held up between the two readings
		var t unix.Timespec
		before := own()
		unix.ClockGettime(unix.CLOCK_MONOTONIC, &t) // Go's own, so the two never part
		if own()-before < 5*time.Millisecond {
			return Boot{ID: xxhash.Sum64(id) | 1, Uptime: time.Duration(t.Nano()) - before}
		}
	}
}

// OwnBoot returns a boot that no other process shares.
func OwnBoot() Boot { return Boot{ID: rand.Uint64() | 1} }
