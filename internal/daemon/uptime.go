package daemon

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/proto/vouch"
)

// After a lone machine's reboot, only what was stored before shows how long it had run. A route that is awake logs
// that itself (node/anchor.go). For those that sleep, `up` notes it once, and tells the workers of later boots.
// A note that is lost or late only makes a deadline later.

const (
	noteUptimeEvery = 5 * time.Second
	// keptBoots allows for boots that are too short for every sleeper to be woken.
	keptBoots = 16
)

// readUptimes returns how long the machine's boots are known to have lasted, oldest first.
func readUptimes(dir string) (known []vouch.Uptime) {
	if data, err := os.ReadFile(filepath.Join(dir, datadir.UptimeFile)); err != nil || json.Unmarshal(data, &known) != nil {
		return nil
	}
	return known[max(len(known)-keptBoots, 0):]
}

// noteUptime keeps the present boot's note up to date, after those that are known, until ctx is done.
func noteUptime(ctx context.Context, folder *datadir.Folder, known []vouch.Uptime) {
	began := time.Now()
	boot := vouch.ThisBoot(func() time.Duration { return time.Since(began) })
	earlier := slices.DeleteFunc(slices.Clone(known), func(u vouch.Uptime) bool { return u.Boot == boot.ID })
	for clock.Sleep(ctx, noteUptimeEvery); ctx.Err() == nil; clock.Sleep(ctx, noteUptimeEvery) {
		data, _ := json.Marshal(append(earlier, vouch.Uptime{Boot: boot.ID, Reached: boot.Uptime + time.Since(began)}))
		folder.Write(datadir.UptimeFile, data) // the shards report a disk that fails
	}
}
