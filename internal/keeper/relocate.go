package keeper

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
)

// A worker that cannot reach a shard says so. If the shard is down, no other worker
// would do better, and replacing all that use it would be a storm of our own making.
// So the keeper reads the shard too. It moves the worker to another host only if
// its own reads were answered all through the time in which the worker's were not.

const (
	// A shard is probed at this interval, for as long as complaints keep coming.
	probeEvery = 250 * time.Millisecond
	probeFor   = 2 * mail.ReportEvery
	// complaintDelay is how long after a link fell silent the keeper's first probe may
	// be answered, and still show that the shard was well from the start.
	complaintDelay = time.Second
	// reconnectTime is how long a worker may take to find that a shard is back.
	reconnectTime = 2 * store.Timeout

	// After two moves in a row that did not help, each doubles the wait for the next.
	firstMoveWait, longestMoveWait = 2 * time.Second, 2 * time.Minute
	// settlingTime without a reason to move ends such a row.
	settlingTime = 30 * time.Second

	// shunFor is how long a host is passed over after the last sign of a dead link.
	shunFor = 5 * time.Minute
)

// A shardHealth is what the keeper's own probes have shown of a shard.
type shardHealth struct {
	probeUntil time.Duration
	timer      *loop.Timer   // for the next probe
	wellSince  time.Duration // the first of an unbroken run of answers, or never
	answered   time.Duration // when the latest probe to be answered was sent
}

// A hostState is what the keeper holds against a host. Its launcher may answer well
// enough, and with its workers gone it would have the lowest load of all.
type hostState struct {
	cutOffUntil time.Duration // a worker there could not reach a healthy shard
	muteUntil   time.Duration // one fell silent or was never heard, and none has spoken since
}

// unheard notes that the slot's worker on a host has fallen silent, or never spoke.
func (s *slot) unheard(on *hostState, now time.Duration) {
	s.lose(on)
	on.muteUntil = now + shunFor
}

// lose notes that a host has failed the slot.
func (s *slot) lose(on *hostState) {
	const remembered = 16
	earlier := slices.DeleteFunc(s.lostOn, func(m *hostState) bool { return m == on })
	s.lostOn = append(earlier[max(len(earlier)+1-remembered, 0):], on)
}

// checkLinks follows each report.
func (k *Keeper) checkLinks(w *worker) {
	for _, l := range w.Links {
		k.probeShard(l.Shard)
	}
	known := len(w.cutOff) > 0
	w.cutOff = nil
	for _, l := range w.Links {
		if k.onlyLinkIsDead(l) {
			w.cutOff = append(w.cutOff, l.Shard)
		}
	}
	if len(w.cutOff) > 0 && !known {
		k.opt.Logger.Warn("a worker cannot reach a healthy shard", "slot", w.slot.Slot, "worker", w.Worker, "host", w.Host, "shards", w.cutOff)
	}
	if s := w.slot; w == s.holder && w.runs >= s.size && len(w.Links) == 0 {
		s.moves = moveBackoff{}
	}
	m := k.hostOf(w)
	if m == nil {
		return
	}
	m.muteUntil = 0
	if len(w.cutOff) > 0 {
		w.slot.lose(m)
		m.cutOffUntil = k.loop.Now() + shunFor
	}
}

// hostOf returns where a worker runs, or nil if no launcher is there. One that no
// known launcher started still names its host.
func (k *Keeper) hostOf(w *worker) *hostState {
	if w.launcher != nil {
		return w.launcher.host
	}
	return k.fleet.hosts[w.Host]
}

// onlyLinkIsDead reports whether a link that has just been reported is dead, while its
// shard is well.
func (k *Keeper) onlyLinkIsDead(l mail.Link) bool {
	h, now := k.shards[l.Shard], k.loop.Now()
	if !l.Dead || h.wellSince == never || now-h.answered > store.Timeout+probeEvery {
		return false
	}
	return now-h.wellSince >= min(l.Silent-complaintDelay, reconnectTime)
}

// probeShard has a shard probed for a while, if it is not already.
func (k *Keeper) probeShard(shard int) {
	h := k.shards[shard]
	if h == nil {
		h = &shardHealth{wellSince: never}
		h.timer = k.loop.NewTimer(func() { k.probe(shard, h) })
		k.shards[shard] = h
	}
	h.probeUntil = k.loop.Now() + probeFor
	if !h.timer.Active() {
		h.wellSince = never // nothing is known of the time since the last probe
		k.probe(shard, h)
	}
}

func (k *Keeper) probe(shard int, h *shardHealth) {
	began := k.loop.Now()
	if began >= h.probeUntil {
		return
	}
	h.timer.Reset(probeEvery)
	k.opt.Shards.Read(shard, store.Counter(group.Catalog.Partition(1)), func(_ store.Page, err error) {
		switch {
		case err == nil:
			h.wellSince, h.answered = min(h.wellSince, k.loop.Now()), max(h.answered, began)
		case began < h.answered: // a timeout is old news
			h.wellSince = max(h.wellSince, began+probeEvery)
		default:
			h.wellSince = never
		}
	})
}

// misplaced reports whether it is time to move a slot's worker.
func (k *Keeper) misplaced(s *slot, a *agenda) bool {
	b := k.reasonToMove(s)
	return b != nil && a.reached(b.until)
}

// reasonToMove returns the back-off that a move of the slot's worker falls under, or nil
// if there is no reason for one. If the youngest of several workers has every node it alone
// counts, since the others are on their way out. But if it has started beside one that is
// cut off, it need not find that out for itself. A straggler, which this keeper did not
// expect and which has claimed nothing, probably never will.
func (k *Keeper) reasonToMove(s *slot) (b *moveBackoff) {
	var youngest *worker
	for _, w := range s.workers {
		straggler := w.runs == 0 && !w.successor && !w.filledVacancy && len(w.cutOff) == 0
		if w.has > 0 && !straggler && (youngest == nil || w.deadline > youngest.deadline) {
			youngest = w
		}
	}
	for _, w := range s.workers {
		switch {
		case len(w.cutOff) == 0 || w.has == 0:
		case w != youngest && youngest.has >= s.size && (!k.fleet.spread || w.Host != youngest.Host):
		case slices.ContainsFunc(w.cutOff, s.storesOn):
			return &s.moves
		default:
			b = &s.crew.moves
		}
	}
	return b
}

// storesOn reports whether a shard holds the record of one of the slot's nodes.
func (s *slot) storesOn(shard int) bool {
	return slices.ContainsFunc(s.crew.groups, func(g *crewGroup) bool { return g.Has(s.Node) && g.Shard(s.Node) == shard })
}

// A moveBackoff spaces out moves, in case the fault lies with every host but the
// keeper's. A slot has one for its own shards, which ends when a worker has claimed its
// nodes. A crew has one for its peers' shards, since it is whoever leads that needs them.
type moveBackoff struct {
	moves int // in a row
	until time.Duration
}

func (b *moveBackoff) moved(now time.Duration) {
	if now > b.until+settlingTime {
		b.moves = 0
	}
	b.moves++
	b.until = now
	if b.moves >= 2 {
		b.until += min(firstMoveWait<<min(b.moves-2, 8), longestMoveWait)
	}
}
