package postgres

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// session holds the settings of every connection.
var session = map[string]string{
	// The fence must be read with a snapshot taken after its lock was granted.
	"default_transaction_isolation": "read committed",
	// Every statement walks a primary key, whatever the statistics say.
	"enable_seqscan":    "off",
	"enable_bitmapscan": "off",
	"plan_cache_mode":   "force_generic_plan",
	"jit":               "off",
	// Whatever the role's own time-outs, a call may wait for a lock, and a connection for a call.
	"statement_timeout":    "10s",
	"lock_timeout":         "0",
	"idle_session_timeout": "0",
	// A view's results come as text, in which the driver reads no other form of bytes.
	"bytea_output": "hex",
	// Only a warning tells that a commit did not wait for the standby.
	"client_min_messages": "warning",
	// A shard gives up a silent connection, or loses power, without the server's hearing of it. By
	// default the server would keep that session, and its locks, for over two hours.
	"tcp_keepalives_idle":     "2",
	"tcp_keepalives_interval": "1",
	"tcp_keepalives_count":    "3",
	"tcp_user_timeout":        "10s",
}

// unprepared leaves nothing in the session, which may turn out to be a pooler's shared one.
const unprepared = pgx.QueryExecModeExec

// sessionKey holds, in a connection's custom data, the value of sessionSQL that it began with.
const (
	sessionKey = "session"
	sessionSQL = "pg_backend_pid() || current_setting('search_path')"
)

// beginSession gives a new connection its settings, and returns its [backend]. They are not sent with the login, where
// a pooler refuses them, or can be told to drop them. Without search_path all shards would share one schema.
func beginSession(ctx context.Context, c *pgx.Conn, schema string) (pid uint32, _ error) {
	path := pgx.Identifier{schema}.Sanitize()
	names, values := []string{"search_path"}, []string{path}
	for name, value := range session {
		names, values = append(names, name), append(values, value)
	}
	ctx, cancel := context.WithTimeout(ctx, c.Config().ConnectTimeout) // a full pooler lets the first statement wait
	defer cancel()
	const sql = `SELECT pg_backend_pid(), CASE WHEN pg_is_in_recovery() THEN '' ELSE extract(epoch FROM pg_postmaster_start_time())::text END,
		count(set_config(name, value, false)) FROM unnest($1::text[], $2::text[]) AS s(name, value)`
	var primary string
	err := c.QueryRow(ctx, sql, unprepared, names, values).Scan(&pid, &primary, nil)
	c.PgConn().CustomData()[primaryKey] = primary
	c.PgConn().CustomData()[sessionKey] = fmt.Sprint(pid, path)
	c.PgConn().CustomData()[beganKey] = time.Now()
	return pid, err
}

const (
	beganKey   = "began"
	primaryKey = "primary" // when its server started, or "" if that is a standby
)

// endFailingSession follows a call that has failed. A session keeps the settings that its role and database had
// at the login, such as being read-only, and would fail on once they are mended. Each lasts a second, to spare the server.
func endFailingSession(ctx context.Context, c *pgx.Conn) {
	if time.Since(c.PgConn().CustomData()[beganKey].(time.Time)) > time.Second {
		c.Close(ctx)
	}
}

// backend returns the server's process that has answered. A pooler gives its clients a made-up one at the login.
func backend(ctx context.Context, c *pgx.Conn) (pid uint32, err error) {
	ctx, cancel := context.WithTimeout(ctx, c.Config().ConnectTimeout)
	defer cancel()
	err = c.QueryRow(ctx, "SELECT pg_backend_pid()", unprepared).Scan(&pid)
	return pid, err
}

var errSharedSession = errors.New("a pooler shares the server's sessions among its clients, and each shard needs its own: use pool_mode = session, or the server's own port")

// checkPooler reports whether c leads through a pooler, and fails if that is not in session mode.
func checkPooler(ctx context.Context, c *pgx.Conn) (pooled bool, _ error) {
	own, err := backend(ctx, c)
	if err != nil || own == c.PgConn().PID() {
		return false, err
	}
	other, err := pgx.ConnectConfig(ctx, c.Config())
	if err != nil {
		return true, err
	}
	defer other.Close(ctx)
	// Whether it hands out the last session that was used or the next in turn, one of the two finds that out.
	for range 4 {
		for _, client := range []*pgx.Conn{other, c} {
			pid, err := backend(ctx, client)
			if err != nil {
				return true, fmt.Errorf("the pooler has no second connection: %w", err)
			}
			if (pid == own) != (client == c) {
				return true, errSharedSession
			}
		}
	}
	return true, nil
}

// IsUnavailable reports whether a server's refusal may pass by itself: it is starting,
// stopping, full, or a standby that is yet to be promoted.
func IsUnavailable(err error) bool {
	code := codeOf(err)
	return strings.HasPrefix(code, "08") || strings.HasPrefix(code, "53") || strings.HasPrefix(code, "57") || code == "25006" ||
		errors.Is(err, pgconn.ErrReadOnlyConnection) || errors.Is(err, io.ErrUnexpectedEOF)
}
