package postgres

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/ferrybook/mayfly/store"
)

// A view reads a schema in transactions that it rolls back.
type view struct {
	mu       sync.Mutex
	conn     *pgx.Conn
	failover Failover
}

// View is [Open] for a caller who has yet to find out whose the database is. The store only reads, and leaves
// the database as it is: it creates no schema, and does not touch the note of standbys. Its reads refuse
// an unsafe server, but wait for no standby and look for no missing rows, so nothing may be served from them. Its boot is the server's.
func View(ctx context.Context, url, schema string) (store.Store, error) {
	cfg, failover, err := parse(url)
	if err != nil {
		return nil, err
	}
	cfg.ConnConfig.RuntimeParams["application_name"] = "mayfly_view"
	c, err := pgx.ConnectConfig(ctx, cfg.ConnConfig)
	if err != nil {
		return nil, fmt.Errorf("postgres: %w", err)
	}
	if _, _, err = poolSize(ctx, c, url, 1); err == nil {
		_, err = beginSession(ctx, c, schema)
	}
	if err != nil {
		c.Close(ctx)
		return nil, fmt.Errorf("postgres: %w", err)
	}
	return &view{conn: c, failover: failover}, nil
}

func (v *view) Read(ctx context.Context, q store.Query) (page store.Page, _ error) {
	if err := q.Check(); err != nil {
		return page, err
	}
	// It is all one message, so that a caller who is paused holds no lock.
	sql := fmt.Sprintf("BEGIN; %s SELECT arrangement()::json, %s, %s, mayfly_server.system(), boot(), * FROM page_of(decode('%x', 'hex'), decode('%x', 'hex'), decode('%x', 'hex'), %t, %t, %d);",
		schemaSQL, streamedAsSQL, targetSQL, q.Partition, q.From, upperBound(q), q.Last, q.KeysOnly, q.Limit())
	v.mu.Lock()
	defer v.mu.Unlock()
	//guard:look-at-a-database-is-rolled-back "ROLLBACK" => "COMMIT"
	results, err := v.conn.PgConn().Exec(ctx, sql+"ROLLBACK").ReadAll()
	if err != nil {
		return page, classify(err)
	}
	var a arrangement
	var keys, values [][]byte
	read := results[len(results)-2]
	if err := pgx.ScanRow(v.conn.TypeMap(), read.FieldDescriptions, read.Rows[0],
		&a, &a.slot, &a.application, &a.target, &a.system, (*uint64)(&page.Boot), (*uint64)(&page.Incarnation), &keys, &values, &page.More); err != nil {
		return store.Page{}, fmt.Errorf("postgres: %w", err)
	}
	if _, unsafe := a.judge(v.failover); unsafe != nil && !errors.Is(unsafe, ErrNoteLost) { // only the owner may mend that
		return store.Page{}, fmt.Errorf("postgres: %w", errUnsafe(unsafe))
	}
	page.Items = itemsOf(keys, values)
	return page, nil
}

var errReadOnly = errors.New("postgres: the store has been opened only to be read")

func (v *view) Claim(context.Context, store.Bid) (store.Claim, error) {
	return store.Claim{}, errReadOnly
}

func (v *view) Write(context.Context, store.Claim, store.Batch) error { return errReadOnly }

func (v *view) Close() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.conn.Close(context.Background())
}
