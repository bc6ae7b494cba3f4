package postgres

import (
	"context"
	"fmt"
	"slices"

	"github.com/ferrybook/mayfly/store"
)

// MultiWrite carries out all the writes in one statement.
func (s *Store) MultiWrite(ctx context.Context, writes []store.Write) []error {
	verdicts, err := s.writeAll(ctx, writes)
	if err != nil {
		return slices.Repeat([]error{err}, len(writes))
	}
	errs := make([]error, len(writes))
	for i, verdict := range verdicts {
		errs[i] = errorOf(verdict)
	}
	return errs
}

// writeAll lays the parts' keys end to end, since PostgreSQL has no ragged arrays. Part i
// has those after ends[i], up to ends[i+1].
func (s *Store) writeAll(ctx context.Context, writes []store.Write) ([]string, error) {
	if err := store.CheckWrites(writes); err != nil {
		return nil, err
	}
	var (
		names, keys, values, deletes [][]byte
		boots                        []int64
		incarnations                 []uint64
		putEnds, deleteEnds          = []int{0}, []int{0}
	)
	for _, w := range writes {
		names = append(names, []byte(w.Claim.Partition))
		boots = append(boots, int64(s.boots.toServer(w.Claim.Boot)))
		incarnations = append(incarnations, uint64(w.Claim.Incarnation))
		for _, it := range w.Batch.Puts {
			keys = append(keys, it.Key)
			values = append(values, notNull(it.Value))
		}
		deletes = append(deletes, w.Batch.Deletes...)
		putEnds = append(putEnds, len(keys))
		deleteEnds = append(deleteEnds, len(deletes))
	}
	var verdicts []string
	args := []any{names, boots, incarnations, putEnds, keys, values, deleteEnds, deletes}
	if err := s.query(ctx, "SELECT write_all($1, $2, $3, $4, $5, $6, $7, $8)", args, &verdicts); err != nil {
		return nil, err
	}
	if len(verdicts) != len(writes) {
		return nil, fmt.Errorf("postgres: %d verdicts on %d writes", len(verdicts), len(writes))
	}
	return verdicts, nil
}

// MultiRead carries out all the reads in one statement.
func (s *Store) MultiRead(ctx context.Context, queries []store.Query) []store.Result {
	results, err := s.readAll(ctx, queries)
	if err != nil {
		return slices.Repeat([]store.Result{{Err: err}}, len(queries))
	}
	return results
}

func (s *Store) readAll(ctx context.Context, queries []store.Query) ([]store.Result, error) {
	if err := store.CheckQueries(queries); err != nil {
		return nil, err
	}
	var (
		names, lows, highs [][]byte
		lastOnly, keysOnly []bool
		rooms              []int
	)
	for _, q := range queries {
		names = append(names, []byte(q.Partition))
		lows = append(lows, notNull(q.From))
		highs = append(highs, upperBound(q))
		lastOnly = append(lastOnly, q.Last)
		keysOnly = append(keysOnly, q.KeysOnly)
		rooms = append(rooms, q.Limit())
	}
	var (
		boot         uint64
		incarnations []uint64
		more         []bool
		counts       []int
		keys, values [][]byte
	)
	args := []any{names, lows, highs, lastOnly, keysOnly, rooms}
	if err := s.query(ctx, "SELECT * FROM read_all($1, $2, $3, $4, $5, $6)", args, &boot, &incarnations, &more, &counts, &keys, &values); err != nil {
		return nil, err
	}
	results := make([]store.Result, len(queries))
	for i, n := range counts {
		results[i].Page = store.Page{
			Boot: s.boot(store.Boot(boot)), Incarnation: store.Incarnation(incarnations[i]),
			Items: itemsOf(keys[:n], values[:n]), More: more[i],
		}
		keys, values = keys[n:], values[n:]
	}
	return results, nil
}
