package worker

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/node"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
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

// startAll starts the nodes that wait, the most needed first.
func (w *Worker) startAll() {
	if !w.startingAll {
		w.startingAll, w.startingSince = true, w.loop.Now()
	}
	if room := w.mayHaveStarted() - (len(w.nodes) - w.waiting); room > 0 {
		next := slices.DeleteFunc(slices.Clone(w.nodes), func(n *hostedNode) bool { return n.started })
		if room < len(next) {
			slices.SortStableFunc(next, func(a, b *hostedNode) int { return a.need.place() - b.need.place() })
			next = next[:room]
		}
		for _, n := range next {
			w.start(n)
		}
	}
	if w.waiting > 0 {
		w.starter.Reset(loadPoll)
	}
}

// A need is what the mail shows of how much a group misses a node that has yet to start.
//
// If most of a crew's workers have died, a group has its majority back with the first new one to reach it. So
// each begins with other groups, and leaves for last those that another has reached.
type need struct {
	turn    int   // among the group's nodes
	joined  uint8 // a bit for each that has, since this worker began
	awaited bool  // by a rejoin, which may need every node
}

// turnOf returns a node's turn in the nth group of its crew. Every order of two nodes is
// equally common, so whichever workers are new, their shares are even.
func turnOf(n group.Node, nth int) int {
	return (int(n) + nth) * (1 + nth/group.MaxNodes%(group.MaxNodes-1)) % group.MaxNodes
}

func (n *need) hear(m *mail.Peer) {
	switch m.Signal {
	case mail.SignalHello:
		n.joined |= 1 << m.From
	case mail.SignalAdvanceTerm:
		n.awaited = true
	}
}

// place is lowest for the nodes to start first.
func (n need) place() int {
	if n.awaited && n.joined == 0 {
		return -1
	}
	return bits.OnesCount8(n.joined)*group.MaxNodes + n.turn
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
