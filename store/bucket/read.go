package bucket

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/store"
)

// StartRead is Read.
func (s *Store) StartRead(q store.Query, done func(store.Page, error)) {
	if err := q.Check(); err != nil {
		done(store.Page{}, err)
		return
	}
	var pg store.Page
	var filled chan error // nil if no value is in a blob
	end := func(err error) {
		if err != nil {
			done(store.Page{}, err)
		} else {
			done(pg, nil)
		}
	}
	s.decide(func() (uint64, error) {
		var entries []entry
		pg, entries = s.partitions[q.Partition].find(q)
		if pg.Boot = s.boot; slices.ContainsFunc(entries, func(e entry) bool { return e.kind == reference }) {
			filled = make(chan error, 1)
			leave := s.space.enter()
			s.tasks.Go(func() {
				ctx, cancel := context.WithTimeout(s.life, patience)
				defer cancel()
				err := s.fill(ctx, &s.folder.values, pg.Items, entries)
				s.locked(leave)
				filled <- cmp.Or(s.Err(), err)
			})
		}
		return 0, nil
	}, func(err error) {
		if err != nil || filled == nil {
			end(err)
		} else {
			go func() { end(<-filled) }()
		}
	})
}

func (s *Store) locked(do func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	do()
}

// fill is [folder.fill]. A value is lost only if the shard is still this run's afterwards, since a later run's collector deletes blobs too.
func (s *Store) fill(ctx context.Context, by *lane, items []store.Item, entries []entry) error {
	lost, err := s.folder.fill(ctx, by, items, entries)
	//guard:bucket-loses-no-value-to-a-later-runs-collector lost => lost && false
	if err == nil && lost {
		return s.checkHead(ctx)
	}
	return err
}

// fill gives items the values that their entries refer to, or [store.LostValue].
func (f *folder) fill(ctx context.Context, by *lane, items []store.Item, entries []entry) (lost bool, _ error) {
	var places []location
	var values []*[]byte
	for i, e := range entries {
		if e.kind == reference {
			places, values = append(places, e.at), append(values, &items[i].Value)
		}
	}
	err := f.fetch(ctx, by, places, func(i int, value []byte) error { *values[i] = value; return nil })
	for _, value := range values {
		if *value == nil {
			lost, *value = true, []byte(store.LostValue)
		}
	}
	return lost, err
}

// bridged is the widest gap between two locations that one request spans.
const bridged = 256 << 10

// fetch gives the bytes at each of some locations to a function, on any goroutines. They are nil if they are missing, or wrong twice.
func (f *folder) fetch(ctx context.Context, by *lane, places []location, take func(i int, found []byte) error) error {
	order := make([]int, len(places))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int {
		return cmp.Or(places[a].object.compare(places[b].object), cmp.Compare(places[a].offset, places[b].offset))
	})
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(atOnce)
	for len(order) > 0 {
		first, n := places[order[0]], 1
		end := first.offset + first.size
		for ; n < len(order) && places[order[n]].object == first.object && places[order[n]].offset <= end+bridged; n++ {
			end = max(end, places[order[n]].offset+places[order[n]].size)
		}
		wanted := order[:n]
		order = order[n:]
		requests.Go(func() error {
			for try := 1; len(wanted) > 0; try++ {
				var body []byte
				err := by.carry(ctx, end-first.offset, func() (err error) {
					body, err = f.loadRange(ctx, first.object.name(), first.offset, end-first.offset)
					return err
				})
				if err != nil && !errors.Is(err, errMissing) {
					return err
				}
				var again []int
				for _, i := range wanted {
					if found := places[i].in(body, first.offset); found == nil && try == 1 {
						again = append(again, i)
					} else if err := take(i, found); err != nil {
						return err
					}
				}
				wanted = again
			}
			return nil
		})
	}
	return requests.Wait()
}

// in returns the location's bytes, given those of its object from an offset on, or nil unless they are right.
func (at location) in(body []byte, offset int) []byte {
	start, end := at.offset-offset, at.offset-offset+at.size
	//guard:bucket-checks-each-value checksum(body[start:end]) != at.sum => false
	if end > len(body) || checksum(body[start:end]) != at.sum {
		return nil
	}
	return body[start:end:end]
}
