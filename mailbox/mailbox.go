// Package mailbox is the contract for how workers, which accept no connections,
// hear from anyone.
//
// It promises no more than a cloud queue does. A letter can be lost, repeated,
// reordered, or held and handed to whoever listens later. Everyone who listens
// at an address gets its letters, so a zombie cannot drain its successor's mail.
package mailbox

// A Lane picks the mailbox servers that carry a letter. Spreading lanes over
// servers is what keeps any one server off most of the traffic.
type Lane uint32

// AnyLane, given to Listen, hears a name on every lane.
const AnyLane = ^Lane(0)

// An Address is a mailbox on a lane. Names match [A-Za-z0-9_-]+.
type Address struct {
	Lane Lane
	Name string
	// Echo marks a letter that a process sends to itself, to time the mail. That it arrives says nothing of other listeners.
	Echo bool
}

// MaxLetter is the most bytes that a letter may hold.
const MaxLetter = 1 << 20

// A Sender posts letters.
type Sender interface {
	// Send never blocks: what cannot be carried is dropped. It does not keep
	// letter after it returns.
	Send(to Address, letter []byte)
}

// A Post sends and receives letters. It is safe for concurrent use.
type Post interface {
	Sender
	// Listen calls deliver, on any goroutine, with each letter for the address
	// until stop is called. The letter is deliver's to keep; deliver must not
	// block. Listen does not wait for a server, but a letter sent in answer to
	// a later Send on the same lane finds the listener in place.
	Listen(at Address, deliver func(letter []byte)) (stop func())
	// Close makes a brief effort to send what is queued.
	Close() error
}

// On one of a cluster's own servers, a client may begin with a line of Challenge and a random word. The server's
// line of Proof and its answer then follows its greeting: see auth.Security.Prove.
const Challenge, Proof = "?", "PROOF "

// Guests is the part of a NATS subject that marks a letter from a library client. Its login can publish to no other.
const Guests = "~guest"

// ServerPrefix begins the name of each of a cluster's own servers that is on one of several machines.
const ServerPrefix = "mayfly@"

// ServerName returns the name by which a machine's servers greet their clients, or "" if it has no host name.
func ServerName(host string) string {
	if host == "" {
		return ""
	}
	return ServerPrefix + host
}
