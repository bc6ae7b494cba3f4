// Package postgres is a store in one schema of a PostgreSQL database, version 14
// or later.
//
// Every call is one statement, so one round trip and one transaction, in which
// the boot and the fence are checked together with the write. The statements,
// and the argument for them, are in schema.sql.
package postgres

import (
	"bytes"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"maps"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/ferrybook/mayfly/store"
)

//go:embed schema.sql
var schemaSQL string

// connections is the size of the pool, unless the URL has pool_max_conns. Eight
// shards on one server then fit PostgreSQL's default limit of 100.
const connections = 8

// session holds the settings of every connection.
var session = map[string]string{
	// The fence must be read with a snapshot taken after its lock was granted.
	"default_transaction_isolation": "read committed",
	// Every statement walks a primary key, whatever the statistics say.
	"enable_seqscan":    "off",
	"enable_bitmapscan": "off",
	"plan_cache_mode":   "force_generic_plan",
	"jit":               "off",
	"statement_timeout": "10s",
}

// A Store is a [store.Store].
type Store struct{ pool *pgxpool.Pool }

// Open connects to the database at url and uses the named schema, which it
// creates if need be. It refuses a server whose settings can lose a commit. The
// URL is completed from PGPASSWORD, ~/.pgpass and the like.
//
// The boot is the database's: opening it again does not end a claim.
func Open(ctx context.Context, url, schema string) (*Store, error) {
	cfg, err := pgxpool.ParseConfig(url)
	if err != nil {
		return nil, errors.New("postgres: malformed URL") // err may quote the password
	}
	if !strings.Contains(url, "pool_max_conns") {
		cfg.MaxConns = connections
	}
	if cfg.ConnConfig.ConnectTimeout == 0 {
		cfg.ConnConfig.ConnectTimeout = 3 * time.Second
	}
	params := cfg.ConnConfig.RuntimeParams
	maps.Copy(params, session)
	params["search_path"], params["application_name"] = pgx.Identifier{schema}.Sanitize(), schema
	cfg.AfterConnect = func(ctx context.Context, c *pgx.Conn) error {
		_, err := c.Exec(ctx, schemaSQL) // also fails on a standby, whose reads would be stale
		return err
	}
	pool, err := pgxpool.NewWithConfig(ctx, cfg)
	if err != nil {
		return nil, fmt.Errorf("postgres: %w", err)
	}
	s := &Store{pool}
	if err := s.query(ctx, "SELECT boot()", nil, new(int64)); err != nil {
		pool.Close()
		return nil, err
	}
	return s, nil
}

func (s *Store) Close() error {
	s.pool.Close()
	return nil
}

func (s *Store) Claim(ctx context.Context, b store.Bid) (store.Claim, error) {
	if err := b.Check(); err != nil {
		return store.Claim{}, err
	}
	var boot uint64
	if err := s.query(ctx, "SELECT claim($1, $2, $3)", []any{[]byte(b.Partition), uint64(b.Incarnation), b.Token}, &boot); err != nil {
		return store.Claim{}, err
	}
	if boot == 0 {
		return store.Claim{}, store.ErrFenced
	}
	return store.Claim{Partition: b.Partition, Boot: store.Boot(boot), Incarnation: b.Incarnation}, nil
}

func (s *Store) Write(ctx context.Context, c store.Claim, b store.Batch) error {
	if err := c.Check(b); err != nil {
		return err
	}
	keys, values := make([][]byte, len(b.Puts)), make([][]byte, len(b.Puts))
	for i, it := range b.Puts {
		keys[i], values[i] = it.Key, notNull(it.Value)
	}
	var verdict string
	args := []any{[]byte(c.Partition), int64(c.Boot), uint64(c.Incarnation), keys, values, b.Deletes}
	if err := s.query(ctx, "SELECT write($1, $2, $3, $4, $5, $6)", args, &verdict); err != nil {
		return err
	}
	switch verdict {
	case "ok":
		return nil
	case "fenced":
		return store.ErrFenced
	case "restarted":
		return store.ErrRestarted
	}
	return fmt.Errorf("postgres: unknown verdict %q", verdict)
}

// aboveAll sorts after every key.
var aboveAll = bytes.Repeat([]byte{0xff}, store.MaxKey+1)

func (s *Store) Read(ctx context.Context, q store.Query) (store.Page, error) {
	if err := q.Check(); err != nil {
		return store.Page{}, err
	}
	if len(q.To) == 0 {
		q.To = aboveAll
	}
	var page store.Page
	var keys, values [][]byte
	args := []any{[]byte(q.Partition), notNull(q.From), q.To, q.Last, q.KeysOnly, q.Limit()}
	if err := s.query(ctx, "SELECT * FROM read($1, $2, $3, $4, $5, $6)", args,
		(*uint64)(&page.Boot), (*uint64)(&page.Incarnation), &keys, &values, &page.More); err != nil {
		return store.Page{}, err
	}
	for i := range min(len(keys), len(values)) {
		page.Items = append(page.Items, store.Item{Key: keys[i], Value: values[i]})
	}
	return page, nil
}

// query runs a statement that returns one row, and waits for its commit.
func (s *Store) query(ctx context.Context, sql string, args []any, results ...any) error {
	err := s.pool.QueryRow(ctx, sql, args...).Scan(results...)
	if err == nil {
		return nil
	}
	if pg, ok := errors.AsType[*pgconn.PgError](err); ok && schemaGone[pg.Code] {
		s.pool.Reset() // a new connection makes it again
	}
	return fmt.Errorf("postgres: %w", err)
}

// schemaGone holds the codes for no such schema, table, function and nonce.
var schemaGone = map[string]bool{"3F000": true, "42P01": true, "42883": true, "P0002": true}

func notNull(b []byte) []byte {
	if b == nil {
		return []byte{}
	}
	return b
}
