package postgres

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/ferrybook/mayfly/store"
)

// WalkUnder shows a visitor all that the store holds in one snapshot, if it still has a boot. It takes a connection
// of its own, since it may last for long. Like any read, it fails where rows have vanished.
func (s *Store) WalkUnder(ctx context.Context, boot store.Boot, v store.Visitor) error {
	err := s.walkUnder(ctx, boot, v)
	if errors.Is(err, ErrDamaged) {
		s.damage.CompareAndSwap(nil, &err)
	}
	return err
}

func (s *Store) walkUnder(ctx context.Context, boot store.Boot, v store.Visitor) error {
	cfg := s.pool.Config().ConnConfig
	c, err := pgx.ConnectConfig(ctx, cfg)
	if err != nil {
		return classify(err)
	}
	defer c.Close(ctx)
	if _, err := beginSession(ctx, c, cfg.RuntimeParams["application_name"]); err != nil {
		return classify(err)
	}
	//guard:dump-of-a-database-is-one-snapshot "REPEATABLE READ" => "READ COMMITTED"
	const isolation = "REPEATABLE READ"
	if _, err := c.Exec(ctx, "BEGIN READ ONLY ISOLATION LEVEL "+isolation+"; SET LOCAL idle_in_transaction_session_timeout = 0"); err != nil {
		return classify(err)
	}
	snap := snapshot{conn: c}
	var server store.Boot
	var names [][]byte
	followed := s.tails.follow(boot)
	err = snap.query(ctx, "SELECT boot(), partitions()", nil, (*uint64)(&server), &names)
	if snap.dues = followed(); err != nil {
		return err
	}
	//guard:dump-of-a-database-is-under-its-shards-boot false
	if server != s.boots.toServer(boot) {
		return store.ErrRestarted
	}
	if err := v.Begin(boot); err != nil {
		return err
	}
	slices.SortFunc(names, slices.Compare)
	for _, name := range names {
		if err := snap.walk(ctx, name, v); err != nil {
			return err
		}
	}
	//guard:dump-of-a-database-has-each-confirmed-tail false
	if len(snap.dues) > 0 {
		return errVanished(slices.Sorted(maps.Keys(snap.dues))[0])
	}
	return nil
}

// A snapshot is a connection in a transaction that only reads.
type snapshot struct {
	conn *pgx.Conn
	dues map[string]due // that it has yet to show
}

func (s snapshot) query(ctx context.Context, sql string, args []any, results ...any) error {
	var batch pgx.Batch
	statement{sql: sql, args: args, results: results}.queue(&batch)
	if err := s.conn.SendBatch(ctx, &batch).Close(); err != nil {
		return classify(err)
	}
	return nil
}

func (s snapshot) walk(ctx context.Context, name []byte, v store.Visitor) error {
	const sql = "SELECT (SELECT token FROM fences WHERE partition = $1), * FROM read_under($1, $2, $3, false, false, $4)"
	for from, more := []byte{}, true; more; {
		var f store.Fence
		var keys, values [][]byte
		if err := s.query(ctx, sql, []any{name, from, aboveAll, store.MaxPage}, &f.Token, (*uint64)(&f.Incarnation), &keys, &values, &more); err != nil {
			return err
		}
		if len(from) == 0 {
			if err := v.Partition(string(name), f); err != nil {
				return err
			}
		}
		if d := s.dues[string(name)]; f.Incarnation > d.upTo || slices.ContainsFunc(keys, func(key []byte) bool { return bytes.Equal(key, d.key) }) {
			delete(s.dues, string(name))
		}
		for _, it := range itemsOf(keys, values) {
			if err := v.Item(it); err != nil {
				return err
			}
			from = store.After(it.Key)
		}
	}
	return nil
}

// Install gives a schema that no store has open another name, in one step. It fails if
// a schema of that name holds anything.
func Install(ctx context.Context, url, schema, as string) error {
	from, to := pgx.Identifier{schema}.Sanitize(), pgx.Identifier{as}.Sanitize()
	return execute(ctx, url, fmt.Sprintf(`DO $$ BEGIN
		PERFORM pg_advisory_xact_lock(hashtext('%[2]s'));
		IF to_regclass('%[2]s.fences') IS NOT NULL THEN
			LOCK TABLE %[2]s.fences;
			IF EXISTS (SELECT FROM %[2]s.fences) THEN
				RAISE 'schema %[2]s is in use';
			END IF;
		END IF;
		DROP SCHEMA IF EXISTS %[2]s CASCADE;
		ALTER SCHEMA %[1]s RENAME TO %[2]s;
	END $$`, from, to))
}
