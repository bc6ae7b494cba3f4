// Package record is a node's only way to the store: it writes its own record
// under its claim, and reads anyone's.
package record

import (
	"errors"
	"log/slog"
	"time"
	"unsafe"

	"github.com/ferrybook/mayfly/internal/base/memory"
	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
)

// Patience is how long a call may take before it is worth making another.
const Patience = 15 * time.Millisecond

// Memory is what a log's verdicts will need: those on an empty write, and those on any other. Either may be nil.
type Memory struct{ Test, Value memory.Chain }

// MemoryDepth is how far those are followed.
const MemoryDepth = 2

// An Access is one incarnation's access to its group's records. No callback
// runs once Loop is closed.
type Access struct {
	// Each write of a log needs these.
	Loop      *loop.Loop
	Scheduler *Scheduler      // of the worker
	Latency   *health.Latency // of its own shard; may be nil
	Claim     store.Claim
	Meter     *mail.Meter
	Memory    Memory

	Shards store.Shards
	Logger *slog.Logger
	Group  group.Group
	Self   group.Node
	// Fenced is told when a write meets store.ErrFenced or store.ErrRestarted,
	// in place of that write's own callback. It closes Loop.
	Fenced   func(error)
	Queue    *Queue // the worker's, to that shard; if nil, a log gets one to itself
	Critical bool   // its reads are; see store.Query
	Needed   bool   // its group has no quorum until its background work is done
	Refused  func() // if set, is told each time a WriteYielding fails at once

	refused bool // an invalid write has been logged
}

// Job returns a copy whose calls and timers can be cancelled on their own, by
// closing its Loop.
func (a *Access) Job() *Access { return a.JobIn(new(Job)) }

// A Job is the memory of one such copy.
type Job struct {
	loop   loop.Loop
	access Access
}

// Preload asks for the memory that most uses of the job need.
func (j *Job) Preload() {
	memory.PreloadStart(j, unsafe.Offsetof(j.access)+unsafe.Offsetof(j.access.Claim))
}

// JobIn is Job in memory that has not been used before.
func (a *Access) JobIn(j *Job) *Access {
	j.loop, j.access = *a.Loop.Child(), *a
	j.access.Loop = &j.loop
	return &j.access
}

// TryWrite makes one fenced write. An error means that the outcome is unknown:
// the batch may land at any time until the claim is superseded.
func (a *Access) TryWrite(b store.Batch, done func(error)) {
	if a.Loop.Closed() {
		return
	}
	if size := b.Size(); size > MaxPart && a.Queue != nil {
		a.Queue.tables.add(tableWrite{a.Loop, size, func() { a.write(b, &a.Queue.tables, done) }})
		return
	}
	a.write(b, nil, done)
}

// write is TryWrite for a batch that has left a line, or needs none.
func (a *Access) write(b store.Batch, line *tableLine, done func(error)) {
	size := b.Size()
	a.charge(size)
	a.Shards.Write(a.Group.Shard(a.Self), a.Claim, b, func(err error) {
		if line != nil {
			line.ended(size, err)
		}
		if a.stands(err) {
			done(err)
		}
	})
}

// charge counts one write.
func (a *Access) charge(bytes int) {
	a.Meter.Writes++
	a.Meter.BytesWritten += uint64(bytes)
	a.Scheduler.Charge(bytes)
}

// stands takes the outcome of a write, and reports whether the writer goes on.
func (a *Access) stands(err error) bool {
	switch {
	case a.Loop.Closed():
		return false
	case err == nil:
	case errors.Is(err, store.ErrFenced), errors.Is(err, store.ErrRestarted):
		a.Fenced(err)
		return false
	case errors.Is(err, store.ErrInvalid) && !a.refused:
		// Callers keep within the limits, so the write or the shard's memory is damaged. The worker's other nodes are not.
		a.refused = true
		a.Logger.Error("the shard refuses a write as invalid: trying it again", "error", err)
	}
	return true
}

// Write repeats a fenced write until it lands. Earlier tries may land again
// after done, so the batch must be harmless to repeat.
func (a *Access) Write(b store.Batch, done func()) { a.repeat(b, func() {}, done) }

// repeat is Write, and tells of each try that fails.
func (a *Access) repeat(b store.Batch, failed, done func()) {
	a.TryWrite(b, func(err error) {
		if err != nil {
			failed()
			a.retry(b, health.Retry, func() { a.repeat(b, failed, done) })
			return
		}
		done()
	})
}

// retry has a write that has failed made again after a pause. A large one also waits until the shard answers an empty one.
func (a *Access) retry(b store.Batch, pause time.Duration, again func()) {
	a.Loop.After(a.Loop.Jitter(pause), func() {
		if b.Size() > MaxPart {
			a.Write(store.Batch{}, again)
		} else {
			again()
		}
	})
}

// longestYield is the longest that WriteYielding leaves the link to others.
const longestYield = 8 * time.Second

// smallWrite deletes a key that no record has. Unlike a read or an empty write, it needs the disk.
var smallWrite = store.Batch{Deletes: [][]byte{{0}}}

// WriteYielding is Write for a copy of tables. A refill has thousands of workers send those to
// one shard, and if each has too little of its link, no write arrives in time. So one that
// is late waits longer each time, while the shard takes a small one. If that fails
// too the fault is another, and the write must go as soon as it is over.
func (a *Access) WriteYielding(b store.Batch, done func()) { a.writeYielding(b, health.Retry, done) }

func (a *Access) writeYielding(b store.Batch, pause time.Duration, done func()) {
	again := func(pause time.Duration) {
		a.retry(b, pause, func() { a.writeYielding(b, pause, done) })
	}
	began := a.Loop.Now()
	a.TryWrite(b, func(err error) {
		switch {
		case err == nil:
			done()
		case a.Loop.Now()-began < health.Stall:
			if a.Refused != nil {
				a.Refused()
			}
			again(health.Retry)
		default:
			a.TryWrite(smallWrite, func(err error) {
				if err != nil {
					again(health.Retry)
					return
				}
				again(min(2*pause, longestYield))
			})
		}
	})
}

// TryRead makes one read of n's record. It fills in q.Partition.
func (a *Access) TryRead(n group.Node, q store.Query, done func(store.Page, error)) {
	if a.Loop.Closed() {
		return
	}
	a.read(n, q, func(p store.Page, err error) {
		a.Scheduler.Charge(p.Size())
		if !a.Loop.Closed() {
			done(p, err)
		}
	})
}

// read calls done even if Loop has been closed.
func (a *Access) read(n group.Node, q store.Query, done func(store.Page, error)) {
	q.Partition, q.Critical = a.Group.Partition(n), a.Critical
	a.Meter.Reads++
	a.Shards.Read(a.Group.Shard(n), q, func(p store.Page, err error) {
		a.Meter.BytesRead += uint64(p.Size())
		done(p, err)
	})
}

// Read repeats a read of n's record until it is answered.
func (a *Access) Read(n group.Node, q store.Query, done func(store.Page)) {
	a.TryRead(n, q, func(p store.Page, err error) {
		if err != nil {
			a.Loop.After(a.Loop.Jitter(health.Retry), func() { a.Read(n, q, done) })
			return
		}
		done(p)
	})
}
