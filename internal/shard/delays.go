package shard

import (
	"context"
	"hash/maphash"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/wire"
)

// spell is how long one delay is kept under Config.SlowSpells and Config.SlowTogether.
const spell = 100 * time.Millisecond

// delays draws each call's delay.
type delays struct {
	latency                  delay.Latency
	spells, together, serial bool
	inStore                  bool // each of the store's own requests is delayed, and so no call is
	wall                     func() time.Time
	seed                     maphash.Seed

	mu       sync.Mutex
	slowdown float64
	fresh    *rand.Rand
	state    rand.PCG // of replay
	replay   *rand.Rand
	syncs    map[string]span // each partition's latest, under Config.SerialWrites
}

// A span is the time that a call's delay takes up.
type span struct{ start, end time.Duration }

func newDelays(cfg Config) *delays {
	d := &delays{latency: cfg.Latency, spells: cfg.SlowSpells, together: cfg.SlowTogether, serial: cfg.SerialWrites,
		wall: time.Now, seed: maphash.MakeSeed(), slowdown: 1, syncs: map[string]span{}}
	d.fresh, d.replay = rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), rand.New(&d.state)
	return d
}

// draw returns when the delay of a call that arrives now ends. The call takes effect only then,
// so nothing that must follow a real store's answer can hide in the delay.
func (d *delays) draw(call *wire.Call, now time.Duration) (end time.Duration) {
	if d.inStore {
		return now
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	s := span{now, now + d.length(call, now)}
	if d.serial && (call.Op == wire.Write || call.Op == wire.WriteFrames) {
		s = d.queueParts(call, s)
	}
	return s.end
}

// Delay waits for as long as a worker's write would. It is for the calls that the shard itself makes of its store while it serves.
func (l *Lease) Delay(ctx context.Context) {
	if l != nil && l.delay != nil {
		clock.Sleep(ctx, l.delay())
	}
}

// own draws the delay of one of the shard's own calls.
func (d *delays) own() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.length(&wire.Call{Op: wire.Write, Claim: store.Claim{Partition: store.CountPrefix}}, time.Duration(d.wall().UnixNano()))
}

// length draws once for a call, however many parts it has. But a spell is a
// partition's own, and a multi-call is answered whole, so it waits for the slowest.
func (d *delays) length(call *wire.Call, now time.Duration) (length time.Duration) {
	switch {
	case d.together:
		// Shards share nothing but the wall clock, so that alone decides the draw.
		nth := uint64(d.wall().UnixNano() / int64(spell))
		d.state.Seed(nth, nth)
		length = d.latency.Draw(d.replay)
	case d.spells:
		for _, partition := range call.Partitions() {
			length = max(length, d.spellOf(partition, now))
		}
	default:
		length = d.latency.Draw(d.fresh)
	}
	return time.Duration(float64(length) * d.slowdown)
}

// goByPartition reports whether a draw looks into its call.
func (d *delays) goByPartition() bool { return d.spells || d.serial }

// spellOf gives the same delay for the same partition and spell. Partitions begin
// their spells at different moments.
func (d *delays) spellOf(partition string, now time.Duration) time.Duration {
	name := maphash.String(d.seed, partition)
	nth := (now + time.Duration(name%uint64(spell))) / spell
	d.state.Seed(name, maphash.Comparable(d.seed, nth))
	return d.latency.Draw(d.replay)
}

// queueParts puts each part of a write in its own partition's queue. The call ends when all have.
func (d *delays) queueParts(call *wire.Call, alone span) (all span) {
	for _, partition := range call.Partitions() {
		s := d.queue(partition, alone)
		all = span{max(all.start, s.start), max(all.end, s.end)}
	}
	return all
}

// queue makes a write wait for its partition's last one. All that wait together share
// the next delay, as they would share the next sync of a log with group commit. So do
// those that arrive together, such as two parts of one call.
func (d *delays) queue(partition string, alone span) span {
	last, ok := d.syncs[partition]
	if ok && last.start >= alone.start {
		return last
	}
	start := max(alone.start, last.end)
	next := span{start, start + alone.end - alone.start}
	d.syncs[partition] = next
	return next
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
