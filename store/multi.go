package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

// A multi-call carries the writes, or the reads, of many partitions of one shard, for the
// price of one call. Each part is exactly the call that it would have been alone: it is
// judged under its own claim, takes effect at a moment of its own between the call's start
// and its end, and has its own outcome. So no promise rests on how calls are grouped.

// A Write is one part of a multi-write.
type Write struct {
	Claim Claim
	Batch Batch
}

// A Frame is the writes that one turn of a worker has for a shard. It may be sent in several calls, so
// as to get the fastest answer. Together those count as one call, which began with the first: each verdict
// is of some moment since then. A write may take effect again at any time while its claim stands.
type Frame struct {
	Writes []Write
	// Sent is for the MultiShards, which may keep there what it needs to send the frame again.
	Sent any
	// Encoded is memory in which the MultiShards may encode it. One that does so keeps neither that
	// nor Writes, with their bytes, once all the frame's calls have ended. The caller may then give them to another frame.
	Encoded []byte
}

// Verdicts are the outcomes of a frame's writes, in order. If there are none, all have succeeded.
type Verdicts []error

// Of returns the outcome of one write.
func (v Verdicts) Of(write int) error {
	if len(v) == 0 {
		return nil
	}
	return v[write]
}

// Any reports whether some outcome passes a test.
func (v Verdicts) Any(test func(error) bool) bool {
	return len(v) == 0 && test(nil) || slices.ContainsFunc(v, test)
}

// FailAll returns the verdicts of a call of some frames that has failed as a whole.
func FailAll(frames []*Frame, err error) []Verdicts {
	all := make([]Verdicts, len(frames))
	for i, f := range frames {
		all[i] = slices.Repeat(Verdicts{err}, len(f.Writes))
	}
	return all
}

// A Result is the outcome of one part of a multi-read.
type Result struct {
	Page Page
	Err  error
}

// Limits on a multi-call. The parts of a multi-write may hold MaxBatch bytes together.
const (
	MaxParts  = 1024 // reads in a call, or writes in a frame
	MaxFrames = 64
	// MaxMultiRead is the bytes of pages after which a multi-read leaves parts out.
	MaxMultiRead = 256 << 10
)

// ErrLeftOut means that a part of a multi-read did not fit the answer. Read it alone.
var ErrLeftOut = errors.New("store: left out of a multi-read")

// A MultiStore is a Store that can carry out a multi-call in one step. It returns one
// outcome for each part, in order. For any other Store a shard splits the call.
type MultiStore interface {
	Store
	MultiWrite(ctx context.Context, writes []Write) []error
	MultiRead(ctx context.Context, queries []Query) []Result
}

// MultiShards is [Shards] for multi-calls. done gets the outcomes of each frame, or of each read, in order.
type MultiShards interface {
	WriteFrames(shard int, frames []*Frame, done func([]Verdicts))
	MultiRead(shard int, queries []Query, done func([]Result))
}

// CheckWrites returns an error that wraps ErrInvalid if a multi-write, or any part of it,
// breaks a limit.
func CheckWrites(writes []Write) error {
	size := 0
	for _, w := range writes {
		if err := w.Claim.Check(w.Batch); err != nil {
			return err
		}
		size += w.Batch.Size()
	}
	if len(writes) == 0 || len(writes) > MaxParts || size > MaxBatch {
		return fmt.Errorf("%w: %d bytes in %d writes", ErrInvalid, size, len(writes))
	}
	return nil
}

// CheckQueries is CheckWrites for a multi-read.
func CheckQueries(queries []Query) error {
	for _, q := range queries {
		if err := q.Check(); err != nil {
			return err
		}
	}
	if len(queries) == 0 || len(queries) > MaxParts {
		return fmt.Errorf("%w: %d reads", ErrInvalid, len(queries))
	}
	return nil
}

// LeaveOut cuts the results of a multi-read down to MaxMultiRead, and returns the bytes left.
func LeaveOut(results []Result) (size int) {
	for i, r := range results {
		if n := r.Page.Size(); size+n > MaxMultiRead {
			results[i] = Result{Err: ErrLeftOut}
		} else {
			size += n
		}
	}
	return size
}
