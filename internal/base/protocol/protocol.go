// Package protocol has the one number that says which programs can work together.
package protocol

import "fmt"

// Number covers all that running programs say to each other: letters, workers' payloads, the shards'
// protocol and the control ports. Raise it with any change that a program with the present number would
// misread. Stored data has versions of its own.
const Number = 6

// A MismatchError refuses a program with another number.
type MismatchError struct {
	Peer         string // what the other program is, such as "the shard"
	Theirs, Ours int    // Theirs is 0 if it named none
}

func (e *MismatchError) Error() string {
	theirs := fmt.Sprint("protocol ", e.Theirs)
	if e.Theirs == 0 {
		theirs = "protocol 2 or earlier"
	}
	return fmt.Sprintf("%s has Mayfly's %s, and this program has protocol %d: build every server, worker and client from one release", e.Peer, theirs, e.Ours)
}

// Check returns a [*MismatchError] unless a peer's number is this program's.
func Check(peer string, theirs int) error {
	if theirs != Number {
		return &MismatchError{peer, theirs, Number}
	}
	return nil
}
