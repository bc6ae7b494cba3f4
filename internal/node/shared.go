package node

import (
	"github.com/ferrybook/mayfly/internal/base/memory"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
)

// Shared is what the nodes of one worker have in common. The zero value is ready for use.
type Shared struct {
	reloads  reloads
	items    memory.Slab[store.Item]
	entry    []byte    // the data of the entry that is being proposed, which its log copies
	outgoing mail.Raft // the message that is being sent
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
