package diskstore

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/ferrybook/mayfly/store"
)

// A frozen partition is one as it was at some moment.
type frozen struct {
	name  string
	fence store.Fence
	index index
}

// freeze returns every partition, in no order. The caller holds mu or committing.
func (s *Store) freeze() []frozen {
	all := make([]frozen, 0, len(s.partitions))
	var room index // commits wait, so many small indexes share an allocation
	for name, p := range s.partitions {
		if len(room) < len(p.index) {
			room = make(index, max(len(p.index), 1024))
		}
		n := copy(room, p.index)
		all, room = append(all, frozen{name, p.fence, room[:n:n]}), room[n:]
	}
	return all
}

// Partitions makes the store a [store.Lister].
func (s *Store) Partitions(context.Context) ([]string, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.partitions)), s.Err()
}

func byName(a, b frozen) int { return strings.Compare(a.name, b.name) }

// Walk shows v the whole store as it was at one moment, while writes go on. The files of that
// moment are kept as they are until it ends. Close waits for it, and it ends at v's next return after that.
func (s *Store) Walk(v store.Visitor) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.working.Done()

	s.mu.Lock()
	all, segments := s.freeze(), slices.Collect(maps.Values(s.space.segments))
	for _, seg := range segments {
		seg.walks++
	}
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, seg := range segments {
			seg.walks--
		}
	}()

	slices.SortFunc(all, byName)
	err := v.Begin(s.boot)
	for i := 0; i < len(all) && err == nil; i++ {
		err = s.walk(all[i], v)
	}
	if err != nil {
		return fmt.Errorf("diskstore: %w", err)
	}
	return nil
}

func (s *Store) walk(p frozen, v store.Visitor) error {
	if err := v.Partition(p.name, p.fence); err != nil {
		return err
	}
	var next []byte
	ahead := func(yield func(store.Sketch) bool) {
		for key, at := range p.index.from(next) {
			if !yield(store.Sketch{Key: key, Size: int(at.size), Sum: at.sum}) {
				return
			}
		}
	}
	skipper, _ := v.(store.Skipper)
	skip := 0
	for key, at := range p.index.from(nil) {
		if next = key; skip == 0 && skipper != nil {
			var err error
			if skip, err = skipper.Skip(key, ahead); cmp.Or(err, s.Err()) != nil {
				return cmp.Or(err, s.Err())
			}
		}
		if skip > 0 {
			skip--
			continue
		}
		item := []store.Item{{Key: key}}
		if err := cmp.Or(s.Err(), s.readOrLose(p.name, item, []location{at})); err != nil {
			return err
		}
		if err := v.Item(item[0]); err != nil {
			return err
		}
	}
	return nil
}

// sortedNames returns the names of the partitions.
func (s *Store) sortedNames() []string {
	names, _ := s.Partitions(context.Background())
	slices.Sort(names) // which takes too long to hold up commits for
	return names
}
