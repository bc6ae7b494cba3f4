package worker

import (
	"cmp"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/node"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// A large worker's logs may take most of a second to read. If it asked for all at once, the votes and entries
// of the nodes that are ready would queue behind the rest. So it starts them at the pace of its bandwidth.
const (
	// loadAtOnce nodes may always be reading, so a link that is faster than it is said to be is used.
	loadAtOnce = 48
	loadShare  = 0.8 // of the bandwidth
	loadPoll   = 4 * time.Millisecond
)

func (w *Worker) start(n *hostedNode) {
	n.started = true
	w.waiting--
	n.Start()
}

// startAll starts the nodes that wait. Each of a crew's workers begins at another place in the list. So
// if most of them have died, a group has its majority back with the first to reach it.
func (w *Worker) startAll() {
	if !w.startingAll {
		w.startingAll, w.startingSince = true, w.loop.Now()
	}
	first := 0
	if len(w.nodes) > loadAtOnce {
		first = len(w.nodes) * int(w.cfg.Slot.Node-1) / group.MaxNodes
	}
	room := w.mayHaveStarted() - (len(w.nodes) - w.waiting)
	for _, n := range slices.Concat(w.nodes[first:], w.nodes[:first]) {
		switch {
		case n.started:
		case room <= 0:
			w.starter.Reset(loadPoll)
			return
		default:
			room--
			w.start(n)
		}
	}
}

// mayHaveStarted returns how many nodes may have by now. Until one has read its log, all count as the longest that they can be.
func (w *Worker) mayHaveStarted() int {
	loaded, bytes := 0, uint64(0)
	for _, n := range w.nodes {
		if read, ok := n.Loaded(); ok {
			loaded, bytes = loaded+1, bytes+read
		}
	}
	each := float64(node.WorkerTail / w.size)
	if loaded > 0 {
		each = float64(bytes+1) / float64(loaded)
	}
	moved := loadShare * cmp.Or(w.cfg.Bandwidth, record.DefaultBandwidth) * (w.loop.Now() - w.startingSince).Seconds()
	return max(loaded+loadAtOnce, int(moved/each))
}
