package dynamo

import (
	"context"
	"maps"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/store"
)

// A group that falls asleep makes no more claims, so none starts a sweep. Whoever has deleted from
// a partition therefore sweeps it once the writes have stopped, and takes its own uploads too.

const (
	// quietTime is how long the writes must have stopped.
	quietTime = 20 * time.Second
	// A partition that only dozes is swept for at most one part in so many of the time.
	sweepShare = 100
)

// A litter is what a writer may have left in the bucket.
type litter struct {
	incarnation store.Incarnation // of the last write that has succeeded
	// settled holds the uploads to which no new reference can appear. Their write was never sent, or
	// a write has succeeded since it was, so that it has either landed or names a head that is gone.
	settled map[string]bool
	unswept bool // something has been deleted since the last sweep began
	timer   *time.Timer
	rest    time.Duration // that the last sweep has earned
}

func objectsOf(changes []change) (objects []string) {
	for _, c := range changes {
		if c.object != "" {
			objects = append(objects, c.object)
		}
	}
	return objects
}

func (l *litter) settle(objects []string) {
	if l.settled == nil {
		l.settled = map[string]bool{}
	}
	for _, object := range objects {
		l.settled[object] = true
	}
}

// abandonUploads is told of changes that will never be sent.
func (s *Store) abandonUploads(partition string, changes []change) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writerOf(partition).litter.settle(objectsOf(changes))
}

func (s *Store) settledUploads(partition string) map[string]bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if w := s.writers[partition]; w != nil {
		return maps.Clone(w.litter.settled)
	}
	return nil
}

// noteWrite follows each write that has succeeded.
func (s *Store) noteWrite(w *writer, c store.Claim, deletes bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	l := &w.litter
	l.settle(w.uploads)
	w.uploads = nil
	if l.incarnation != c.Incarnation { // any sweep takes the objects of earlier ones
		l.incarnation = c.Incarnation
		present := stem(s.boot, c.Incarnation)
		maps.DeleteFunc(l.settled, func(object string, _ bool) bool { return object < present })
	}
	if deletes || l.unswept {
		s.sweepLater(c.Partition, l)
	}
}

// sweepLater is called under s.mu.
func (s *Store) sweepLater(partition string, l *litter) {
	l.unswept = true
	if wait := max(s.quiet, l.rest); l.timer == nil {
		l.timer = time.AfterFunc(wait, func() { s.start(func() { s.sweepLitter(s.life, partition, l) }) })
	} else {
		l.timer.Reset(wait)
	}
}

// sweepLitter sweeps a partition if that is due, and no successor has taken it on.
func (s *Store) sweepLitter(ctx context.Context, partition string, l *litter) {
	s.mu.Lock()
	due, own := l.unswept, l.incarnation
	l.unswept = false
	s.mu.Unlock()
	if !due {
		return
	}
	began := time.Now()
	h, err := s.table.head(ctx, partition)
	if err == nil && h.Incarnation == own {
		err = s.Sweep(ctx, partition)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	l.rest = min(sweepShare*time.Since(began), time.Hour)
	if !s.swept(partition, err) {
		s.sweepLater(partition, l)
	}
}

// Tidy makes the sweeps that were waiting for quiet, for a process that has made its last write and is about to end.
func (s *Store) Tidy(ctx context.Context) {
	s.mu.Lock()
	writers := maps.Clone(s.writers)
	s.mu.Unlock()
	var sweeps errgroup.Group
	sweeps.SetLimit(16)
	for partition, w := range writers {
		sweeps.Go(func() error { s.sweepLitter(ctx, partition, &w.litter); return nil })
	}
	sweeps.Wait()
}

// stopSweeps follows the end of all tasks.
func (s *Store) stopSweeps() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, w := range s.writers {
		if w.litter.timer != nil {
			w.litter.timer.Stop()
		}
	}
}
