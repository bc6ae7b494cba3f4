package bucket

import (
	"context"
	"errors"
	"math"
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
}

// stage takes a write, unless it is sure to be refused. It is judged once its blob is stored.
func (s *Store) stage(w bulkyWrite) (taken bool) {
	s.mu.Lock()
	if fence, _ := s.partitions[w.claim.Partition].latest(); s.life.Err() != nil || fence.Admit(s.boot, w.claim) != nil {
		s.mu.Unlock()
		return false
	}
	waiting := 0
	for _, other := range s.staged {
		waiting += other.batch.Size()
	}
	if waiting > blobsAtOnce*max(s.sizes.object, store.MaxBatch) && !s.draft {
		s.mu.Unlock()
		w.done(errBehind)
		return true
	}
	s.staged = append(s.staged, w)
	s.mu.Unlock()
	s.toStage.ring()
	return true
}

func (s *Store) keepStaging() {
	places := make(chan struct{}, blobsAtOnce)
	for s.toStage.await(s.life) {
		places <- struct{}{}
		writes := s.takeStaged()
		s.tasks.Go(func() {
			defer func() { <-places }()
			s.upload(writes)
		})
		clock.Sleep(s.life, blobGap)
	}
	for writes := s.takeStaged(); len(writes) > 0; writes = s.takeStaged() {
		for _, w := range writes {
			w.done(s.Err())
		}
	}
}

// takeStaged returns the writes for the next blob.
func (s *Store) takeStaged() (writes []bulkyWrite) {
	s.mu.Lock()
	defer s.mu.Unlock()
	n := 0
	for size := 0; n < len(s.staged) && size < s.sizes.object; n++ {
		size += s.staged[n].batch.Size()
	}
	writes = s.staged[:n:n]
	if s.staged = append([]bulkyWrite(nil), s.staged[n:]...); len(s.staged) > 0 {
		s.toStage.ring()
	}
	return writes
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
		err := r.s.store(r.ctx, b)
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
