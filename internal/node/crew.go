package node

import (
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// Crew is what a node's worker knows of the workers that run the node's peers.
// All the nodes of a worker share one, and none of it bears on safety.
type Crew interface {
	// Mailing is told that a letter is being written to a peer.
	Mailing(to group.Node)
	// Recovering is told when the node must rejoin, or has failed to be elected.
	Recovering()

	// Delay is the present round trip to the quickest peer.
	Delay() time.Duration
	// Allowance is how long to allow for the mail before a letter is repeated. It needs no peer, but costs a letter.
	Allowance() time.Duration
	// LongestTrip is the longest of the recent round trips to a peer.
	LongestTrip(to group.Node) time.Duration
	// Slow reports whether a node's worker is slower than the rest.
	Slow(group.Node) bool

	// Load is the work of all the groups that a node's worker leads, in requests a second.
	Load(group.Node) int
	SetLoad(n group.Node, load int)
}
