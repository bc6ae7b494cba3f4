package rsm_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// A link carries one worker's bytes in turn, both ways, at a function's bandwidth.
type link struct {
	*world
	busyUntil time.Duration
}

func (l *link) carry(bytes int, arrived func()) {
	l.busyUntil = max(l.busyUntil, l.loop.Now()) + time.Duration(float64(bytes)/record.DefaultBandwidth*1e9)
	l.loop.After(l.busyUntil-l.loop.Now(), arrived)
}

func (l *link) Write(shard int, c store.Claim, b store.Batch, done func(error)) {
	l.carry(b.Size(), func() { l.world.Write(shard, c, b, done) })
}

func (l *link) Read(shard int, q store.Query, done func(store.Page, error)) {
	l.world.Read(shard, q, func(p store.Page, err error) { l.carry(p.Size(), func() { done(p, err) }) })
}

// Every byte is read and then written, so half the bandwidth is the limit. Time is simulated.
func TestACopyRunsNearItsBandwidth(t *testing.T) {
	t.Parallel()
	for _, size := range []int{2000, 60_000} { // of a command: many small tables, or few large ones
		w := newWorld(t, 1, 3, func(*world) {})
		leader, follower := w.nodes[0], w.nodes[1]
		leader.lead()
		for i := range 600 {
			var commands []state.Command
			for j := range 60_000 / size {
				commands = append(commands, state.Command{Scope: "s", ID: fmt.Sprint(i, "-", j), Body: fmt.Appendf(nil, "put k%d %s", i%300, w.noise(size))})
			}
			if leader.run(commands...); size == 2000 || i%8 == 0 {
				leader.settle()
			}
		}
		leader.settle()
		follower.access.Shards, follower.access.Scheduler = &link{world: w}, record.NewScheduler(w.loop, 0)
		began := w.loop.Now()
		if err := follower.copy(leader); err != nil {
			t.Fatal(err)
		}
		rate := float64(follower.size()) / (w.loop.Now() - began).Seconds()
		if t.Logf("%d MB at %.1f MB/s", follower.size()>>20, rate/1e6); rate < 0.75*record.DefaultBandwidth/2 {
			t.Error("that is too slow")
		}
	}
}
