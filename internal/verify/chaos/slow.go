package chaos

import (
	"context"
	"errors"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/verify/bench"
	"github.com/ferrybook/mayfly/internal/verify/bench/series"
)

// slowFaults returns a fault for each of the benchmark's slow parts.
func slowFaults() (faults []fault) {
	for _, part := range bench.SlowParts {
		faults = append(faults, fault{part.Name, "safety slow", part.About, func(t *trial) { slowDown(t, part) }})
	}
	return faults
}

// slowDown kills leaders while the part is slow, so that elections and claims meet it too.
func slowDown(t *trial, part bench.SlowPart) {
	t.do(func() error {
		heal, err := part.Start(t.ctx, t.target, t.rng)
		t.later(func(context.Context) error { return heal() })
		if errors.Is(err, bench.ErrNoVictim) {
			return skip(err.Error())
		}
		return err
	})
	from := t.began.Truncate(time.Second) + time.Second + bench.Onset
	t.sleep(from + t.Outage + time.Second - t.load.Elapsed())
	if t.err == nil {
		settled := t.load.Between(from, from+t.Outage)
		t.wait("write p99 from "+bench.Onset.String()+" after its start", settled.Streams[series.Writes].Quantile(0.99), 0)
	}
	t.count("workers started", int(t.counted(admin.WorkersStarted)))
	t.kill(t.leaders())
	t.lasting(t.Outage / 4)
	t.recovers(0)
}
