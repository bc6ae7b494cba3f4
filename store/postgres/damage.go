package postgres

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// ErrDamaged means that a call has met a page that does not read back, or has found that rows have vanished.
// Such a call changes nothing, and calls that meet no damage go on. A table cannot be mended in place, since
// a bad page can be neither read nor vacuumed, and its index leads to the wrong rows. See [SetAside].
var ErrDamaged = errors.New("the database is damaged")

// ErrNoteLost is the [ErrDamaged] of a database whose note of standbys is gone or cannot be read.
// Nothing then shows that its schemas are not those of a stale copy, so every call fails. See [RenewNote].
var ErrNoteLost = fmt.Errorf("%w: the note of its standbys is lost, so it may lack acknowledged writes (see docs/operate/postgres.md)", ErrDamaged)

// isDamage reports whether the server has failed to read a table or an index.
func isDamage(err error) bool {
	pg, ok := errors.AsType[*pgconn.PgError](err)
	if !ok {
		return false
	}
	switch pg.Code {
	case "XX001", "XX002": // data_corrupted, index_corrupted
		return true
	case "58030", "58P01": // io_error, undefined_file
		return pg.File == "md.c" // which has the files of relations. No refill mends a missing library.
	}
	return false
}

// classify returns the package's error for the driver's.
func classify(err error) error {
	if isDamage(err) {
		return fmt.Errorf("postgres: %w: %w", ErrDamaged, err)
	}
	return fmt.Errorf("postgres: %w", err)
}

// Damage returns the first [ErrDamaged] that a call has met, or nil.
func (s *Store) Damage() error {
	if err := s.damage.Load(); err != nil {
		return *err
	}
	return nil
}

const asideInfix = "_damaged_"

// SetAside renames a schema that no store has open, and returns its new name. [Open] then makes an empty one.
func SetAside(ctx context.Context, url, schema string) (string, error) {
	aside := fmt.Sprint(schema, asideInfix, time.Now().UnixMilli())
	return aside, execute(ctx, url, "ALTER SCHEMA "+pgx.Identifier{schema}.Sanitize()+" RENAME TO "+pgx.Identifier{aside}.Sanitize())
}

// Asides returns the names under which the store's schema has been set aside.
func (s *Store) Asides(ctx context.Context) ([]string, error) {
	var names []string
	const sql = "SELECT array_agg(nspname::text) FROM pg_namespace WHERE nspname ~ ('^' || current_schema() || $1 || '[0-9]+$')"
	if err := s.query(ctx, sql, []any{asideInfix}, &names); err != nil {
		return nil, err
	}
	return names, nil
}

// RenewNote replaces a lost note with that of a new database, unless a schema is left whose name is prefix and a number.
func RenewNote(ctx context.Context, url, prefix string) error {
	return execute(ctx, url, `DO $$ BEGIN
		PERFORM pg_advisory_xact_lock(hashtext('mayfly_server'), 0);
		IF mayfly_server.note() IS NULL AND NOT EXISTS (SELECT FROM pg_namespace WHERE nspname ~ '^`+prefix+`[0-9]+$') THEN
			TRUNCATE mayfly_server.standbys;
		END IF;
	END $$`)
}

// Drop deletes a schema for good.
func Drop(ctx context.Context, url, schema string) error {
	return execute(ctx, url, "DROP SCHEMA IF EXISTS "+pgx.Identifier{schema}.Sanitize()+" CASCADE")
}

// execute runs a statement on a connection of its own.
func execute(ctx context.Context, url, sql string) error {
	cfg, _, err := parse(url)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	c, err := pgx.ConnectConfig(ctx, cfg.ConnConfig)
	if err != nil {
		return classify(err)
	}
	defer c.Close(ctx)
	if _, err := c.Exec(ctx, "SET LOCAL statement_timeout = '5s'; "+sql); err != nil {
		return classify(err)
	}
	return nil
}
