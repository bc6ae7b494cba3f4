package postgres

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/ferrybook/mayfly/store"
)

// A Mark is a bid that goes in the transaction of some writes, and so costs them no round trip and no commit.
// That transaction changes nothing unless each counter in After is at least as high as its bid.
type Mark struct {
	store.Bid
	// Puts go in the bid's partition, if that wins.
	Puts  []store.Item
	After []store.Bid
}

// A Marker gives the mark for a transaction that changes a record. done is told nil once that is surely stored.
type Marker func() (m Mark, done func(error), _ error)

// ErrWentBack means that the database lacks a counter which a mark comes after.
var ErrWentBack = fmt.Errorf("the database has gone back: %w", store.ErrRestarted)

// MarkTransactions has the store ask a marker from now on.
func (s *Store) MarkTransactions(m Marker) { s.marker.Store(&m) }

// StoreMarks stores some marks in a transaction of their own.
func (s *Store) StoreMarks(ctx context.Context, marks ...Mark) error {
	statements, outcomes := make([]statement, len(marks)), make([]func(error) error, len(marks))
	for i, m := range marks {
		statements[i], outcomes[i] = s.marking(m)
	}
	err := s.transact(ctx, func() []statement { return statements })
	for _, outcome := range outcomes {
		err = outcome(err)
	}
	return err
}

// runMarked is runAdmitted, with a mark if a statement needs one. It takes a connection that is ready,
// because the answers to all later transactions wait for a marked one.
func (s *Store) runMarked(ctx context.Context, c *pgx.Conn, statements []statement) error {
	marker, changes := s.marker.Load(), false
	for _, st := range statements {
		changes = changes || st.changes
	}
	//guard:transaction-stores-its-mark !changes => !changes || true
	if marker == nil || !changes {
		return s.runAdmitted(ctx, c, statements)
	}
	m, done, err := (*marker)()
	if err != nil {
		return err
	}
	st, outcome := s.marking(m)
	err = s.runAdmitted(ctx, c, append(statements, st))
	done(outcome(err))
	if codeOf(err) == codeDivisionByZero {
		return ErrWentBack
	}
	return err
}

const codeDivisionByZero = "22012"

// marking returns a mark's statement, and what makes an outcome of its transaction's error. The
// division ends the transaction. No other is holding the row's lock and waiting, so this may come last.
func (s *Store) marking(m Mark) (_ statement, outcome func(error) error) {
	var (
		names, keys, values [][]byte
		least               []uint64
		verdict             string
	)
	//guard:transaction-stores-its-tag m.Puts[:0]
	for _, it := range m.Puts {
		keys, values = append(keys, it.Key), append(values, notNull(it.Value))
	}
	//guard:transaction-changes-no-database-that-has-gone-back m.After[:0]
	for _, b := range m.After {
		names, least = append(names, []byte(b.Partition)), append(least, uint64(b.Incarnation))
	}
	const sql = `SELECT CASE WHEN claim($1, $2, $3, $4) / (SELECT (count(*) = 0)::int FROM unnest($5::bytea[], $6::numeric[]) AS a(name, least_bid)
		WHERE counter_of(name) < least_bid) > 0 THEN write_under($1, $2, $7, $8, '{}') ELSE 'fenced' END`
	args := []any{[]byte(m.Partition), uint64(m.Incarnation), m.Token, s.bootOf(m.Bid), names, least, keys, values}
	return statement{sql: sql, args: args, results: []any{&verdict}}, func(err error) error {
		switch {
		case codeOf(err) == codeDivisionByZero:
			return ErrWentBack
		case err == nil && verdict != "ok":
			return fmt.Errorf("postgres: the mark's bid has lost: %w", store.ErrFenced)
		}
		return err
	}
}

// isRecord reports whether a partition is any but a shard's own.
func isRecord(partition string) bool { return !strings.HasPrefix(partition, store.CountPrefix) }

func changesRecord(w store.Write) bool {
	return len(w.Batch.Puts)+len(w.Batch.Deletes) > 0 && isRecord(w.Claim.Partition)
}
