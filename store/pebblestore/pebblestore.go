// Package pebblestore is a store in a folder, kept by Pebble.
//
// One goroutine, the committer, makes every change. It takes all the claims and
// writes that are waiting, judges each against its partition's fence in order,
// and commits those that pass as one batch with one fsync. Nothing else moves a
// fence, so the check and the write are a single step.
//
// Pebble shows a batch before it is synced, so readers do not look at Pebble
// directly. They see a partition's view, which the committer replaces after the
// fsync and before it answers; that is the moment at which a change takes
// effect. A view holds the fence and the last item, which is all that most reads
// want. Other reads wait out a commit to their own partition, and no other.
package pebblestore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrybook/mayfly/internal/codec"
	"github.com/ferrybook/mayfly/store"
)

var errClosed = errors.New("pebblestore: closed")

// A Store is a [store.Store]. Its Start methods do the same work without
// blocking: done runs at once or on another goroutine, and must not block.
type Store struct {
	db       *pebble.DB
	lock     io.Closer
	folder   *os.File // nil on a simulated disk
	damage   *damage
	boot     store.Boot
	scanners chan struct{} // bounds the pages being filled at once
	wake     chan struct{} // for the committer
	working  sync.WaitGroup

	index      sync.RWMutex
	partitions map[string]*partition // only those ever claimed

	mu      sync.Mutex
	queue   []change
	stopped chan struct{} // closed when err is set
	err     error
}

type partition struct {
	prefix []byte // of its items' keys
	view   atomic.Pointer[view]
	// synced is held by the committer while Pebble may show unsynced changes.
	synced sync.RWMutex
	next   *view // the committer's: the view after the commit in progress
}

// A view is what is on disk for one partition. It is immutable once published.
type view struct {
	fence store.Fence
	known bool       // whether last is
	last  store.Item // the greatest item; no key if there are no items
	large bool       // last's value is too large to keep here
}

// maxKept is the largest value that a view holds.
const maxKept = 64 << 10

// Open opens the store in dir, or creates it, under a new boot. An error may wrap
// [ErrDamaged].
func Open(dir string) (*Store, error) { return open(dir, vfs.Default) }

func open(dir string, fs vfs.FS, changes ...func(*pebble.Options)) (*Store, error) {
	if err := makeFolder(fs, dir); err != nil {
		return nil, fmt.Errorf("pebblestore: %w", err)
	}
	lock, err := pebble.LockDirectory(dir, fs)
	if err != nil {
		return nil, fmt.Errorf("pebblestore: cannot lock %s; is another process using it? (%w)", dir, err)
	}
	s := &Store{
		lock: lock, damage: newDamage(), boot: store.NewBoot(), partitions: map[string]*partition{},
		scanners: make(chan struct{}, 32), wake: make(chan struct{}, 1), stopped: make(chan struct{}),
	}
	if err := s.openFiles(dir, fs, lock, changes); err != nil {
		s.Close()
		return nil, fmt.Errorf("pebblestore: open %s: %w", dir, err)
	}
	s.working.Go(s.commitLoop)
	s.working.Go(s.scrub)
	if s.folder != nil {
		s.working.Go(s.watchFolder)
	}
	return s, nil
}

func (s *Store) openFiles(dir string, fs vfs.FS, lock *pebble.Lock, changes []func(*pebble.Options)) (err error) {
	if fs == vfs.Default {
		if s.folder, err = os.Open(dir); err != nil {
			return err
		}
		dir, fs = pin(s.folder)
		if _, err := finishSettingAside(dir); err != nil {
			return err
		}
	}
	if err := checkManifest(fs, dir); err != nil {
		return classify(err)
	}
	o := options(fs, lock)
	s.listenForDamage(o)
	for _, change := range changes {
		change(o)
	}
	if s.db, err = pebble.Open(dir, o); err != nil {
		return classify(err)
	}
	if err := countBlobFiles(fs, dir, s.db); err != nil {
		return classify(err)
	}
	if err := s.loadFences(); err != nil {
		return classify(err)
	}
	return nil
}

// makeFolder creates dir, and syncs the folders above it: an fsync saves nothing
// in a folder whose own name is lost with the power.
func makeFolder(fs vfs.FS, dir string) error {
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	for above := fs.PathDir(dir); above != dir; dir, above = above, fs.PathDir(above) {
		f, err := fs.OpenDir(above)
		if err != nil {
			continue // not ours to read, so not of our making
		}
		if err := errors.Join(f.Sync(), f.Close()); err != nil && !errors.Is(err, syscall.EINVAL) {
			return err // EINVAL is from a read-only file system
		}
	}
	return nil
}

// A key in Pebble is fenceTag and a partition's name, or itemTag, the name with
// its length, and the item's key.
const fenceTag, itemTag = 'f', 'i'

func fenceKey(name string) []byte { return append([]byte{fenceTag}, name...) }

func itemPrefix(name string) []byte { return append([]byte{itemTag, byte(len(name))}, name...) }

func (s *Store) loadFences() error {
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: []byte{fenceTag}, UpperBound: []byte{fenceTag + 1}})
	if err != nil {
		return err
	}
	fences, err := readFences(it)
	for name, fence := range fences {
		s.add(name, &view{fence: fence})
	}
	return errors.Join(err, it.Close())
}

// readFences returns the fence of each partition, by name.
func readFences(it *pebble.Iterator) (map[string]store.Fence, error) {
	fences := map[string]store.Fence{}
	for it.SeekGE([]byte{fenceTag}); it.Valid() && it.Key()[0] == fenceTag; it.Next() {
		r := codec.NewReader(it.Value())
		fence := store.Fence{Incarnation: store.Incarnation(r.Uint()), Token: r.Fixed()}
		if r.Err() != nil {
			return nil, fmt.Errorf("fence of %q: %w", it.Key()[1:], r.Err())
		}
		fences[string(it.Key()[1:])] = fence
	}
	return fences, it.Error()
}

func (s *Store) add(name string, v *view) *partition {
	p := &partition{prefix: itemPrefix(name)}
	p.view.Store(v)
	s.index.Lock()
	defer s.index.Unlock()
	s.partitions[name] = p
	return p
}

// unclaimed is the view of a partition that nobody has claimed.
var unclaimed = &view{known: true}

// find returns a partition, which may be nil, and its view.
func (s *Store) find(name string) (*partition, *view) {
	s.index.RLock()
	defer s.index.RUnlock()
	if p := s.partitions[name]; p != nil {
		return p, p.view.Load()
	}
	return nil, unclaimed
}

// setLast copies the item, so that a view never pins the rest of a batch.
func (v *view) setLast(it store.Item) {
	if v.large = len(it.Value) > maxKept; v.large {
		it.Value = nil
	}
	both, n := bytes.Join([][]byte{it.Key, it.Value}, nil), len(it.Key)
	v.known, v.last = true, store.Item{Key: both[:n:n], Value: both[n:len(both):len(both)]}
}

// stop makes every later call fail.
func (s *Store) stop(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err == nil {
		s.err = err
		close(s.stopped)
	}
}

// Stopped is closed when the store is closed, or when a commit has failed. After
// that nobody knows what is on the disk, so the store answers nothing more, and
// must be opened again.
func (s *Store) Stopped() <-chan struct{} { return s.stopped }

// Err returns why the store has stopped, or nil.
func (s *Store) Err() error {
	select {
	case <-s.stopped:
		return s.err
	default:
		return nil
	}
}

// Close ends waiting calls with an unknown outcome, and unlocks the folder.
func (s *Store) Close() error {
	s.stop(errClosed)
	s.working.Wait()
	var err error
	if s.db != nil {
		err = s.db.Close()
	}
	s.folder.Close() // which nothing was written to
	return errors.Join(err, s.lock.Close())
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
