package node

import (
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// A Trace watches nodes from outside, and changes nothing. The simulator checks
// its invariants through one.
type Trace interface {
	// Led is told when an incarnation becomes the leader of a term.
	Led(who Who, term uint64)
	// Committed is told of each entry, each time that a node tries to apply it.
	Committed(who Who, logIndex, term uint64, data []byte)
	// Decided is told of each command that a node applies, with its outcome.
	Decided(who Who, logIndex uint64, i int, c state.Command, o state.Outcome)
	// Reached is told when a node takes a rare path.
	Reached(who Who, path string)
}

// Who identifies one incarnation of a node.
type Who struct {
	Group group.Number
	Node  group.Node
	Claim store.Claim
}
