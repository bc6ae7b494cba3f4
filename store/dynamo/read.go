package dynamo

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"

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
	err := s.reads.Do(ctx, func(ctx context.Context) (err error) {
		page, err = s.read(ctx, q)
		return err
	})
	if err == nil && page.Incarnation == store.LastIncarnation && len(page.Items) <= 1 && len(q.From)+len(q.To) == 0 {
		// It has been erased, and no later claim will start a sweep. The eraser reads until it finds
		// nothing but the one item that it may leave, so it is not told that while objects are left.
		err = s.awaitSweep(ctx, q.Partition)
	}
	if err != nil {
		return store.Page{}, err
	}
	return page, nil
}

func (s *Store) read(ctx context.Context, q store.Query) (store.Page, error) {
	h, err := s.table.head(ctx, q.Partition)
	if err != nil {
		return store.Page{}, err
	}
	var found []change
	var more bool
	// Shorter scans give the writer less time to overtake each.
	for limit := 0; len(q.To) == 0 || string(q.From) < string(q.To); limit = 100 {
		if found, more, err = s.find(ctx, q, &h, limit); !errors.Is(err, errOvertaken) {
			break
		}
	}
	if err != nil {
		return store.Page{}, err
	}
	page := store.Page{Boot: s.boot, Incarnation: h.Incarnation, More: more}
	for _, c := range found {
		page.Items = append(page.Items, store.Item{Key: []byte(c.key)})
	}
	if !q.KeysOnly {
		err = s.bucket.fill(ctx, q.Partition, found, page.Items)
	}
	// The eraser reads a value or two before it deletes them. One whose object is gone must not keep it from that.
	if _, gone := errors.AsType[*types.NoSuchKey](err); gone && h.Incarnation == store.LastIncarnation && len(found) == 1 {
		err = nil
	}
	if err != nil {
		return store.Page{}, err
	}
	return page, nil
}

// find answers q as of the last head that it reads, which it leaves in h. It
// begins with a head in h that was read before the call.
//
// The rows are read between heads, and may be from any mix of moments. But a row
// can differ from the last head's view of its key only through a change that was
// in the head at some time since the first. Unless one came and went between two
// heads, all of those have been seen, and the latest for each key overrules its row.
func (s *Store) find(ctx context.Context, q store.Query, h *head, limit int) (found []change, more bool, err error) {
	view := map[string]change{}
	note := func() {
		for _, c := range h.changes {
			view[c.key] = c
		}
	}
	note()
	if q.Last {
		limit = 2 // the row at the end of the range does not count
	}
	for scan := (scan{Query: q}); ; {
		rows, err := s.table.next(ctx, &scan, limit)
		if err != nil {
			return nil, false, err
		}
		for key, cell := range rows {
			if _, overruled := view[key]; !overruled {
				view[key] = change{key: key, cell: cell}
			}
		}
		before := h.serial
		if *h, err = s.table.head(ctx, q.Partition); err != nil {
			return nil, false, err
		}
		if h.shed > before {
			return nil, false, errOvertaken
		}
		note()
		if found, full := scan.page(view); full || scan.done {
			return found, full && !q.Last, nil
		}
		if q.Last {
			limit = maxCopies // past the rows that the head says are gone
		}
	}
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
