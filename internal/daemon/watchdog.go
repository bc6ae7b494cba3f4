package daemon

import (
	"context"
	"errors"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/witness"
)

// pulse returns the check by which a service manager, or a probe of liveness, restarts this `up` if it stops
// answering on its control port. Shards serve only while some witness does. See journal/decisions/watchdog.md.
func (m *machine) pulse(control *httpjson.Client) func(context.Context) error {
	caller, own := control.Once(), m.control()
	return func(ctx context.Context) error {
		if witness.Probe(ctx, caller, own) != nil {
			return errors.New("this machine does not answer on its base port")
		}
		return nil
	}
}
