package dynamo

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/store"
)

// errOvertaken means that the partition changed too much during a read.
var errOvertaken = errors.New("dynamo: read overtaken by writes")

// Read implements [store.Store]. A read is three requests or more, one after another, and
// nothing but a limiter bounds how many are made. It is admitted whole, since to refuse its
// last request would waste the others.
func (s *Store) Read(ctx context.Context, q store.Query) (store.Page, error) {
	if err := q.Check(); err != nil {
		return store.Page{}, err
	}
	var page store.Page
	var found []change
	err := s.reads.Do(ctx, func(ctx context.Context) (err error) {
		page, found, err = s.readTable(ctx, q)
		return err
	})
	if err != nil {
		return store.Page{}, err
	}
	erased := page.Incarnation == store.LastIncarnation
	if !q.KeysOnly {
		err = s.bucket.fill(ctx, q.Partition, found, page.Items)
	}
	// The eraser reads a value or two before it deletes them. One whose object is gone must not keep it from that.
	if LacksObject(err) && erased && len(found) == 1 {
		err = nil
	}
	if err == nil && erased && len(page.Items) <= 1 && len(q.From)+len(q.To) == 0 {
		// No later claim will start a sweep. The eraser reads until it finds nothing but
		// the one item that it may leave, so it is not told that while rows or objects are left.
		err = s.awaitSweep(ctx, q.Partition)
	}
	if err != nil {
		return store.Page{}, err
	}
	return page, nil
}

// readTable returns a page without its values, and where those are.
func (s *Store) readTable(ctx context.Context, q store.Query) (_ store.Page, found []change, _ error) {
	h, err := s.table.head(ctx, q.Partition)
	if err != nil {
		return store.Page{}, nil, err
	}
	var more bool
	for overtaken := false; len(q.To) == 0 || string(q.From) < string(q.To); overtaken = true {
		if found, more, err = s.find(ctx, q, &h, overtaken); !errors.Is(err, errOvertaken) {
			break
		}
	}
	page := store.Page{Boot: s.boot, Incarnation: h.Incarnation, More: more}
	for _, c := range found {
		page.Items = append(page.Items, store.Item{Key: []byte(c.key)})
	}
	return page, found, err
}

// find answers q as of the last head that it reads, which it leaves in h. It
// begins with a head in h that was read before the call.
//
// The rows are read between heads, and may be from any mix of moments. But a row
// can differ from the last head's view of its key only through a change that was
// in the head at some time since the first. Unless one came and went between two
// heads, all of those have been seen, and the latest for each key overrules its row.
//
// A read that has been overtaken makes shorter scans, and goes on reading the head during each.
func (s *Store) find(ctx context.Context, q store.Query, h *head, overtaken bool) (found []change, more bool, err error) {
	view := map[string]change{}
	note := func() {
		for _, c := range h.changes {
			view[c.key] = c
		}
	}
	look := func() (err error) {
		before := h.serial
		if *h, err = s.table.head(ctx, q.Partition); err != nil {
			return err
		}
		if h.shed > before {
			return errOvertaken
		}
		note()
		return nil
	}
	note()
	limit := 0
	if q.Last {
		limit = 2 // the row at the end of the range does not count
	} else if overtaken {
		limit = 100
	}
	for scan := (scan{Query: q}); ; {
		var rows map[string]cell
		next := func(ctx context.Context) (err error) {
			rows, err = s.table.next(ctx, &scan, limit)
			return err
		}
		if overtaken {
			err = lookDuring(ctx, next, look)
		} else {
			err = next(ctx)
		}
		if err != nil {
			return nil, false, err
		}
		for key, cell := range rows {
			if _, overruled := view[key]; !overruled {
				view[key] = change{key: key, cell: cell}
			}
		}
		if err := look(); err != nil {
			return nil, false, err
		}
		if found, full := scan.page(view); full || scan.done {
			return found, full && !q.Last, nil
		}
		if q.Last {
			limit = maxCopies // past the rows that the head says are gone
		}
	}
}

// lookEvery is less than a change stays in a head, which is for two writes at least.
const lookEvery = 10 * time.Millisecond

// lookDuring makes a call, and looks again and again until that has ended, or a look fails.
func lookDuring(ctx context.Context, call func(context.Context) error, look func() error) error {
	ctx, end := context.WithCancel(ctx)
	var calling errgroup.Group
	calling.Go(func() error {
		defer end()
		return call(ctx)
	})
	var err error
	for err == nil && clock.Sleep(ctx, lookEvery) {
		err = look()
	}
	end()
	return cmp.Or(err, calling.Wait())
}

// page returns the first page of what the scan has covered, and whether it is full.
func (s scan) page(view map[string]change) (found []change, full bool) {
	keys := slices.Sorted(maps.Keys(view))
	if s.Last {
		slices.Reverse(keys)
	}
	size := 0
	for _, key := range keys {
		inRange := string(s.From) <= key && (len(s.To) == 0 || key < string(s.To))
		covered := s.done || s.Last && key >= s.edge || !s.Last && key <= s.edge
		c := view[key]
		if c.gone || !inRange || !covered {
			continue
		}
		found, size = append(found, c), size+len(key)
		if !s.KeysOnly {
			size += c.len()
		}
		if s.Last || size >= s.Limit() {
			return found, true
		}
	}
	return found, false
}
