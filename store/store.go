// Package store is the contract between a node and the place where its record
// lives. A store knows fences, not Raft: it keeps partitions of ordered keys,
// and lets only the newest claim on a partition write to it.
//
// Every call touches one partition and has one of three outcomes, named by the
// caller's next move:
//
//   - nil: the call took effect and is on disk.
//   - [ErrFenced], [ErrRestarted] or [ErrInvalid]: it did not, and repeating it
//     will not help.
//   - any other error: unknown. The call may have taken effect, or may yet do
//     so at any later time. Repeat it with the same bytes.
package store

import (
	"context"
	"errors"
	"time"
)

// A Boot names one run of a shard. It is random, never zero, and changes
// whenever the shard's data could have been lost or rolled back, which for an
// ordinary disk means at every start.
type Boot uint64

// An Incarnation numbers the claims on one partition, from 1.
type Incarnation uint64

// LastIncarnation is the one that no bid can beat. A partition that has it is closed for good.
const LastIncarnation Incarnation = 1<<64 - 1

// A Bid asks for a claim. It wins if Incarnation is above the partition's
// counter, which it then replaces. Token is random, so that a bidder who
// repeats a bid that already won is told so, and a rival is not.
type Bid struct {
	Partition   string
	Incarnation Incarnation
	Token       uint64
	// Boot, if not zero, is one that a read has just shown. Whoever passes the bid on gives it to
	// no other boot, and may answer ErrRestarted if in doubt. A store checks it only if its
	// boot can change while it is open.
	Boot Boot
}

// A Claim authorizes writes to Partition until a higher bid wins or the shard
// restarts.
type Claim struct {
	Partition   string
	Boot        Boot
	Incarnation Incarnation
}

// An Item is one key and its value.
type Item struct{ Key, Value []byte }

// A Batch is applied whole or not at all. No key may appear in it twice. An
// empty batch only tests the claim.
type Batch struct {
	Puts    []Item
	Deletes [][]byte
	// Critical marks one of the rare calls by which a single store that has gone back in time
	// could do harm. A shard takes more care over those, and a store takes no notice.
	// On a shard's own count it asks for the last of a full disk's room.
	Critical bool
	// Fleeting is how many of the last puts will probably be deleted long before the others. It is only a hint.
	Fleeting uint8
}

// A Query asks for the items with From <= key < To, in key order. An empty To
// means no upper bound.
type Query struct {
	Partition string
	From, To  []byte
	Last      bool // only the last item of the range
	KeysOnly  bool // leave the values out
	// Prefix, if not zero, says that the caller needs only so many bytes of each value.
	// A store may give more, and a shard never does.
	Prefix int
	// MaxBytes ends the page after the item that reaches it, so a page always
	// makes progress. Zero, or anything above MaxPage, means MaxPage.
	MaxBytes int
	Critical bool // as in a Batch
}

// Key returns the query for exactly one key.
func Key(partition string, key []byte) Query {
	return Query{Partition: partition, From: key, To: After(key)}
}

// Counter returns the smallest query: for a partition's counter, and no item.
// Its range is empty, so a store need not look for any.
func Counter(partition string) Query {
	return Query{Partition: partition, From: []byte{0}, To: []byte{0}, KeysOnly: true}
}

// Public is the one partition of a shard that library clients may read.
const Public = "$groups"

// After returns the first key that sorts after key.
func After(key []byte) []byte { return append(key[:len(key):len(key)], 0) }

// A Page answers a Query. It holds every write that finished before the read
// began, and nothing that is not yet on disk.
type Page struct {
	Boot        Boot
	Incarnation Incarnation // the partition's counter; 0 if it was never claimed
	Items       []Item
	More        bool // the range may go on after the last item
}

// Limits that every store accepts and enforces. They fit what a cloud store can
// do in one call.
const (
	MaxPartition = 128     // bytes in a partition's name
	MaxKey       = 128     // bytes in a key
	MaxOps       = 96      // puts and deletes in a batch
	MaxBatch     = 4 << 20 // bytes of keys and values in a batch
	MaxPage      = 2 << 20 // see Query.MaxBytes
)

var (
	// ErrFenced means that a higher incarnation has claimed the partition. Stop.
	ErrFenced = errors.New("store: fenced by a newer incarnation")
	// ErrRestarted means that the claim is from an earlier boot of the shard, or that the store has
	// forgotten what was written under it. Its holder may claim again.
	// The holder may bid again, and must forget all that it knew of the record.
	ErrRestarted = errors.New("store: shard restarted since the claim")
	// ErrGone means that the shard has left its cluster for good. Only [Shards] return it.
	ErrGone = errors.New("store: the shard has left the cluster")
	// ErrInvalid means that the call breaks a limit.
	ErrInvalid = errors.New("store: invalid call")
)

// A Store is one shard. It is safe for concurrent use. Neither side may change
// a slice after passing it to the other.
type Store interface {
	// Claim returns ErrFenced if the bid loses. The counter is never deleted.
	Claim(ctx context.Context, b Bid) (Claim, error)
	// Write checks the claim and applies the batch in one atomic step.
	Write(ctx context.Context, c Claim, b Batch) error
	// Read is linearizable, and needs no claim.
	Read(ctx context.Context, q Query) (Page, error)
	Close() error
}

// Timeout is how long a call through [Shards] waits for its shard.
const Timeout = 1500 * time.Millisecond

// Grace is how much longer it may wait for a shard that is not known to be quick. A shard whose
// store takes nearly all of Timeout also keeps each call waiting for its turn on a connection.
const Grace = Timeout / 4

// Longest is how long a call waits in all, while its shard keeps saying that the store is done and the answer awaits
// its witnesses. That takes two more syncs or round trips in a row, and each of the three may queue behind another.
const Longest = 7 * Timeout

// Holding is implemented by [Shards] whose calls may take that long.
type Holding interface {
	// IsHolding reports whether a shard has said so within the last two Timeouts.
	IsHolding(shard int) bool
}

// A Time is what the clock of a shard's machine showed.
type Time struct {
	Wall    int64  // in Unix milliseconds
	Machine string // as its workers name it; empty if that is not known
}

// Room is how much a shard's disk has left.
type Room uint8

const (
	Ample Room = iota // or it cannot tell
	Low               // it takes every write, but what is left is for the work that is under way
	Full              // it refuses nearly every put
)

// Rooms is implemented by [Shards] whose answers say how much room there is.
type Rooms interface {
	// Room returns what a shard has said last. It makes no call, and may be used on any goroutine.
	Room(shard int) Room
}

// Clocks is implemented by [Shards] that can tell the time. That is no call to their stores.
type Clocks interface {
	// Time reads a shard's clock, at some moment before done is called. It ends as a call of Shards does.
	Time(shard int, done func(Time, error))
}

// Shards reaches every shard of a cluster, by number, without blocking. Each
// call ends in exactly one call of done, never before the method has returned
// to a caller on the same goroutine, and with an unknown outcome if the shard
// stays silent for [Timeout], or at most [Grace] longer. A bulky read waits for up to
// [Longest] while others are being answered.
type Shards interface {
	Claim(shard int, b Bid, done func(Claim, error))
	Write(shard int, c Claim, b Batch, done func(error))
	Read(shard int, q Query, done func(Page, error))
}

// CountPrefix, with a shard's number, names the partition in which that shard counts every second.
const CountPrefix = "$progress/"
