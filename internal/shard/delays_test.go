package shard

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/wire"
)

func TestTheWholeStoreCanBeSlowTogether(t *testing.T) {
	const ms = time.Millisecond
	cfg, wall := Config{Latency: delay.Latency{P50: 10 * ms, P99: 80 * ms}, SlowTogether: true}, time.Unix(1_800_000_000, 0)
	one, other := newDelays(cfg), newDelays(cfg)
	one.wall = func() time.Time { return wall }
	other.wall = func() time.Time { return wall.Add(spell - ms) }
	var waits []time.Duration
	for range 50_000 {
		mine := one.draw(callOn(wire.Write, "a"), 0)
		theirs := other.draw(callOn(wire.Read, "b"), 0)
		if mine != theirs {
			t.Fatalf("in one spell, two shards drew %v and %v", mine, theirs)
		}
		waits, wall = append(waits, mine), wall.Add(spell)
	}
	slices.Sort(waits)
	if p50, p99 := waits[len(waits)/2], waits[len(waits)*99/100]; (p50-10*ms).Abs() > ms/2 || (p99-80*ms).Abs() > 5*ms {
		t.Errorf("p50 %v, p99 %v", p50, p99)
	}
}

func TestSerialWritesWaitAndShareTheNextDelay(t *testing.T) {
	const ms = time.Millisecond
	d := newDelays(Config{Latency: delay.Latency{P50: 10 * ms, P99: 10 * ms}, SerialWrites: true})
	for _, c := range []struct {
		partitions string
		op         wire.Op
		now, end   time.Duration
	}{
		{"a", wire.Write, 1, 11},
		{"a", wire.Write, 3, 21},
		{"a", wire.Read, 4, 14},
		{"b", wire.Write, 5, 15},
		{"a", wire.Write, 9, 21},
		{"a", wire.Write, 12, 31},
		{"a", wire.Write, 40, 50},
		{"c a", wire.WriteFrames, 42, 60},
		{"a c", wire.MultiRead, 43, 53},
		{"c", wire.Write, 44, 62},
		{"d d", wire.WriteFrames, 45, 55},
		{"e d", wire.WriteFrames, 46, 65},
	} {
		end := d.draw(callOn(c.op, c.partitions), c.now*ms)
		if end != c.end*ms {
			t.Errorf("%+v ends at %v", c, end)
		}
	}
}

func TestAMultiCallWaitsForTheSlowestOfItsSpells(t *testing.T) {
	d := newDelays(Config{Latency: delay.Latency{P50: 10 * ms, P99: 80 * ms}, SlowSpells: true})
	for now := time.Duration(0); now < 100*spell; now += spell {
		a := d.draw(callOn(wire.Read, "a"), now)
		b := d.draw(callOn(wire.Write, "b"), now)
		for _, op := range []wire.Op{wire.MultiRead, wire.WriteFrames} {
			both := d.draw(callOn(op, "a b"), now)
			if both != max(a, b) {
				t.Fatalf("calls that end at %v and %v alone end at %v together", a, b, both)
			}
		}
	}
}

// callOn returns a call with a part for each of the partitions, which spaces separate.
func callOn(op wire.Op, partitions string) *wire.Call {
	call := &wire.Call{Op: op}
	for p := range strings.FieldsSeq(partitions) {
		call.Claim, call.Query = store.Claim{Partition: p}, store.Query{Partition: p}
		call.Frames = append(call.Frames, wire.NewWriteFrame(1, []store.Write{{Claim: call.Claim}}))
		call.Queries = append(call.Queries, call.Query)
	}
	return call
}
