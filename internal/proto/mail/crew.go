package mail

import (
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
)

// MaxTakeOn is how many nodes a worker is offered at a time.
const MaxTakeOn = 256

// A TakeOn goes from a keeper to one worker of a slot, and offers it the nodes of groups that have joined its crew.
// As in a launch the bids are fixed, so a letter that is repeated or late evicts nobody.
type TakeOn struct {
	Worker      string                  `json:"worker"`
	Assignments []invocation.Assignment `json:"assignments"`
	// RollCall is answered like one. A node that the answer does not list has been declined.
	RollCall uint64 `json:"roll_call"`
}

// A GiveUp goes from a keeper to a slot that still runs nodes of groups which have left its crew.
type GiveUp struct {
	// Moves is that of each group, as the keeper knows it. Only a node from before that move leaves.
	Moves map[group.ID]uint32 `json:"moves"`
}

func (*TakeOn) kind() kind { return kindTakeOn }
func (*GiveUp) kind() kind { return kindGiveUp }
