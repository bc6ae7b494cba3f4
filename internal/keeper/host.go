package keeper

import (
	"math"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
)

// troubleHalfLife is how fast a host's score fades.
const troubleHalfLife = time.Minute

// A hostState is what the keeper holds against a host: one score, which each failure raises
// and time wears down. The host's launcher may answer well enough, and with its workers gone
// it would have the lowest load of all. Hosts are only ever compared, so after an outage that
// has raised every score, a host that fails again still goes behind the rest.
//
// A nil hostState is a host with no launcher, which needs no score.
type hostState struct {
	score    float64 // as of scoredAt
	scoredAt time.Duration

	// Signs that come together have one cause, and only the weightiest counts.
	burst      float64
	burstUntil time.Duration
}

// These are the weights of the signs of trouble: the surer, the more.
const (
	linkInDoubt   = 0.25 // the shard may be at fault
	launchUnheard = 1    // so may the platform, or the worker's program
	workerSlow    = 2    // so may the one process
	hostSilent    = 4
	linkDead      = 8
)

func (h *hostState) trouble(now time.Duration) float64 {
	if h.score == 0 {
		return 0
	}
	return h.score * math.Exp2(-float64(now-h.scoredAt)/float64(troubleHalfLife))
}

// blame notes a sign of trouble.
func (h *hostState) blame(weight float64, now time.Duration) {
	if h == nil {
		return
	}
	if now >= h.burstUntil {
		h.burst, h.burstUntil = 0, now+health.Stall
	}
	h.score, h.scoredAt = h.trouble(now)+max(weight-h.burst, 0), now
	h.burst = max(h.burst, weight)
}

// doubt notes a sign that may last, and says no more the longer it does.
func (h *hostState) doubt(now time.Duration) {
	if h != nil {
		h.score, h.scoredAt = max(h.trouble(now), linkInDoubt), now
	}
}

// hostOf returns where a worker runs. One that no known launcher started still names its host.
func (k *Keeper) hostOf(w *worker) *hostState {
	if w.launcher != nil {
		return w.launcher.host
	}
	return k.fleet.hosts[w.Host]
}
