package keeper

import (
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

// A prober is the keeper's own view of a shard. It asks only while something is in doubt, so
// a healthy cluster has no traffic from every keeper to every shard.
type prober struct {
	health.Gauge
	timer     *loop.Timer
	until     time.Duration // when to stop
	wellSince time.Duration // when the first of an unbroken run of answers was asked for, or never
}

// probeShard has a shard probed until the next complaint about it would be overdue.
func (k *Keeper) probeShard(shard int) {
	p := k.shards[shard]
	if p == nil {
		p = new(prober)
		p.timer = k.loop.NewTimer(func() { k.probe(shard, p) })
		k.shards[shard] = p
	}
	p.until = k.loop.Now() + health.Absence
	if !p.timer.Active() {
		p.wellSince = never // nothing is known of the time since the last probe
		k.probe(shard, p)
	}
}

// probeShards has every shard probed.
func (k *Keeper) probeShards() {
	for shard := range k.isolation.shards {
		k.probeShard(shard)
	}
}

func (k *Keeper) probe(shard int, p *prober) {
	began := k.loop.Now()
	if began >= p.until {
		return
	}
	p.timer.Reset(health.Doubt)
	p.Ask(began)
	k.opt.Shards.Read(shard, store.Counter(group.Catalog.Partition(1)), func(_ store.Page, err error) {
		if err != nil {
			return
		}
		now := k.loop.Now()
		if !p.well(now) {
			p.wellSince = began
		}
		p.Answered(now - began)
		k.kick() // the keeper may have thought itself isolated
	})
}

// well reports whether the shard answers. One probe may be lost, but not two in a row.
func (p *prober) well(now time.Duration) bool {
	return p != nil && p.timer.Active() && p.wellSince != never && p.Owed(now) < 2*health.Doubt
}

// dead reports whether the shard has let several probes in a row go unanswered.
func (p *prober) dead(now time.Duration) bool {
	return p != nil && p.timer.Active() && p.Owed(now) >= health.Stall
}

// wellFor returns for how long the shard has been known to be well.
func (p *prober) wellFor(now time.Duration) time.Duration {
	if !p.well(now) {
		return 0
	}
	return now - p.wellSince
}
