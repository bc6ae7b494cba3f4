package keeper

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

func TestAShardThatSeveralHostsLoseIsNotHeldAgainstTheSecond(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1, 10)
	k := w.steady()
	var workers []*worker
	for _, c := range k.crews {
		if len(c.groups) > 0 && !c.groups[0].IsCatalog() {
			workers = []*worker{c.slots[0].holder, c.slots[1].holder}
		}
	}
	lose := func(at *worker, shard int) (blamed bool) {
		at.cutOff = []int{shard}
		k.blameLinks(at)
		return k.hostOf(at).trouble(k.loop.Now()) >= linkDead
	}
	if !lose(workers[0], 3) {
		t.Error("the first host to lose a shard is not blamed")
	}
	if lose(workers[1], 3) {
		t.Error("a host is blamed for a shard that another has lost too")
	}
	if !lose(workers[1], 4) {
		t.Error("a host that has lost two shards is not blamed")
	}
}

// Bug ZH2. Both may be sent to a machine that loses long packets, and the crew can spare only one.
func TestWorkersThatLoseAShardAreMovedOneAtATime(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1, 10)
	w.steady()
	g := w.groups[len(w.groups)-1]
	for i, lost := range []group.Node{1, 2, 1, 2} { // the first two have lost their own
		w.worker(g.Crew, group.Node(i+1)).links = []mail.Link{{Shard: g.Shard(lost), Silent: 5 * time.Second}}
	}
	w.until("a move", 10*time.Second, func() bool { return len(w.launches) > 0 })
	if apart := w.until("another", 10*time.Second, func() bool { return len(w.launches) > 1 }); apart < 4*time.Second {
		t.Errorf("the second is moved %v after the first", apart)
	}
}
