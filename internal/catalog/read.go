package catalog

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync/atomic"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/loop/task"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// readsAtOnce is how many pages of a long list are asked for at a time. A new leader fetches each from the store in several steps.
const readsAtOnce = 16

// A stretch is the entries whose revisions are above one, and up to another.
type stretch struct {
	since, until Revision

	// What a read of it has found.
	answer  []byte
	highest Revision
	more    bool
	err     error
}

// readSince returns the entries that have changed since a revision, oldest change first, as the catalog has encoded them.
//
// An entry only ever moves to a revision above all others. So the stretches up to the
// present one can be read in any order. What has left them meanwhile is found in the rest, which is read last.
func (c *Client) readSince(ctx context.Context, since Revision) (answers [][]byte, _ error) {
	for {
		first := &stretch{since: since, until: math.MaxUint64}
		if c.readPage(ctx, first); len(first.answer) > 0 {
			answers = append(answers, first.answer)
		}
		if !first.more {
			return answers, first.err
		}
		stored, err := c.call(ctx, mail.Read, state.Command{Scope: scope, Body: []byte(queryHead)})
		h, damage := decodeHead(stored)
		if err := cmp.Or(err, damage); err != nil {
			return nil, err
		}
		pages, err := c.readStretch(ctx, first.highest, h.revision)
		if err != nil {
			return nil, err
		}
		answers, since = append(answers, pages...), h.revision
	}
}

// readStretch reads many parts of a stretch side by side. It cannot know where the entries lie, so it divides each part that has more than a page.
func (c *Client) readStretch(ctx context.Context, since, until Revision) (answers [][]byte, _ error) {
	var read []*stretch
	for left := []*stretch{{since: since, until: until}}; len(left) > 0; {
		var round []*stretch
		for _, s := range left {
			step := (s.until-s.since)/Revision(readsAtOnce/len(left)) + 1
			for from := s.since; from < s.until; from += step {
				round = append(round, &stretch{since: from, until: min(from+step, s.until)})
			}
		}
		if err := c.readPages(ctx, round); err != nil {
			return nil, err
		}
		read, left = append(read, round...), nil
		for _, s := range round {
			if s.err != nil {
				return nil, s.err
			}
			if s.more {
				left = append(left, &stretch{since: s.highest, until: s.until})
			}
		}
	}
	slices.SortFunc(read, func(a, b *stretch) int { return cmp.Compare(a.since, b.since) })
	for _, s := range read {
		answers = append(answers, s.answer)
	}
	return answers, nil
}

// nearby is how far apart the revisions of two entries may be, for one read to fetch both and all between them.
const nearby = 8

// Unchanged asks the catalog about only some entries. It reports whether each was just so at some moment during the call.
func (c *Client) Unchanged(ctx context.Context, entries []Entry) (bool, error) {
	missing := map[Revision][]byte{}
	for _, e := range entries {
		missing[e.Revision] = encodeEntries(e)
	}
	var parts []*stretch
	for _, r := range slices.Sorted(maps.Keys(missing)) {
		if n := len(parts) - 1; n >= 0 && r-parts[n].until <= nearby && r-parts[n].since < pageSize/readsAtOnce {
			parts[n].until = r
		} else {
			parts = append(parts, &stretch{since: r - 1, until: r})
		}
	}
	if err := c.readPages(ctx, parts); err != nil {
		return false, err
	}
	for _, s := range parts {
		if s.err != nil {
			return false, s.err
		}
		found, _ := decodeEntries(s.answer) // as readPage has
		for _, e := range found {
			if bytes.Equal(missing[e.Revision], encodeEntries(e)) {
				delete(missing, e.Revision)
			}
		}
	}
	return len(missing) == 0, nil
}

// readPages cannot use task.Each, since outside a task the group client blocks its caller.
func (c *Client) readPages(ctx context.Context, stretches []*stretch) error {
	if len(stretches) == 0 {
		return nil
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var ended atomic.Int64
	return task.Wait(ctx, func(done func(error)) {
		for _, s := range stretches {
			task.Beside(ctx, func(ctx context.Context) {
				if c.readPage(ctx, s); ended.Add(1) == int64(len(stretches)) {
					done(nil)
				}
			})
		}
	})
}

// readPage reads the first page of a stretch.
func (c *Client) readPage(ctx context.Context, s *stretch) {
	var query codec.Writer
	if query.Uint(uint64(s.since)); s.until != math.MaxUint64 {
		query.Uint(uint64(s.until))
	}
	if s.answer, s.err = c.call(ctx, mail.Read, state.Command{Scope: scope, Body: query}); s.err != nil {
		return
	}
	page, err := decodeEntries(s.answer)
	s.highest, s.more, s.err = highestRevision(page), err == nil && pageIsFull(len(page), len(s.answer)), err
}
