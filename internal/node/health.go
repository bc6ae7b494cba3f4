package node

import (
	"errors"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/rsm"
	"github.com/ferrybook/mayfly/store"
)

// What is noted here goes into reports, and may make a leader hand over. None of it
// bears on safety.

const (
	// shardSilence is how long a node's shard may leave its claims and writes
	// unconfirmed before the node says so. It is just under a tick, so that a
	// poll that came to nothing shows in the next report.
	shardSilence = TickEvery * 9 / 10
	// stuckTicks is for how many ticks in a row a leader may have calls waiting,
	// and answer none, before it says that it does not serve.
	stuckTicks = 3
)

// A shardMonitor passes a node's store calls on, and notes whether its own shard
// answers. Raft alone would not tell: a group with nothing to write keeps its
// leader and its heartbeats with every shard down.
type shardMonitor struct {
	store.Shards
	loop    *loop.Loop
	waiting bool          // a claim or a write has been made since the last verdict
	since   time.Duration // when the first of those was
}

func (s *shardMonitor) Claim(shard int, b store.Bid, done func(store.Claim, error)) {
	s.asked()
	s.Shards.Claim(shard, b, func(c store.Claim, err error) {
		s.ended(err)
		done(c, err)
	})
}

func (s *shardMonitor) Write(shard int, c store.Claim, b store.Batch, done func(error)) {
	s.asked()
	s.Shards.Write(shard, c, b, func(err error) {
		s.ended(err)
		done(err)
	})
}

func (s *shardMonitor) asked() {
	if !s.waiting {
		s.waiting, s.since = true, s.loop.Now()
	}
}

func (s *shardMonitor) ended(err error) {
	if err == nil || errors.Is(err, store.ErrFenced) || errors.Is(err, store.ErrRestarted) {
		s.waiting = false
	}
}

// silence returns for how long the shard has confirmed nothing that it was asked to.
func (s *shardMonitor) silence() time.Duration {
	if !s.waiting {
		return 0
	}
	return s.loop.Now() - s.since
}

func (s *shardMonitor) silent() bool { return s.silence() >= shardSilence }

// countStuckTick counts a tick at which calls wait. Any answer resets the count.
// So a leader that commits and yet serves nobody is noticed, whatever the cause.
func (m *member) countStuckTick() {
	if m.leader == nil || len(m.leader.requests) == 0 {
		m.stuck = 0
		return
	}
	m.stuck++
}

// whyStuck returns why a leader does not serve, or nothing if it does.
func (m *member) whyStuck() string {
	switch {
	case m.leader != nil && m.applier.state.Outgrown():
		return rsm.OutgrownReason
	case m.leader == nil || m.stuck <= stuckTicks:
		return ""
	case m.leader.awaitingClock:
		return "it leads, but a majority's clocks do not agree on the time"
	}
	return "it leads and calls are waiting, but it answers none"
}
