package daemon

import (
	"context"
	"log/slog"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/vmclock"
)

// awaitResumption reports whether the hypervisor has said, before ctx is done, that the machine is resumed from
// a snapshot. Its servers end by themselves, but what `up` has seen at first hand is out of date too.
func awaitResumption(ctx context.Context) bool {
	page, err := vmclock.Open()
	if err != nil {
		slog.Warn("this machine could not tell that it was resumed from a snapshot of its memory: let its user read the device", "err", err)
	}
	for page != nil && clock.Sleep(ctx, 100*time.Millisecond) {
		if page.Resumed() {
			slog.Warn("this machine has been resumed from a snapshot of its memory: restarting its servers")
			return true
		}
	}
	return false
}
