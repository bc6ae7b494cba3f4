package mayfly

import "iter"

// A Feeding machine offers a feed: one HTTP call that follows all of its groups, and gives a consumer each
// change exactly once. It shows its state as items, and says which of them a command has changed.
// Only the scopes in the directory are shown to a new consumer, so each that has items must call List.
//
// Both methods run on a leader, as queries do, and only while a feed is open. They yield in the order of the
// keys, from a key on. A retired scope's keys stay for them to read until its last command leaves the history.
type Feeding interface {
	Machine
	// Items yields the scope's items as they are now.
	Items(tx Tx, from string) iter.Seq[Item]
	// Changes yields the items that a command has changed, as it left them. The answer is without its quotation.
	// Index, Now and Version are the command's, but the keys are as they are now: read only those that no later command changes.
	Changes(tx Tx, command, answer []byte, from string) iter.Seq[Item]
}

// An Item is one thing that a feed's consumer keeps, such as a booking.
type Item = struct {
	// Key names it in its scope, in at most 1 KiB.
	Key string
	// Value is its whole state, in at most 256 KiB. In Changes, nil means that the item is gone.
	Value []byte
	// Quote, unless it is 0, has the value end with the command that the scope kept at that index.
	Quote uint64
	// Due, unless it is 0, is the logged time from which time alone may change the item, as when a lease runs out.
	// Items must ask Reached, and set Lapsed once it has. The item keeps its Due, and the feed tells of that change too.
	Due    int64
	Lapsed bool
	// Retired is ignored. Mayfly itself tells of a scope's retirement, when that takes effect.
	Retired bool
	// Skipped, with only a Key, says that the method has come so far and has nothing to send. A page can end only at
	// what is yielded, so a method that may pass over many keys yields this for each.
	Skipped bool
}
