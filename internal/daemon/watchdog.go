package daemon

import (
	"context"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/supervisor"
	"github.com/ferrybook/mayfly/internal/daemon/witness"
)

// watchdog returns the task that has the service manager restart this `up` if it stops answering on its control
// port. Shards serve only while some witness does. See journal/decisions/watchdog.md.
func (m *machine) watchdog(ctx context.Context, control *httpjson.Client) func() error {
	caller, own := control.Once(), m.control()
	return func() error {
		return supervisor.FeedWatchdog(ctx, func(ctx context.Context) error { return witness.Probe(ctx, caller, own) })
	}
}
