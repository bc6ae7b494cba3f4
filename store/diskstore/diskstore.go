// Package diskstore is a store in a folder. It writes most bytes once, and takes little
// more room than its items need. journal/decisions/engine.md says why it is not a library.
//
// # The files
//
// The log is a series of files of [frames]. A frame is one commit: the fences that were
// raised, and the keys that were put and deleted. Small values lie in the frame itself.
// Those of a bulky batch are first synced to a blob file, and the frame says where. The
// checkpoint lists every fence and key, and where each value lies, as of the start of one
// log file. So the checkpoint and the log from there on are the whole truth, and no other
// file is ever searched: a deleted key cannot come back, and a fence cannot be lost.
//
// In memory, each partition has its fence and an [index] of its keys. Values are read from
// the files, and checked against the checksums in the index.
//
// # The rules
//
//  1. Fences and indexes change only by applying a frame that has been synced, in the same
//     way as it is applied after a restart. So a read shows nothing that is not on disk.
//  2. A frame is written only once all before it are synced. So only the last can be torn,
//     and a bad frame with a good one after it is damage.
//  3. A frame names only values that are synced, in files whose names are synced.
//  4. Room is reused, and a file removed, only when no index, reader or waiting write holds a
//     value there. By the first rule, no restart can then find a key that leads to it.
//  5. After a failed write or sync, nobody knows what is on the disk, and the store stops.
package diskstore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/store"
)

var errClosed = errors.New("diskstore: closed")

// A Store is a [store.Store]. Its Start methods do the same work without
// blocking: done runs at once or on another goroutine, and must not block.
type Store struct {
	folder   folder
	sizes    sizes
	boot     store.Boot
	stopped  *latch
	working  sync.WaitGroup
	closing  sync.Once
	scanners chan struct{} // bounds the pages being filled at once

	toCommit queue
	toStage  queue // bulky writes, whose values go to blob files first

	// committing is held from judging changes until their frame has been applied. Fences and
	// indexes change only under it and mu together, so either is enough to read them.
	committing sync.Mutex
	log        log
	marker     *Marker

	// staging is held while values are written to blob files.
	staging  sync.Mutex
	nextBlob fileID
	stage    []byte // a buffer

	// mu is never held during a system call.
	mu           sync.Mutex
	partitions   partitions // only those ever claimed
	space        space
	lost         losses
	lossesFound  int64
	failedProbes int64
	unchecked    map[string]bool // see [Doubts]

	room    room
	cleaner cleaner
	scrubs  scrubs
}

type partitions map[string]*partition

type partition struct {
	fence   store.Fence
	index   index
	version uint64 // counts the changes to the index
	// last is the value of the greatest key, or nil. Where it is read at all, it is read often.
	last  []byte
	keeps int // for so many more writes
}

// sizes are what tests make small. No format depends on them.
type sizes struct {
	logFile, blobFile int64
	bulk              int   // see [sizes.bulky]
	gap               int   // the least room between live values that is worth filling
	slack             int64 // garbage that is never worth any work
	reserve           int64 // room for cleaning, besides that for a checkpoint
	checkpointFrame   int
	stageRest         time.Duration // see isTrickle
}

var usualSizes = sizes{logFile: 16 << 20, blobFile: 32 << 20, bulk: 4 << 10, gap: 48 << 10, slack: 2 << 20, reserve: 4 << 20, checkpointFrame: 1 << 20, stageRest: 25 * time.Millisecond}

// Open opens the store in dir, or creates it, under a new boot. An error may wrap
// [ErrDamaged], and then no file has been changed.
func Open(dir string) (*Store, error) {
	f, err := openFolder(dir)
	if err != nil {
		return nil, fmt.Errorf("diskstore: %w", err)
	}
	s, err := open(f, usualSizes)
	if err != nil {
		return nil, fmt.Errorf("diskstore: open %s: %w", dir, err)
	}
	f.inUse.Store(true)
	s.room.device = f.device()
	s.working.Go(s.cleanLoop)
	s.working.Go(func() { s.scrubLoop(scrubEvery) })
	s.working.Go(func() { s.watch(f) })
	return s, nil
}

// open returns a store that answers calls, and does nothing of its own accord.
func open(f folder, sizes sizes) (*Store, error) {
	s, err := recoverStore(f, sizes)
	if err != nil {
		f.close()
		return nil, err
	}
	//guard:disk-in-doubt-until-partition-has-been-read-through skip
	s.doubtAll()
	s.working.Go(func() { s.toCommit.serve(s.stopped, s.commitAll) })
	s.working.Go(func() { s.toStage.serve(s.stopped, s.stageAll) })
	return s, nil
}

func newStore(f folder, sizes sizes) *Store {
	s := &Store{
		folder: f, sizes: sizes, boot: store.NewBoot(),
		stopped: newLatch(), scanners: make(chan struct{}, 32),
		toCommit: newQueue(), toStage: newQueue(), nextBlob: firstBlob,
		partitions: partitions{}, lost: losses{}, unchecked: map[string]bool{}, space: space{segments: map[fileID]*segment{}},
	}
	s.room.disk.Store(f.whole())
	return s
}

// fail stops the store for a write or a sync that has failed, and returns why it has stopped.
func (s *Store) fail(err error) error {
	s.stopped.set(fmt.Errorf("diskstore: %w", err))
	return s.Err()
}

// Stopped is closed when the store is closed, or when a write to its disk has failed. It
// then answers nothing more, and must be opened again.
func (s *Store) Stopped() <-chan struct{} { return s.stopped.done }

// Err returns why the store has stopped, or nil.
func (s *Store) Err() error { return s.stopped.get() }

// enter counts the caller as working, unless the store has stopped.
func (s *Store) enter() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.Err(); err != nil {
		return err
	}
	s.working.Add(1)
	return nil
}

// rest waits, and reports whether the store is still running.
func (s *Store) rest(d time.Duration) bool {
	select {
	case <-s.Stopped():
		return false
	case <-time.After(d):
		return true
	}
}

// Close ends waiting calls with an unknown outcome, and unlocks the folder.
func (s *Store) Close() (err error) {
	s.closing.Do(func() {
		s.vouch() // nothing is lost if this fails
		s.mu.Lock()
		s.stopped.set(errClosed)
		s.mu.Unlock()
		s.working.Wait()
		err = s.closeFiles()
	})
	return err
}

func (s *Store) closeFiles() error { return errors.Join(s.closeSegments(), s.folder.close()) }

func (s *Store) closeSegments() (err error) {
	for _, seg := range s.space.segments {
		err = errors.Join(err, seg.file.Close())
	}
	for _, seg := range s.space.spares {
		err = errors.Join(err, seg.file.Close())
	}
	return err
}

func (s *Store) Claim(ctx context.Context, b store.Bid) (store.Claim, error) {
	return store.Await(ctx, func(done func(store.Claim, error)) { s.StartClaim(b, done) })
}

func (s *Store) Write(ctx context.Context, c store.Claim, b store.Batch) error {
	_, err := store.Await(ctx, func(done func(any, error)) { s.StartWrite(c, b, func(err error) { done(nil, err) }) })
	return err
}

func (s *Store) Read(ctx context.Context, q store.Query) (store.Page, error) {
	return store.Await(ctx, func(done func(store.Page, error)) { s.StartRead(q, done) })
}

// A latch keeps the first error that it is given.
type latch struct {
	once sync.Once
	done chan struct{} // closed when err is set
	err  error
}

func newLatch() *latch { return &latch{done: make(chan struct{})} }

func (l *latch) set(err error) {
	l.once.Do(func() {
		l.err = err
		close(l.done)
	})
}

func (l *latch) get() error {
	select {
	case <-l.done:
		return l.err
	default:
		return nil
	}
}
