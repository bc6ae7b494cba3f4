// Package bucket keeps a shard in an S3 bucket, and nothing on its machine. It has been tested
// against versitygw, and has never run on a cloud. journal/decisions/bucket.md has the reasons for its design.
//
// # The objects
//
// Each opening of a shard is a run, and has a log of its own. Under the shard's name there are
//
//	head             the latest run, and the checkpoint: a root, and the place in one log from which to go on
//	log/RUN/SLOT     a stretch of that run's log or, if it is empty, a seal
//	data/RUN-NUMBER  a blob of bulky values, a pack of pages, or a root that lists every partition's fence and pages
//
// Only the head is ever replaced. The pages are all in memory too. They hold the keys, the small values, and where the others lie.
//
// # The rules
//
// Package internal/verify/model/bucket checks these. None rests on a clock.
//
//  1. Calls are judged in one order. Each slot repeats all of the log that is unconfirmed, and names the slot that it
//     builds on. So whichever lands first confirms every call in it.
//  2. A slot is only ever created, and at most a [window] beyond the highest that is confirmed. Other bytes under its name stop the store.
//  3. Each answer waits for a read of the head, begun after its call came, to show this run's. Reads and refusals rest only on what is confirmed.
//  4. A new run first raises the head's. It then seals a whole window after the last log's last data, which that run can never pass.
//     It serves once it has published a checkpoint of what it found.
//  5. An object is deleted only after a checkpoint that does without it has been published. A seal never is, since its name could be created again.
package bucket

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/store"
)

var (
	// ErrTaken means that another process has opened the shard.
	ErrTaken = errors.New("another process has taken the shard over")
	// ErrWentBack means that the bucket shows a head that had been replaced, or none.
	ErrWentBack = errors.New("the bucket has gone back, or has been emptied")
	// ErrDamaged means that an object which the shard cannot do without is missing or wrong.
	ErrDamaged = errors.New("the shard's objects are damaged")

	errClosed = errors.New("the store is closed")
)

// A Store is a [store.Store]. Its Start methods do the same work without
// blocking: done runs at once or on another goroutine, and must not block.
type Store struct {
	folder *folder
	sizes  sizes
	boot   store.Boot
	run    uint64
	draft  bool // it has no head yet, and so needs no log: see [Create]

	life  context.Context
	stop  context.CancelCauseFunc
	tasks sync.WaitGroup

	toSend, toStage, toSave bell
	held                    atomic.Bool

	mu         sync.Mutex
	partitions partitions
	log        log
	heads      heads
	steps      steps
	waiters    []waiter
	staged     []bulkyWrite
	space      space
}

// sizes are what tests make small. No format depends on them.
type sizes struct {
	bulk   int // the least bytes of a batch that goes to a blob
	object int // at which a blob or a pack is full
	tail   int // of unconfirmed log, beyond which calls are refused
	// A checkpoint is due after so many bytes of log, so long, or at least so many slots.
	slots, logBytes int
	saveEvery       time.Duration
	ripe, cold      time.Duration // see [collector.choose] and [collector.relocate]
}

var usualSizes = sizes{bulk: 32 << 10, object: 8 << 20, tail: 2 << 20, slots: 64, logBytes: 32 << 20, saveEvery: 30 * time.Second, ripe: time.Minute, cold: 10 * time.Minute}

// Open takes over the shard with a name at an s3:// URL, or creates it. It has a new boot, and whoever had it open stops.
func Open(ctx context.Context, url, name string) (*Store, error) {
	f, err := dial(ctx, url, name)
	if err != nil {
		return nil, err
	}
	return open(ctx, f, usualSizes)
}

func open(ctx context.Context, f *folder, z sizes) (*Store, error) {
	s := newStore(f, z)
	if err := s.takeOver(ctx); err != nil {
		s.Close()
		return nil, fmt.Errorf("%s: %w", f.place, err)
	}
	s.tasks.Go(s.keepSending)
	s.tasks.Go(s.keepStaging)
	s.tasks.Go(s.keepSaving)
	return s, nil
}

func newStore(f *folder, z sizes) *Store {
	s := &Store{folder: f, sizes: z, boot: store.NewBoot(), partitions: partitions{}, space: newSpace()}
	s.toSend, s.toStage, s.toSave = make(bell, 1), make(bell, 1), make(bell, 1)
	s.life, s.stop = context.WithCancelCause(context.Background())
	return s
}

// A bell wakes one goroutine.
type bell chan struct{}

func (b bell) ring() {
	select {
	case b <- struct{}{}:
	default:
	}
}

func (b bell) await(ctx context.Context) (rung bool) {
	select {
	case <-b:
		return true
	case <-ctx.Done():
		return false
	}
}

// Stopped is closed once the store answers no more calls.
func (s *Store) Stopped() <-chan struct{} { return s.life.Done() }

// Err says why, and is nil until then.
func (s *Store) Err() error {
	if cause := context.Cause(s.life); cause != nil {
		return fmt.Errorf("%s: %w", s.folder.place, cause)
	}
	return nil
}

// Close ends the store's own work. Calls under way have an unknown outcome.
func (s *Store) Close() error {
	s.mu.Lock()
	s.stop(errClosed) // under the lock, so that no call adds a task after this
	s.mu.Unlock()
	s.tasks.Wait()
	//guard:bucket-that-has-gone-back-is-marked false
	if errors.Is(s.Err(), ErrWentBack) {
		s.markLoss()
	}
	s.folder.close()
	return nil
}

// ServerBoot returns what all the shard's runs share, and no copy under another name has. The bucket has lost nothing between them.
func (s *Store) ServerBoot(store.Boot) store.Boot {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.folder.bootOf(s.heads.last.id)
}

// Hold says whether to put off checkpoints, and so all deleting. That is for as long as these may be the wrong objects, which an operator will replace.
func (s *Store) Hold(held bool) {
	s.held.Store(held)
	s.toSave.ring()
}

// Delay has each later request to the bucket first wait for as long as a function says.
func (s *Store) Delay(draw func() time.Duration) { s.folder.delay.Store(&draw) }

// Requests returns how many the store has sent, by kind: put, get, list and delete.
func (s *Store) Requests() map[string]uint64 { return s.folder.requests() }

// Together calls start. Calls that begin together share a slot anyway.
func (s *Store) Together(start func()) { start() }

// Claim implements [store.Store].
func (s *Store) Claim(ctx context.Context, b store.Bid) (store.Claim, error) {
	return store.Await(ctx, func(done func(store.Claim, error)) { s.StartClaim(b, done) })
}

// Write implements [store.Store].
func (s *Store) Write(ctx context.Context, c store.Claim, b store.Batch) error {
	return await(ctx, func(done func(error)) { s.StartWrite(c, b, done) })
}

// Read implements [store.Store].
func (s *Store) Read(ctx context.Context, q store.Query) (store.Page, error) {
	return store.Await(ctx, func(done func(store.Page, error)) { s.StartRead(q, done) })
}

func await(ctx context.Context, start func(done func(error))) error {
	_, err := store.Await(ctx, func(done func(struct{}, error)) { start(func(err error) { done(struct{}{}, err) }) })
	return err
}
