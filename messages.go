package mayfly

import "github.com/ferrybook/mayfly/internal/proto/result"

// An Address names a scope in a group of the same state machine.
type Address = struct {
	Group string
	// ID tells the group from others that have had its name, as in a [Reply] or a sender. 0 means any.
	ID    uint64
	Scope string
}

// A Reply is what has become of a message.
type Reply = struct {
	// From has the ID of the group that has answered. With [ErrGone] it is the message's own address.
	From   Address
	Answer []byte
	// Err is nil, or else it wraps [ErrGone], [ErrRetired], [ErrExpired] or [ErrOverLimit].
	Err error
}

// ErrGone means that no group has a message's name, ID and state machine. One that has
// since been deleted may have applied the message.
var ErrGone = result.ErrGone

// A Correspondent is told what becomes of the messages that it sends with [Tx]'s Send.
//
// Both methods run as commands do, in the sender's scope and with no caller. One that panics is
// tried again later. They may send and set timers, but cannot call Keep or Wait.
type Correspondent interface {
	Machine
	// Replied is given each message's reply once, with the name and the command that were sent.
	Replied(tx Tx, name string, command []byte, r Reply)
	// Recheck says that a group with which the scope has exchanged messages has been set back, by a restore,
	// an accepted loss or a revert. With group empty, that may be any of them, or the scope's own.
	// Either side may have forgotten what the other knows, so send again what must hold.
	Recheck(tx Tx, group string)
}
