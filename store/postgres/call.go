package postgres

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

// ErrUnsafeFailover means that the server's standbys could lose an acknowledged
// write, or that a failover may have lost one.
var ErrUnsafeFailover = errors.New("refusing to run")

// An approval is an arrangement that has been judged safe, as the server wrote it.
type approval struct {
	text  string
	waits bool
	// loaded is the time of the last reload that it covers, if commits wait. After a later one they
	// may not, though the settings read the same: they may have been otherwise in between.
	loaded time.Time
	// lacksStandby says that one is away. If a commit ends all the same, one has come, though it may have gone again.
	lacksStandby bool
	survey       *survey // of the standbys that are attached; nil if none is
}

// codeRearranged is the error of the SQL function admit.
const codeRearranged = "MF001"

// schemaGone holds the codes for no such schema, table, function and nonce.
var schemaGone = map[string]bool{"3F000": true, "42P01": true, "42883": true, "P0002": true}

func codeOf(err error) string {
	if pg, ok := errors.AsType[*pgconn.PgError](err); ok {
		return pg.Code
	}
	return ""
}

// A statement returns one row.
type statement struct {
	sql           string
	args, results []any
	changes       bool // a record, and so needs a mark
}

// query runs a statement, and waits for its commit. The statement
// may outlive ctx, so after an error the caller must leave the results alone.
func (s *Store) query(ctx context.Context, sql string, args []any, results ...any) error {
	return s.change(ctx, false, sql, args, results...)
}

// change is query for a statement that may change a record.
func (s *Store) change(ctx context.Context, changes bool, sql string, args []any, results ...any) error {
	return s.transact(ctx, func() []statement { return []statement{{sql, args, results, changes}} })
}

// transact is query for the statements of one transaction, which it asks for once that may begin.
func (s *Store) transact(ctx context.Context, statements func() []statement) error {
	err := s.calls.Do(ctx, func(ctx context.Context) error {
		defer s.sockets.begin()()
		began := time.Now()
		asked := statements()
		err := s.pool.AcquireFunc(ctx, func(c *pgxpool.Conn) error { return s.runMarked(ctx, c.Conn(), asked) })
		s.pace.observe(time.Since(began))
		if errors.Is(err, syscall.ETIMEDOUT) {
			s.pool.Reset() // each of the other connections would take as long to find the server dead
		}
		return err
	})
	if err == nil {
		return nil
	}
	if schemaGone[codeOf(err)] {
		s.pool.Reset() // a new connection makes it again
	}
	if err = classify(err); errors.Is(err, ErrDamaged) {
		s.damage.CompareAndSwap(nil, &err)
	}
	return err
}

// runAdmitted runs statements, and again after a review if the arrangement has changed.
func (s *Store) runAdmitted(ctx context.Context, c *pgx.Conn, statements []statement) (err error) {
	defer func() {
		if err != nil {
			endFailingSession(ctx, c)
		}
	}()
	err = s.run(ctx, c, *s.approved.Load(), statements)
	if codeOf(err) != codeRearranged {
		return err
	}
	approved, err := s.review(ctx, c)
	if err != nil {
		return err
	}
	return s.run(ctx, c, approved, statements)
}

// run runs statements in one transaction with admit. That and a look for a reload after its commit take one round trip.
func (s *Store) run(ctx context.Context, c *pgx.Conn, approved approval, statements []statement) error {
	var loaded, loadedAfter time.Time
	var batch pgx.Batch
	const admit = "SELECT admit(CASE WHEN $2 AND pg_conf_load_time() > $3 OR $4 <> " + sessionSQL + " THEN '' ELSE $1 END, $2)"
	// A pooler's mode can be changed under a connection, whose next call may then run in another shard's schema.
	//guard:call-runs-only-in-its-own-session any(nil)
	own := c.PgConn().CustomData()[sessionKey]
	batch.Queue("BEGIN")
	batch.Queue(admit, approved.text, approved.waits, approved.loaded, own).QueryRow(func(row pgx.Row) error { return row.Scan(&loaded) })
	for _, st := range statements {
		st.queue(&batch)
	}
	batch.Queue("COMMIT")
	batch.Queue("SELECT pg_conf_load_time()").QueryRow(func(row pgx.Row) error { return row.Scan(&loadedAfter) })
	delete(c.PgConn().CustomData(), warningKey)
	if err := c.SendBatch(ctx, &batch).Close(); err != nil {
		if c.PgConn().TxStatus() != 'I' {
			c.Exec(ctx, "ROLLBACK") // if this fails, the pool drops the connection
		}
		return err
	}
	if approved.waits {
		return s.checkStandbyConfirmed(ctx, c, approved, loaded)
	}
	// A reload can come between the last statement and the commit, and no transaction can pin fsync.
	//guard:commit-that-meets-reload-does-not-count false
	if !loadedAfter.Equal(loaded) {
		return errors.New("the disk may lack the commit: the server's settings were reloaded meanwhile")
	}
	return nil
}

// checkStandbyConfirmed follows a commit that was to wait, and was admitted under the settings of a reload.
func (s *Store) checkStandbyConfirmed(ctx context.Context, c *pgx.Conn, approved approval, loaded time.Time) error {
	// PostgreSQL reports success for a commit whose wait for the standby was cut
	// short. If the wait was cancelled it adds a warning. If a reload ended it, or
	// a newcomer answered in the standby's place, it says nothing.
	if warning, ok := c.PgConn().CustomData()[warningKey]; ok {
		return fmt.Errorf("the standby may lack the commit: %s", warning)
	}
	var same bool
	if err := c.QueryRow(ctx, "SELECT arrangement() = $1 AND pg_conf_load_time() = $2", approved.text, loaded).Scan(&same); err != nil {
		return err
	}
	//guard:standby-that-no-call-has-seen-confirms-nothing approved.lacksStandby => false
	if !same || approved.lacksStandby {
		return errors.New("the standby may lack the commit: the server's settings or standbys changed meanwhile")
	}
	if approved.survey == nil {
		return nil
	}
	err := s.inspector.confirm(ctx, approved.survey)
	if err != nil {
		s.approved.Store(&approval{}) // so that the next call reviews
	}
	return err
}

const warningKey = "warning"

func keepWarning(c *pgconn.PgConn, n *pgconn.Notice) {
	if n.SeverityUnlocalized == "WARNING" {
		c.CustomData()[warningKey] = n.Message
	}
}

// review judges the server's arrangement as it is now, and brings the note up to
// date. It stores the note before a refusal too: a standby that is refused and
// then goes away can still be promoted.
func (s *Store) review(ctx context.Context, c *pgx.Conn) (approval, error) {
	for {
		var text, current string
		var a arrangement
		const sql = "SELECT arrangement(), pg_conf_load_time(), " + sessionSQL + ", " + streamedAsSQL + ", " + targetSQL + ", mayfly_server.system()"
		if err := c.QueryRow(ctx, sql).Scan(&text, &a.loaded, &current, &a.slot, &a.application, &a.target, &a.system); err != nil {
			return approval{}, err
		}
		if current != c.PgConn().CustomData()[sessionKey] {
			c.Close(ctx)
			return approval{}, errSharedSession
		}
		if err := json.Unmarshal([]byte(text), &a); err != nil {
			return approval{}, err
		}
		next, unsafe := a.judge(s.failover)
		if errors.Is(unsafe, ErrNoteLost) {
			return approval{}, unsafe
		}
		if !next.equals(a.Note) {
			if _, err := c.Exec(ctx, "SELECT take_note($1, $2, $3)", text, next.Timeline, next.Names); isDamage(err) {
				return approval{}, fmt.Errorf("%w: %w", ErrNoteLost, err)
			} else if err != nil {
				return approval{}, err
			}
			continue
		}
		var standbys *survey
		if unsafe == nil {
			if standbys, unsafe = s.inspector.judge(ctx, a); ctx.Err() != nil {
				return approval{}, ctx.Err()
			}
		}
		if unsafe != nil {
			return approval{}, s.refuse(unsafe)
		}
		if err := s.vetting.vet(ctx, c, a); err != nil {
			return approval{}, err
		}
		approved := approval{text, a.waits(), a.loaded, a.lacksStandby(), standbys}
		s.approved.Store(&approved)
		s.refusal.Store("")
		return approved, nil
	}
}

// refuse returns the error for an unsafe arrangement. It logs each new reason once
// the store is open, since its callers only try again.
func (s *Store) refuse(reason error) error {
	err := errUnsafe(reason)
	if last := s.refusal.Swap(err.Error()); last != nil && last != err.Error() {
		slog.Error("the shard serves nothing", "err", err)
	}
	return err
}

func errUnsafe(reason error) error {
	return fmt.Errorf(`%w: %w (see docs/operate/postgres-standbys.md)`, ErrUnsafeFailover, reason)
}
