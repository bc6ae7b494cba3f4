package keeper

import (
	"math"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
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

	lost deadLink // the last

	lostWithZone time.Duration // when it last was, or 0 if it has been forgiven since
	back         time.Duration // when that was
}

// rememberLinkFor is about how long linkDead takes to fade.
const rememberLinkFor = 4 * troubleHalfLife

// A deadLink is a shard that a slot's worker could not reach, though the keeper could.
type deadLink struct {
	slot  group.Slot
	shard int
	until time.Duration // when it is forgotten
}

// These are the weights of the signs of trouble: the surer, the more.
const (
	linkInDoubt   = 0.25 // the shard may be at fault
	launchUnheard = 1    // so may the platform, or the worker's program
	linkShared    = 1    // so may a shard that other hosts have lost too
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

// blameLinks holds a worker's dead links against its host, unless the shard is the likelier cause: other hosts have lost
// that too, and this one has lost no other. The keeper's probe is short, and may pass where longer calls do not. If every
// host that tried such a shard were blamed, the shard's own would soon seem the best for all workers.
func (k *Keeper) blameLinks(w *worker) {
	h, now := k.hostOf(w), k.loop.Now()
	if h == nil {
		return
	}
	for _, shard := range w.cutOff {
		if k.hostsThatLost(shard, h) == 0 || h.lost.shard != shard && now < h.lost.until {
			h.blame(linkDead, now)
		}
		h.lost = deadLink{w.slot.Slot, shard, now + rememberLinkFor}
	}
}

// hostsThatLost returns how many hosts other than h have lately lost a shard.
func (k *Keeper) hostsThatLost(shard int, h *hostState) (count int) {
	for _, other := range k.fleet.hosts {
		//guard:shard-that-several-hosts-lose-is-not-their-fault other != h => false
		if other != h && other.lost.shard == shard && k.loop.Now() < other.lost.until {
			count++
		}
	}
	return count
}

// troubleFor is trouble, with a peer there whose report is overdue, and a dead link that the slot's next worker
// would meet again. While the slot's groups serve, that costs only one node, so any real trouble is worse.
func (h *hostState) troubleFor(s *slot, now time.Duration) float64 {
	trouble := h.trouble(now)
	switch l := h.lost; {
	case now >= l.until || l.slot != s.Slot && !s.storesOn(l.shard):
	case s.crew.down():
		trouble = max(trouble, linkDead*math.Exp2(float64(l.until-rememberLinkFor-now)/float64(troubleHalfLife)))
	default:
		trouble = max(trouble, linkShared)
	}
	for i := range s.crew.slots {
		if w := s.crew.slots[i].holder; w != nil && w.launcher != nil && w.launcher.host == h && now-w.heard > health.Silence {
			return trouble + workerSlow
		}
	}
	return trouble
}

// hostOf returns where a worker runs. One that no known launcher started still names its host.
func (k *Keeper) hostOf(w *worker) *hostState {
	if w.launcher != nil {
		return w.launcher.host
	}
	return k.fleet.hosts[w.Host]
}
