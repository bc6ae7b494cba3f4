package keeper

import "testing"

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
