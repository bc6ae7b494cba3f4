package shard

import (
	"hash/maphash"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/cloud/delay"
)

const (
	// spell is how long a partition keeps one delay under Config.SlowSpells.
	spell = 100 * time.Millisecond
	// stride is the spacing of the moments at which calls take effect, when
	// their delays allow it. Where in its delay a call takes effect costs its
	// caller nothing, and calls that do so together share an fsync.
	stride = 4 * time.Millisecond
)

// delays draws each call's delay.
type delays struct {
	latency delay.Latency
	spells  bool
	seed    maphash.Seed

	mu       sync.Mutex
	slowdown float64
	fresh    *rand.Rand
	state    rand.PCG // of replay
	replay   *rand.Rand
}

func newDelays(latency delay.Latency, spells bool) *delays {
	d := &delays{latency: latency, spells: spells, seed: maphash.MakeSeed(), slowdown: 1}
	d.fresh, d.replay = rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), rand.New(&d.state)
	return d
}

// draw returns when a call that arrives now takes effect, and when its delay ends.
func (d *delays) draw(partition string, now time.Duration) (effect, end time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	r := d.fresh
	if d.spells {
		// The same partition and spell give the same draw. Partitions begin their
		// spells at different moments.
		name := maphash.String(d.seed, partition)
		nth := (now + time.Duration(name%uint64(spell))) / spell
		d.state.Seed(name, maphash.Comparable(d.seed, nth))
		r = d.replay
	}
	wait := time.Duration(float64(d.latency.Draw(r)) * d.slowdown)
	effect = now + time.Duration(float64(wait)*d.fresh.Float64())
	if down := effect.Truncate(stride); down > now {
		effect = down
	} else if down+stride < now+wait {
		effect = down + stride
	}
	return effect, now + wait
}

func (d *delays) setSlowdown(factor float64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.slowdown = factor
}

func (d *delays) getSlowdown() float64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.slowdown
}
