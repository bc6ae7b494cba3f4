package chaos

import (
	"math"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
)

const every = math.MaxInt

// outage harms n servers of a kind.
func outage(kind string, n int, harm func(*trial, []string)) func(*trial) {
	return func(t *trial) {
		harm(t, some(t.rng, t.all(kind), n))
		t.lasting(t.Outage)
		t.recovers(0)
	}
}

// unstaffed harms servers that only matter when a worker has to be replaced.
func unstaffed(kind string, harm func(*trial, []string)) func(*trial) {
	return func(t *trial) {
		workers := t.share(0.2)
		harm(t, t.all(kind))
		t.kill(workers)
		t.lasting(t.Outage)
		t.recovers(0)
	}
}

func pauseShard(t *trial) {
	var shard []string
	for _, r := range some(t.rng, t.view, 1) {
		shard = append(shard, r.Nodes[max(r.Leader, 1)-1].StoreShard)
	}
	t.pause(shard)
	if len(t.view) > 0 && len(t.view[0].Nodes) > 1 {
		t.probe("a route whose leader's shard hangs writes again", time.Second, t.ledBy(shard))
	}
	t.lasting(t.Outage)
	t.recovers(0)
}

// badMail needs a restart on either side, because each process is told how bad
// the mail is when it starts.
func badMail(t *trial) {
	t.under("--mailbox-latency=5ms,20ms", "--mail-faults=loss=0.05,duplication=0.05,hold-back=0.05")
	for range 3 {
		t.kill(t.share(0.1))
		t.lasting(t.Outage / 2)
	}
	t.kill(t.leaders())
	t.probe("every route writes, during the fault", 0, nil)
}

func killEverything(t *trial) {
	_, flags := t.started()
	t.restart(*flags)
	t.recovers(0)
}

func crashDatabase(t *trial) {
	t.do(func() error {
		if t.CrashDatabase == nil {
			return skip("there is no --crash-database")
		}
		defer func() { t.struck = t.load.Elapsed() }()
		return t.CrashDatabase(t.ctx)
	})
	t.recovers(0)
}

// mayhem lets faults overlap, so that each finds the cluster in the middle of
// recovering from others. No disk loses data.
func mayhem(t *trial) {
	kinds := []string{admin.KindStore, admin.KindStore, admin.KindStore, admin.KindMailbox, admin.KindKeeper, admin.KindGateway}
	victims := []func() []string{
		t.leaders, t.leaders, t.majorities,
		func() []string { return t.share(0.1) },
		func() []string { return some(t.rng, t.all(kinds[t.rng.IntN(len(kinds))]), 1) },
		func() []string { return some(t.rng, t.all(kinds[t.rng.IntN(len(kinds))]), 1) },
	}
	harms := []func([]string){t.kill, t.pause}
	for t.err == nil && t.load.Elapsed() < t.began+4*t.Outage {
		if ids := victims[t.rng.IntN(len(victims))](); len(ids) > 0 {
			harms[t.rng.IntN(len(harms))](ids)
		}
		t.sleep(time.Duration(t.rng.ExpFloat64() * float64(300*time.Millisecond)))
		for len(t.undo) > 0 && t.rng.IntN(3) == 0 {
			t.undo[0]()
			t.undo = t.undo[1:]
		}
	}
	// The faults have ended with the last harm or the last pause. To wake what is dead or awake ends none.
	t.heal()
	t.struck = max(t.struck, t.woke)
	t.recovers(0)
}
