package node

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// Bug L62. The leader's shard is ten times slower than the others, but for a moment it seems as quick.
func TestAFewQuickCallsWipeOutNoDebt(t *testing.T) {
	const quick, slow = 20 * time.Millisecond, 200 * time.Millisecond
	n := &Node{cfg: Config{Loop: loop.New(1), Shard: new(health.Gauge), Group: group.Group{Shards: []int{0, 1, 2, 3, 4}}}}
	l := &leader{node: n}
	l.watchdog.leader, l.watchdog.writes.waiting = l, 1
	l.watchdog.writes.Ask(time.Second)
	fetch := func(at, latency time.Duration) (owed time.Duration) {
		n.cfg.Loop.Turn(at, 0, func() {
			for i := 2; i <= 5; i++ {
				n.peers[i].news, n.peers[i].latency = at, quick
			}
			for range 100 {
				n.cfg.Shard.Answered(latency)
			}
			l.moved = at
			l.watchdog.fetched()
			owed = l.watchdog.answerOwed()
		})
		return owed
	}
	fetch(1500*time.Millisecond, slow)
	if owed := fetch(1600*time.Millisecond, quick); owed != 600*time.Millisecond {
		t.Errorf("a write has waited 600ms, and the leader owes %v", owed)
	}
	if owed := fetch(3*time.Second, quick); owed != 0 {
		t.Errorf("the shard has long been quick, and after a fetch the leader owes %v", owed)
	}
}
