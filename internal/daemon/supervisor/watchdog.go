package supervisor

import (
	"context"
	"log/slog"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"

	"github.com/ferrybook/mayfly/internal/base/clock"
)

// probeEvery is the most time between two probes.
const probeEvery = time.Second

// FeedWatchdog tells the service manager that this process has started, once a probe succeeds. If that has
// a watchdog, it then feeds it after each probe that succeeds, until ctx is done. See sd_notify(3).
func FeedWatchdog(ctx context.Context, probe func(context.Context) error) error {
	limit, err := daemon.SdWatchdogEnabled(false)
	if err != nil {
		return err
	}
	feed(ctx, limit, probe, func(state string) error {
		_, err := daemon.SdNotify(false, state)
		return err
	})
	return nil
}

func feed(ctx context.Context, limit time.Duration, probe func(context.Context) error, notify func(state string) error) {
	patience := limit / 4 // so that one probe which is lost costs no restart
	if limit == 0 {
		patience = time.Minute
	}
	tell := func(state string) error {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		//guard:watchdog-is-fed-only-while-up-answers err != nil => err != nil && state == daemon.SdNotifyReady
		if err := probe(ctx); err != nil {
			return err
		}
		return notify(state)
	}
	for clock.Sleep(ctx, firstWait) && tell(daemon.SdNotifyReady) != nil {
	}
	for limit > 0 && clock.Sleep(ctx, min(patience, probeEvery)) {
		if err := tell(daemon.SdNotifyWatchdog); err != nil && ctx.Err() == nil {
			slog.Error("`up` does not answer, and its service manager will restart it if that lasts", "err", err)
		}
	}
}
