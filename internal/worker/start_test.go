package worker

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
)

// bids is a slot that tells of each claim, and answers none.
type bids struct {
	*slot
	made func(partition string)
}

func (b bids) Claim(_ int, bid store.Bid, _ func(store.Claim, error)) { b.made(bid.Partition) }

// startTogether starts some of a large crew's workers. Each node sends a signal as soon as it has bid. It
// returns how many bids had been made when the first, the second and each later group had so many.
func startTogether(nodes []group.Node, signal mail.Signal, needed int) (after []int) {
	l, workers := loop.New(1), []*Worker{}
	made, ofGroup := map[string]bool{}, map[group.ID]int{}
	for _, n := range nodes {
		o, ids := invocation.Orders{Slot: group.Slot{Crew: 1, Node: n}}, map[string]group.ID{}
		for i := range 500 {
			g := group.Group{ID: group.ID(100 + i), Name: fmt.Sprint("g", i), Number: group.Number(1 + i), Shards: []int{0, 1, 2, 3, 4}, Crew: 1}
			o.Assignments, ids[g.Partition(n)] = append(o.Assignments, invocation.Assignment{Group: g, Incarnation: 2}), g.ID
		}
		s := bids{&slot{loop: l}, func(partition string) {
			if made[partition] {
				return
			}
			made[partition] = true
			if ofGroup[ids[partition]]++; ofGroup[ids[partition]] == needed {
				after = append(after, len(made))
			}
			l.After(time.Millisecond, func() {
				for _, w := range workers {
					w.receive(&mail.Peer{Group: ids[partition], From: n, Signal: signal})
				}
			})
		}}
		l.Turn(0, 0, func() {
			workers = append(workers, Start(Config{Orders: o, Life: time.Hour, Loop: l, Shards: s, Mail: s, Logger: slog.New(slog.DiscardHandler)}))
		})
	}
	(&slot{loop: l}).run(time.Second)
	return after
}

func TestNewWorkersShareTheGroupsThatNeedOneOfThem(t *testing.T) {
	for _, nodes := range [][]group.Node{{1, 2, 3}, {1, 2, 4}, {2, 4, 5}} {
		if bids := startTogether(nodes, mail.SignalHello, 1)[499]; bids > 550 {
			t.Errorf("workers %v had started %d nodes when the last of 500 groups got one", nodes, bids)
		}
	}
}

func TestNewWorkersGoFirstToTheGroupsThatNeedThemAll(t *testing.T) {
	if bids := startTogether([]group.Node{1, 2, 3, 4, 5}, mail.SignalAdvanceTerm, 5)[299]; bids > 5*330 {
		t.Errorf("%d nodes had started when 300 groups had all five", bids)
	}
}
