package pebblestore

import (
	"bytes"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// Most of a store is never read while its groups are well. Damage there would lie in
// wait until other shards had some too, and none could be spared. So the store reads
// all of itself, slowly, when it has been opened and then once a day.
const (
	scrubEvery = 24 * time.Hour
	// A step reads scrubBytes and then rests for scrubRest, which makes 5 MB/s at most.
	scrubBytes = 256 << 10
	scrubRest  = 50 * time.Millisecond
)

func (s *Store) scrub() {
	var from []byte
	for rest := scrubRest; s.Damage() == nil; {
		select {
		case <-s.stopped:
			return
		case <-time.After(rest):
		}
		next, err := s.scrubStep(from)
		if pebble.IsCorruptionError(err) {
			s.damage.report(err)
		}
		from, rest = next, scrubRest
		if from == nil {
			rest = scrubEvery
		}
	}
}

// scrubStep reads on from a key, and returns the next one, or nil if it can go no further.
func (s *Store) scrubStep(from []byte) (next []byte, _ error) {
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: from})
	if err != nil {
		return nil, err
	}
	read := 0
	for it.First(); it.Valid() && read < scrubBytes; it.Next() {
		read += len(it.Key()) + len(it.Value())
	}
	if it.Valid() {
		next = bytes.Clone(it.Key())
	}
	return next, errors.Join(it.Error(), it.Close())
}
