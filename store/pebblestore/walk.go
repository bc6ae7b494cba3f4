package pebblestore

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ferrybook/mayfly/store"
)

// Walk shows v the whole store as it was at one moment, while writes go on. Close
// waits for it, and it ends at v's next return after that.
func (s *Store) Walk(v store.Visitor) error {
	s.mu.Lock()
	err := s.err
	if err == nil {
		s.working.Add(1)
	}
	s.mu.Unlock()
	if err != nil {
		return err
	}
	defer s.working.Done()

	// The iterator may show a batch that is not yet synced. The store could have
	// crashed just after syncing it, so that is a state like any other.
	it, err := s.db.NewIter(nil)
	if err != nil {
		return err
	}
	if err := errors.Join(s.walk(it, v), it.Close()); err != nil {
		return fmt.Errorf("pebblestore: %w", err)
	}
	return nil
}

func (s *Store) walk(it *pebble.Iterator, v store.Visitor) error {
	if err := v.Begin(s.boot); err != nil {
		return err
	}
	fences, err := readFences(it)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(fences)) {
		if err := v.Partition(name, fences[name]); err != nil {
			return err
		}
		prefix := itemPrefix(name)
		for it.SeekGE(prefix); it.Valid() && bytes.HasPrefix(it.Key(), prefix); it.Next() {
			value, err := it.ValueAndErr()
			if err := errors.Join(err, s.Err()); err != nil {
				return err
			}
			if err := v.Item(store.Item{Key: it.Key()[len(prefix):], Value: value}); err != nil {
				return err
			}
		}
		if err := it.Error(); err != nil {
			return err
		}
	}
	return nil
}
