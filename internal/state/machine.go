package state

import "iter"

// A Machine is the application. It keeps all its state in the Tx, and must be
// deterministic: no clock, no chance, no order taken from a map.
//
// A method may be run several times for one call, and all but the last run
// thrown away. Those runs may find keys absent that are only not yet fetched.
type Machine interface {
	// Apply carries out a command. Its answer, a refusal too, is remembered and
	// given again to every retry.
	Apply(tx Tx, command []byte) (answer []byte)
	// Query answers a read. It must not write.
	Query(tx Tx, query []byte) (answer []byte)
}

// A Tx is one call's view of one scope. It is valid only during the call.
// Values that it returns must not be changed, nor those given to it. A key is at
// most 1 KB and a value 512 KB.
type Tx interface {
	// Scope returns the name of the scope.
	Scope() string
	// Index returns the command's place in the group's order. For a query it
	// is the place of the last command.
	Index() uint64
	// Now returns the logged time at Index, in Unix milliseconds. A query that
	// compares times must use Reached instead.
	Now() int64
	// Reached reports whether logged time is at or past t. If a query's answer
	// rests on a time that has passed on the clock but not in the log, the log
	// is brought up to date and the query is run again.
	Reached(t int64) bool

	Get(key string) (value []byte, ok bool)
	Put(key string, value []byte)
	Delete(key string)
	// Scan yields the scope's keys from a key on, in order.
	Scan(from string) iter.Seq2[string, []byte]

	// List enters the scope in the group's directory, with a short label.
	List(label []byte)
	// Listed yields the directory's scopes and labels from a name on, in order.
	Listed(from string) iter.Seq2[string, []byte]
	// Retire drops the scope's keys, its request IDs and its listing when the
	// command ends. Every later call on the scope is refused.
	Retire()
}
