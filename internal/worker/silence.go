package worker

import (
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// A worker that is paused or cut off is reported by nobody for two seconds. Each group that it leads would find that
// out alone, once a call was late and had had its turn for a search. So when it leaves one probe unanswered, and sends
// nothing else either, all its followers here probe it. Each still judges its own leader.

// silence is, for each of the crew's workers, when it was last heard or else probed by all.
type silence [group.MaxNodes + 1]time.Duration

func (s *silence) heard(from group.Node, now time.Duration) {
	if int(from) < len(s) {
		s[from] = now
	}
}

func (w *Worker) unanswered(leader group.Node, sent time.Duration) {
	if w.silence[leader] >= sent {
		return
	}
	w.silence[leader] = w.loop.Now()
	for _, n := range w.nodes {
		n.Probe(leader)
	}
}
