package diskstore

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/store"
)

// ErrDamaged means that the store's files are not what it wrote. Opening it again
// will not help. A disk that is full, forbidden or failing is not damage: nothing
// says that the files are bad, and a new store would fare no better there.
var ErrDamaged = errors.New("the store's files are damaged")

func damagef(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}

// Damaged is closed when a read, the cleaner or the scrub has met damage. The store goes on:
// it may hold the only copy of something, and only reads of the bad values fail.
func (s *Store) Damaged() <-chan struct{} { return s.damage.done }

// Damage returns an error that wraps ErrDamaged, or nil if none has been found.
func (s *Store) Damage() error { return s.damage.get() }

func (s *Store) reportDamage(err error) error {
	s.damage.set(err)
	return err
}

// Most of a store is never read while its groups are well. Damage there would lie in
// wait until other shards had some too, and none could be spared. So the store reads
// all its values, slowly, when it has been opened and then once a day.
const (
	scrubEvery = 24 * time.Hour
	// It rests for scrubRest after each scrubBytes, which makes 5 MB/s at most.
	scrubBytes = 256 << 10
	scrubRest  = 50 * time.Millisecond
)

func (s *Store) scrubLoop() {
	for s.scrub(scrubRest); s.rest(scrubEvery); s.scrub(scrubRest) {
		// The checkpoint and the log's frames are read only by a restart. Rather than
		// check them, make them needless.
		s.cleaner.renew.Store(true)
	}
}

// scrub reads every value, until it meets damage.
func (s *Store) scrub(rest time.Duration) {
	s.mu.Lock()
	names := slices.Collect(maps.Keys(s.partitions))
	s.mu.Unlock()
	slices.Sort(names)
	read := 0
	for _, name := range names {
		for q, more := (store.Query{Partition: name, MaxBytes: scrubBytes}), true; more; {
			page, _ := s.scan(q) // which reports damage; after any other failure, go on to the next partition
			more = page.More
			if more {
				q.From = store.After(page.Items[len(page.Items)-1].Key)
			}
			for read += page.Size(); read >= scrubBytes; read -= scrubBytes {
				s.rest(rest)
			}
			if s.Err() != nil || s.Damage() != nil {
				return
			}
		}
	}
}
