package record

import (
	"github.com/ferrybook/mayfly/internal/base/memory"
	"github.com/ferrybook/mayfly/store"
)

// A Source is a log, as a Queue sees it. Its writes may land in any order, and any number of times.
type Source interface {
	// Next returns the write to make now, if it has one that there is room for.
	Next(Room) (w Write, ok bool)
	// Needs reports whether a write is still waited for. Once it is not, it never is again.
	Needs(Ticket) bool
	// HasRoom reports whether the source has few enough writes under way for one more.
	HasRoom() bool
	// Ended is told once of each write, unless the claim has fallen. An error means that the outcome is unknown.
	Ended(Ticket, error)
}

// A Write is a batch, and what its source is to be told of it.
type Write struct {
	store.Batch
	Ticket Ticket
	Urgent bool // an election waits for it
}

// A Ticket names a write to its source. A queue only hands it back.
type Ticket struct {
	Sequence, Test uint64
	Parts, Bytes   int32
}

// A Feed ties a source to the queue of its shard.
type Feed struct {
	access *Access
	source Source
	queue  *Queue
	ready  bool
	held   bool
}

// Feed returns the feed of a source that writes under a's claim.
func (a *Access) Feed(s Source) *Feed {
	q := a.Queue
	if q == nil {
		q = NewQueue(QueueConfig{Loop: a.Loop, Shard: a.Group.Shard(a.Self), Shards: a.Shards, Scheduler: a.Scheduler, Latency: a.Latency})
	}
	return &Feed{access: a, source: s, queue: q}
}

// Ready has the source asked for its next write, as a rule at the end of this turn.
func (f *Feed) Ready() {
	if !f.ready {
		f.ready, f.queue.ready = true, append(f.queue.ready, f)
		f.queue.arm()
	}
}

// Scratch returns memory for the write that Next is about to return. It is used again once that write has Ended.
func (f *Feed) Scratch() *Scratch { return &f.queue.scratch }

// A Scratch is the memory of one turn's writes.
type Scratch struct {
	memory.Chunks
	items []store.Item
}

// Puts returns a list of one item.
func (s *Scratch) Puts(item store.Item) []store.Item {
	s.items = append(s.items, item)
	return s.items[len(s.items)-1 : len(s.items) : len(s.items)]
}

func (s *Scratch) reset() {
	s.Reset()
	clear(s.items)
	s.items = s.items[:0]
}
