package keeper

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

func TestAReplacedRecordIsNotCountedAsAVoter(t *testing.T) {
	w := newWorld(t, 2, 2, 5)
	k := w.steady()
	g, voters := w.groups[0].With(group.Record{Node: 2, Shard: 7, Born: 1}), 0
	k.do(func() {
		k.Place(g)
		voters = k.View(g.Name).Groups[0].Voters
	})
	if w.until("an offer", health.Doubt, func() bool { return w.offers > 0 }); voters != 4 {
		t.Errorf("%d nodes are said to vote", voters)
	}
}

func TestAKeeperLearnsOfAMoveFromAWorkerAndKeepsIt(t *testing.T) {
	w := newWorld(t, 1, 1, 5)
	k := w.steady()
	g, report := w.groups[0].With(group.Record{Node: 2, Shard: 7, Born: 1}), w.worker(1, 2).describe()
	report.Nodes[0].Placement = g.Placement()
	k.do(func() { k.Receive([]mail.Message{report}) })
	k.list()
	if w.run(ms); k.byID[g.ID].Shard(2) != 7 {
		t.Errorf("the keeper has the route on %v", k.byID[g.ID].Shards)
	}
}
