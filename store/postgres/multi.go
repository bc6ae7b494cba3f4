package postgres

import (
	"context"
	"slices"

	"github.com/ferrybook/mayfly/store"
)

// MultiWrite carries out all the writes in one statement.
func (s *Store) MultiWrite(ctx context.Context, writes []store.Write) (errs []error) {
	for i, w := range writes {
		settle := s.tails.begin(w)
		defer func() { settle(errs[i]) }()
	}
	verdicts, err := s.writeAll(ctx, writes)
	if err != nil {
		//guard:multi-write-that-postgresql-fails-is-not-acknowledged []error{err} => []error{ctx.Err()}
		return slices.Repeat([]error{err}, len(writes))
	}
	errs = make([]error, len(writes))
	for i, verdict := range verdicts {
		errs[i] = errorOf(verdict)
	}
	return errs
}

func (s *Store) writeAll(ctx context.Context, writes []store.Write) ([]string, error) {
	if err := store.CheckWrites(writes); err != nil {
		return nil, err
	}
	end, err := s.repeats.await(ctx, writes)
	if err != nil {
		return nil, err
	}
	defer end()
	l := load{writes: writes}
	if o, shared, err := s.share(ctx, l); shared {
		return o.verdicts, err
	}
	o, err := s.carry(ctx, func() load { return l })
	return o.verdicts, err
}

// writing lays the parts' keys end to end, since PostgreSQL has no ragged arrays. Part i
// has those after ends[i], up to ends[i+1].
func (s *Store) writing(writes []store.Write, verdicts *[]string) statement {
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
	args := []any{names, boots, incarnations, putEnds, keys, values, deleteEnds, deletes}
	return statement{"SELECT write_all($1, $2, $3, $4, $5, $6, $7, $8)", args, []any{verdicts}, slices.ContainsFunc(writes, changesRecord)}
}

// MultiRead carries out all the reads in one statement.
func (s *Store) MultiRead(ctx context.Context, queries []store.Query) []store.Result {
	checks := make([]func(store.Page) error, len(queries))
	for i, q := range queries {
		checks[i] = s.expect(q)
	}
	results, err := s.readAll(ctx, queries)
	for i := 0; err == nil && i < len(results); i++ {
		err = checks[i](results[i].Page)
	}
	if err != nil {
		//guard:multi-read-that-postgresql-fails-is-not-empty Err: err => Err: ctx.Err()
		return slices.Repeat([]store.Result{{Err: err}}, len(queries))
	}
	return results
}

func (s *Store) readAll(ctx context.Context, queries []store.Query) ([]store.Result, error) {
	if err := store.CheckQueries(queries); err != nil {
		return nil, err
	}
	l := load{queries: queries}
	if o, shared, err := s.share(ctx, l); shared {
		return o.pages, err
	}
	o, err := s.carry(ctx, func() load { return l })
	return o.pages, err
}

// reading returns the statement for some reads, and what gives their pages once that has run.
func (s *Store) reading(queries []store.Query) (statement, func() []store.Result) {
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
	st := statement{"SELECT * FROM read_all($1, $2, $3, $4, $5, $6)", args, []any{&boot, &incarnations, &more, &counts, &keys, &values}, false}
	return st, func() []store.Result {
		results := make([]store.Result, len(counts))
		for i, n := range counts {
			results[i].Page = store.Page{
				Boot: s.boot(store.Boot(boot)), Incarnation: store.Incarnation(incarnations[i]),
				Items: itemsOf(keys[:n], values[:n]), More: more[i],
			}
			keys, values = keys[n:], values[n:]
		}
		return results
	}
}

// claiming takes its locks in the order in which write_all does.
func (s *Store) claiming(bids []store.Bid, boots *[]int64) statement {
	var (
		names                [][]byte
		incarnations, tokens []uint64
		bidBoots             []*int64
	)
	for _, b := range bids {
		names, incarnations, tokens = append(names, []byte(b.Partition)), append(incarnations, uint64(b.Incarnation)), append(tokens, b.Token)
		bidBoots = append(bidBoots, s.bootOf(b))
	}
	const sql = `SELECT array_agg(boot ORDER BY place) FROM (SELECT place, claim(name, bid, bidder, bid_boot) AS boot FROM (
		SELECT * FROM unnest($1::bytea[], $2::numeric[], $3::numeric[], $4::bigint[]) WITH ORDINALITY AS b(name, bid, bidder, bid_boot, place)
		ORDER BY lock_of(name), place) AS sorted) AS claimed`
	return statement{sql, []any{names, incarnations, tokens, bidBoots}, []any{boots}, slices.ContainsFunc(bids, func(b store.Bid) bool { return isRecord(b.Partition) })}
}
