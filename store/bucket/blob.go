package bucket

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/store"
)

// This file puts the values of bulky writes into blobs, so that the log neither repeats them nor keeps them in memory.

const (
	// blobGap is the least time between two blobs. With the slots, that leaves a few PUTs a second for checkpoints.
	blobGap = 35 * time.Millisecond
	// blobsAtOnce bounds those that are on their way, and as many again may wait.
	blobsAtOnce = 8
)

type bulkyWrite struct {
	claim store.Claim
	batch store.Batch
	done  func(error)
	came  time.Time
}

// stage takes a write, unless it is sure to be refused. It is judged once its blob is stored.
func (s *Store) stage(w bulkyWrite) (taken bool) {
	s.mu.Lock()
	if fence, _ := s.partitions[w.claim.Partition].latest(); s.life.Err() != nil || fence.Admit(s.boot, w.claim) != nil {
		s.mu.Unlock()
		return false
	}
	if s.stagedBytes() > blobsAtOnce*max(s.sizes.object, store.MaxBatch) && !s.draft {
		s.mu.Unlock()
		w.done(errBehind)
		return true
	}
	s.staged = append(s.staged, w)
	s.mu.Unlock()
	s.toStage.ring()
	return true
}

// stagedBytes needs mu.
func (s *Store) stagedBytes() (n int) {
	for _, w := range s.staged {
		n += w.batch.Size()
	}
	return n
}

func (s *Store) keepStaging() {
	places, lane := make(chan struct{}, blobsAtOnce), &s.folder.blobs
	for s.toStage.await(s.life) {
		places <- struct{}{}
		var size int
		s.locked(func() { size = min(s.stagedBytes(), s.sizes.object, lane.width()/2) })
		leave, err := lane.enter(s.life, size)
		if err != nil {
			break
		}
		writes, stale, hasMore := s.takeStaged(size)
		for _, w := range stale {
			w.done(errTooSlow)
		}
		s.tasks.Go(func() {
			defer func() { <-places }()
			defer leave(hasMore)
			s.upload(writes)
		})
		clock.Sleep(s.life, blobGap)
	}
	var left []bulkyWrite
	s.locked(func() { left, s.staged = s.staged, nil })
	for _, w := range left {
		w.done(s.Err())
	}
}

// takeStaged returns the writes for a blob of about a size, and those whose callers have long given up. As in a [lane], the latest go first.
func (s *Store) takeStaged(size int) (writes, stale []bulkyWrite, hasMore bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	from, to := 0, len(s.staged)
	for ; to > 0 && size > 0; to-- {
		size -= s.staged[to-1].batch.Size()
	}
	for from < to && !s.draft && time.Since(s.staged[from].came) > patience {
		from++
	}
	writes, stale = s.staged[to:], s.staged[:from]
	if s.staged = slices.Clone(s.staged[from:to]); len(s.staged) > 0 {
		s.toStage.ring()
	}
	return writes, stale, len(s.staged) > 0
}

func (s *Store) upload(writes []bulkyWrite) {
	if len(writes) == 0 {
		return
	}
	b, staged := s.newBundle(), make([][]location, len(writes))
	defer s.release(b.id)
	for i, w := range writes {
		for _, it := range w.batch.Puts {
			staged[i] = append(staged[i], b.add(it.Value))
		}
	}
	err := s.store(s.life, b)
	for i, w := range writes {
		if err != nil {
			w.done(err)
		} else {
			s.decide(func() (uint64, error) { return s.judge(w.claim, entriesOf(w.batch, staged[i])) }, w.done)
		}
	}
}

// A bundle is a blob, a pack or a root in the making.
type bundle struct {
	id   objectID
	body []byte
}

// newBundle begins one, which the collector spares until it is released.
func (s *Store) newBundle() *bundle {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.space.numbered++
	id := objectID{s.run, s.space.numbered}
	s.space.pinned[id] = math.MaxUint64
	return &bundle{id: id}
}

// release leaves an object to the collector, once all that has been logged so far is confirmed.
func (s *Store) release(id objectID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	//guard:bucket-spares-a-blob-until-its-write-is-confirmed s.log.end() => 0
	s.space.pinned[id] = s.log.end()
}

func (b *bundle) add(value []byte) location {
	b.body = append(b.body, value...)
	return location{b.id, len(b.body) - len(value), len(value), checksum(value)}
}

func (s *Store) store(ctx context.Context, b *bundle) error {
	s.mu.Lock()
	s.space.note(b.id, len(b.body)) // even if it fails, since it may land
	s.mu.Unlock()
	err := s.folder.create(ctx, b.id.name(), b.body)
	if errors.Is(err, ErrTaken) {
		s.stop(err)
	}
	return err
}

// A bundler stores many values in bundles of the usual size, a few at a time.
type bundler struct {
	s      *Store
	ctx    context.Context
	bytes  int // in all
	next   *bundle
	stored []func() // to call once that is

	places  chan struct{}
	uploads sync.WaitGroup
	mu      sync.Mutex
	err     error
}

func (s *Store) newBundler(ctx context.Context) *bundler {
	return &bundler{s: s, ctx: ctx, places: make(chan struct{}, blobsAtOnce/2)}
}

// add calls stored, on any goroutine, once the value is.
func (r *bundler) add(value []byte, stored func(location)) {
	if r.next == nil {
		r.next = r.s.newBundle()
	}
	at := r.next.add(value)
	r.bytes += len(value)
	if r.stored = append(r.stored, func() { stored(at) }); len(r.next.body) >= r.s.sizes.object {
		r.flush()
	}
}

func (r *bundler) flush() {
	b, stored := r.next, r.stored
	if r.next, r.stored = nil, nil; b == nil {
		return
	}
	r.places <- struct{}{}
	r.uploads.Go(func() {
		defer func() { <-r.places }()
		defer r.s.release(b.id)
		err := r.s.folder.chores.carry(r.ctx, len(b.body), func() error { return r.s.store(r.ctx, b) })
		r.mu.Lock()
		defer r.mu.Unlock()
		if err != nil {
			r.err = err
			return
		}
		for _, f := range stored {
			f()
		}
	})
}

// finish returns once all is stored, or has failed.
func (r *bundler) finish() error {
	r.flush()
	r.uploads.Wait()
	return r.err
}
