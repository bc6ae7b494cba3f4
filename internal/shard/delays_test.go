package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/delay"
)

func TestTheWholeStoreCanBeSlowTogether(t *testing.T) {
	const ms = time.Millisecond
	cfg, wall := Config{Latency: delay.Latency{P50: 10 * ms, P99: 80 * ms}, SlowTogether: true}, time.Unix(1_800_000_000, 0)
	one, other := newDelays(cfg), newDelays(cfg)
	one.wall = func() time.Time { return wall }
	other.wall = func() time.Time { return wall.Add(spell - ms) }
	var waits []time.Duration
	for range 50_000 {
		_, mine := one.draw("a", true, 0)
		_, theirs := other.draw("b", false, 0)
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
		partition       string
		write           bool
		now, start, end time.Duration
	}{
		{"a", true, 1, 1, 11},
		{"a", true, 3, 11, 21},
		{"a", false, 4, 4, 14},
		{"b", true, 5, 5, 15},
		{"a", true, 9, 11, 21},
		{"a", true, 12, 21, 31},
		{"a", true, 40, 40, 50},
	} {
		effect, end := d.draw(c.partition, c.write, c.now*ms)
		if effect < c.start*ms || effect > end || end != c.end*ms {
			t.Errorf("%+v takes effect at %v, and ends at %v", c, effect, end)
		}
	}
}
