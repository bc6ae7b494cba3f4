package streams

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A gateway that is resumed from an image of its memory sends again what it had read, and under new IDs.
// So it numbers its commands to each group, and draws a nonce for each. Two runs from one image give
// the same number two nonces, and the group takes commands only from the run that it heard first.

// MaxTrail is the most links in a trail, and MaxTrailBytes is what such an op takes at most.
const (
	MaxTrail      = 400
	MaxTrailBytes = 14*MaxTrail + 32
)

// senderSlots bounds the rows of trails, which are never deleted. Two senders in one slot go unchecked.
const senderSlots = 1 << 16

// A Link is one of a sender's commands.
type Link struct{ Number, Nonce uint64 }

// A Trail ends with its own command. Before that it has all that the sender still waits
// for, the last that it knows to have been carried out, and those that it has given up since.
type Trail struct {
	Sender uint64
	Links  []Link
}

func (t Trail) last() Link { return t.Links[len(t.Links)-1] }

// follow reports whether a command with this trail may be carried out.
func (t Trail) follow(tx state.Tx) bool {
	if len(t.Links) == 0 {
		return true
	}
	key := numbered(trailKey, t.Sender%senderSlots)
	if held, found := get(tx, key, (*Trail).fields); found && held.Sender == t.Sender {
		latest := held.last()
		if t.last().Number <= latest.Number {
			return slices.Contains(held.Links, t.last()) // it has been overtaken
		}
		if slices.ContainsFunc(t.Links, func(l Link) bool { return l.Number == latest.Number && l != latest }) {
			return false
		}
	}
	put(tx, key, &t, (*Trail).fields)
	return true
}
