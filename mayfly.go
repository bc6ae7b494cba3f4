// Package mayfly runs your state machine on a Raft-replicated log whose nodes
// live on short-lived function workers.
//
// Write a [Machine] and a main that calls [Main]. That is the worker program:
//
//	func main() { mayfly.Main(myMachine{}) }
//
// Start a cluster of them with
//
//	mayfly init --data data
//	mayfly up --worker ./my-worker --routes 0
//
// and call it through a [Client], or over HTTP. Package mayflytest tests it.
//
// Workers are killed and replaced all the time.
// Fencing, snapshots and failover are Mayfly's business, not the machine's.
//
// # Groups, scopes and IDs
//
// A cluster has any number of groups. Each is one Raft group, with one order of
// commands and its own state. Commands are numbered in that order by their index,
// which only rises, and can skip.
//
// A group's state is divided into scopes: an account, a sailing, a lock. A
// command names one scope, and sees only its keys. So does a query, unless it visits others.
// Scopes need no creating, and are read from the store when they are used, so a group may hold
// far more than a worker's memory.
//
// Every command carries an ID, unique within the scope, under which its first answer
// is remembered. An ID that the client picks, or one from [NewID], expires, and is then
// forgotten. Any other is remembered until the scope is retired.
//
// # Promises
//
//   - A command whose [Client.Write] returned survives any number of worker crashes.
//   - Writes and reads are linearizable within a group. Reads are never stale.
//   - A command that is sent again with the same ID takes effect at most once.
//   - Without a quorum or the store, calls wait or fail. They are never answered wrongly.
package mayfly

import (
	"iter"
	"time"
)

// A Machine is the application. It keeps all of its state in the [Tx], and must be
// deterministic: no clock, no chance, no I/O, and no order taken from a map.
//
// A method may be run several times for one call, with all but the last run thrown
// away. Those runs may find keys absent that are only not yet fetched. Each run gets
// its own copy of the command or query, which it may change.
//
// A call that breaks one of the limits of [Tx], or whose answer is over 256 KiB, is
// refused with [ErrOverLimit]. A call that panics fails with [ErrPanicked]. Neither
// changes anything, and the group carries on.
//
// The log records a digest of what each command answered and wrote. A new leader runs
// the latest commands again, and does not serve if it gets other results.
//
// A machine should also be [Named], and must be [Versioned] once its behaviour changes.
type Machine = interface {
	// Apply carries out a command. Its answer, a refusal too, is remembered and
	// given again to every retry.
	Apply(tx Tx, command []byte) (answer []byte)
	// Query answers a read. It must not write.
	Query(tx Tx, query []byte) (answer []byte)
}

// A Named machine has a name of its own choosing, of at most 200 bytes. A group records
// the name of its machine, and no other machine ever leads it. One that is not Named
// goes by the import path and name of its type, which must then never change.
type Named interface {
	Machine
	Name() string
}

// A Versioned machine can behave as each version from oldest to newest, and asks
// [Tx] which. One that is not Versioned has only version 1.
//
// A group stays at its version, whatever program its workers run, until an operator
// raises it with `mayfly upgrade`. So a new program can be tried and taken back. A
// worker that lacks a version which the group's log needs does not lead.
type Versioned interface {
	Machine
	Versions() (oldest, newest int)
}

// A Retaining machine needs less history than the cluster's --log-retention keeps. Every command
// is stored in the history as well as in the keys that it writes, so this saves room.
type Retaining interface {
	Machine
	Retention() time.Duration
}

// A Tx is one call's view of one scope. It is valid only during the call. It copies
// the values that it takes and returns, so the machine may change them. A key is at most
// 1 KiB and a value 512 KiB, and one command may write about 2 MiB in all.
type Tx = interface {
	// Scope returns the name of the scope.
	Scope() string
	// Index returns the command's place in the group's order. For a query it
	// is the place of the last command.
	Index() uint64
	// Version returns the version that the machine must behave as: see [Versioned].
	Version() int
	// Now returns the logged time at Index, in Unix milliseconds. It never runs
	// backwards. A query that compares times must use Reached instead.
	Now() int64
	// Reached reports whether logged time is at or past t. If a query's answer
	// rests on a time that has passed on the clock but not in the log, the log
	// is brought up to date and the query is run again.
	Reached(t int64) bool
	// Deadline returns when a lease or a timeout that was to end at t does end. That is t,
	// unless the clock has leapt with nothing to confirm it, as across a lone machine's
	// reboot: the lease then lasts for the rest of its time. Set one to Deadline(Now()+length),
	// and test it, in the same scope, with Reached(Deadline(t)). The
	// group stores each time that a command gets from this, until that time has come.
	Deadline(t int64) int64
	// DeadlineSince is Deadline for a lease that is known to have begun at the logged time
	// since, and stores nothing. DeadlineSince(t, t) suits a date: only a leap over t puts it off.
	DeadlineSince(since, t int64) int64

	// Get returns the value of one of the scope's keys.
	Get(key string) (value []byte, ok bool)
	// Put sets a key.
	Put(key string, value []byte)
	// Delete removes a key.
	Delete(key string)
	// DeleteRange removes the keys from one up to, but not including, another. With to
	// empty it goes on to the scope's last key. A million keys take no longer than a hundred.
	DeleteRange(from, to string)
	// Scan yields the scope's keys from a key on, in order.
	Scan(from string) iter.Seq2[string, []byte]

	// SetTimer has a command of at most 1 KiB applied to the scope, once and with no caller,
	// soon after logged time has reached Deadline(at). It replaces the scope's timer with that
	// name, which is 1 to 128 bytes. Other calls may come between the time and the command, so
	// they must still ask Reached. If the command panics, it is tried again later.
	SetTimer(name string, at int64, command []byte)
	// StopTimer removes the scope's timer with a name, if there is one.
	StopTimer(name string)

	// Send has a command applied to a scope of any group that runs this machine, once, however many workers
	// fail. It leaves when this command has been saved. The scope's messages with one name, of 1 to 128 bytes, go
	// in order, each after the last one's reply: see [Correspondent]. A command may send 64, and each one's answer
	// has at most 4 KiB and no quotation. A client's write is answered with its messages' replies.
	//
	// With within 0 the receiver remembers the message for as long as its scope lasts. Otherwise
	// it does so for that long, up to 31 days, and a later try gets [ErrExpired].
	Send(name string, to Address, command []byte, within time.Duration)
	// Sender returns who has sent the command, if it is a message.
	Sender() (from Address, isMessage bool)
	// Era returns a number that changes after each restore, accepted loss or revert of any group, before
	// Recheck runs. A group follows it once it has sent or received a message.
	Era() uint64
	// Wait has a client's command change nothing, and run again after the scope's next reply.
	Wait()
	// Note gives the history, and a [Feeding] machine's Changes, an answer for this run of Replied
	// or Recheck. Its command there is empty. A run that notes nothing is in neither.
	Note(answer []byte)

	// Alarm sets how many things in the scope need an operator, until it is called again or the scope is retired.
	// `mayfly status` and the metrics show the group's sum, and it does not sleep while that is above 0.
	// what is a plural of at most 64 bytes, such as "broken journeys". A group has one, the last that was given.
	Alarm(what string, n int)

	// Keep keeps the command for as long as the scope, so that answers can quote it.
	// The history holds it anyway, so this costs far less than a Put of its bytes.
	Keep()
	// Quote has the answer end with the command that the scope kept at an index, or
	// with nothing if it kept none there. Those bytes are not stored again, nor do they
	// count towards the answer's limit. Of several calls, the last counts.
	Quote(index uint64)
	// Kept returns the command that the scope kept at an index, or nil. Only a query may
	// call it. One that needs many should ask for all, whatever it gets: they are then fetched together.
	Kept(index uint64) (command []byte)

	// List enters the scope in the group's directory, with a short label.
	List(label []byte)
	// Listed yields the directory's scopes and labels from a name on, in order.
	Listed(from string) iter.Seq2[string, []byte]
	// Visit calls read, during which the Tx is a view of another of the group's scopes. It does
	// not call it if that scope is retired. Only a query may visit, and read must not quote.
	Visit(scope string, read func())
	// Retire drops the scope's keys, timers, IDs and listing when the command
	// ends. Every later call on the scope is refused. While earlier messages of the scope's are unanswered, a client's
	// command waits, as by Wait. Otherwise a scope with such messages goes on, and is retired with its last reply.
	Retire()
}
