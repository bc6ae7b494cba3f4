package node

import (
	"time"

	"github.com/ferrybook/mayfly/internal/node/rsm"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// Shared is what the nodes of one worker have in common. The zero value is ready for use.
type Shared struct {
	callers  callers
	reloads  line
	raises   line
	entry    []byte    // the data of the entry that is being proposed, which its log copies
	outgoing mail.Raft // the message that is being sent
	state    rsm.Shared
	spare    []*execution // whose entries have been committed
	crews    map[group.Crew]*recipients
	leading  int // how many of them do
	// replayingUntil is when the replays that calls wait for will have ended, unless one goes on.
	replayingUntil time.Duration
	// Groups of one size are run by the same workers, so they have one clock, and ask the time together.
	lobbies [group.MaxNodes + 1]*clockWait
}

// clockWait returns a new node's clock wait, which has its clock.
func (s *Shared) clockWait(cfg *Config) *clockWait {
	b := &s.lobbies[cfg.Group.Size()]
	if *b == nil {
		*b = &clockWait{crew: cfg.Crew, clock: &clock{
			loop: cfg.Loop, group: cfg.Group, self: cfg.Self, host: cfg.Host, verdict: cfg.Verdict,
			shards:  &shardClocks{source: cfg.Clocks},
			origin:  mail.NewOrigin(cfg.Loop.Rand()),
			invoked: reading{wall: cfg.Invoked, heard: cfg.Loop.Now()},
		}}
		(*b).timer = cfg.Loop.NewTimer((*b).serve)
	}
	return *b
}

// recipients are the workers of a crew, by node.
type recipients [group.MaxNodes + 1]mail.Recipient

func (s *Shared) recipients(crew group.Crew) *recipients {
	if s.crews == nil {
		s.crews = map[group.Crew]*recipients{}
	}
	if s.crews[crew] == nil {
		s.crews[crew] = new(recipients)
		for n := range group.Node(group.MaxNodes) {
			s.crews[crew][n+1].Address = group.Slot{Crew: crew, Node: n + 1}.Address()
		}
	}
	return s.crews[crew]
}

// maxSpare bounds the executions that are kept for use again.
const maxSpare = 256

// newExecution returns a zero execution, which is as a rule still in the processor's cache.
func (s *Shared) newExecution() (e *execution) {
	last := len(s.spare) - 1
	if last < 0 {
		return new(execution)
	}
	e, s.spare = s.spare[last], s.spare[:last]
	return e
}

// recycle takes an execution that nothing refers to.
func (s *Shared) recycle(e *execution) {
	if len(s.spare) < maxSpare {
		*e = execution{}
		s.spare = append(s.spare, e)
	}
}
