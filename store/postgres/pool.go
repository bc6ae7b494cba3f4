package postgres

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
)

const (
	// connections is the least that a pool is given, unless the URL has pool_max_conns or the server has no room.
	connections = 8
	// serverConnections is how many the shards on one server may have together. It
	// leaves room under PostgreSQL's default limit of 100. Five shards get 13 each, of
	// which their counts take one when the server is slow.
	serverConnections = 65
	// poolerConnections is PgBouncer's default_pool_size. A client cannot ask for the real one.
	poolerConnections = 20
)

// sharersParameter carries a sharers in a URL.
const sharersParameter = "pool_sharers"

// sharers counts the shards that have each of a shard's limits in common with it, itself included.
type sharers struct{ server, role, database int }

// Share returns the URL for one shard, given those of all. [Open] then keeps
// it to its share of the server's connections, so that it never locks another out.
func Share(url string, all []string) string {
	own, _, err := parse(url)
	if err != nil {
		return url // for Open to refuse
	}
	var n sharers
	for _, url := range all {
		other, _, err := parse(url)
		if err != nil || other.ConnConfig.Host != own.ConnConfig.Host || other.ConnConfig.Port != own.ConnConfig.Port {
			continue
		}
		n.server++
		if other.ConnConfig.User == own.ConnConfig.User {
			n.role++
		}
		if other.ConnConfig.Database == own.ConnConfig.Database {
			n.database++
		}
	}
	separator := "?"
	if strings.Contains(url, "?") {
		separator = "&"
	}
	return fmt.Sprintf("%s%s%s=%d.%d.%d", url, separator, sharersParameter, n.server, n.role, n.database)
}

func sharersOf(url string) sharers {
	n := sharers{1, 1, 1}
	_, counts, _ := strings.Cut(url, sharersParameter+"=")
	fmt.Sscanf(counts, "%d.%d.%d", &n.server, &n.role, &n.database)
	return n
}

// poolSize returns how many connections a shard may keep. A call to a quick server has
// a connection to itself, so that bounds the calls which the shard can make.
func poolSize(ctx context.Context, c *pgx.Conn, url string, most int32) (size int, pooled bool, err error) {
	if pooled, err = checkPooler(ctx, c); err != nil {
		return 0, pooled, err
	}
	var server, role, database, others int
	const sql = `SELECT current_setting('max_connections')::int - current_setting('superuser_reserved_connections')::int,
		CASE WHEN rolsuper THEN -1 ELSE rolconnlimit END, CASE WHEN rolsuper THEN -1 ELSE datconnlimit END,
		(SELECT count(*) FROM pg_stat_activity WHERE datid IS NOT NULL AND usesysid IS NOT NULL AND application_name NOT LIKE 'mayfly%')
		FROM pg_roles, pg_database WHERE rolname = session_user AND datname = current_database()`
	if err := c.QueryRow(ctx, sql, unprepared).Scan(&server, &role, &database, &others); err != nil {
		return 0, pooled, err
	}
	// A shard makes one more for a moment, to check a stamp or a standby.
	share := func(limit, shards int) int { return limit/shards - 1 }
	n := sharersOf(url)
	size = min(int(most), share(server-others, n.server))
	if pooled && !strings.Contains(url, "pool_max_conns") {
		size = min(size, share(poolerConnections, min(n.role, n.database)))
	}
	for _, l := range []struct {
		name          string
		limit, shards int
	}{{"max_connections", server, n.server}, {"the role's CONNECTION LIMIT", role, n.role}, {"the database's CONNECTION LIMIT", database, n.database}} {
		if l.limit < 0 {
			continue
		}
		if share(l.limit, l.shards) < 1 {
			return 0, pooled, fmt.Errorf("%s allows %d connections, and %d shards need at least %d, even with pool_max_conns=1", l.name, l.limit, l.shards, 2*l.shards)
		}
		size = min(size, share(l.limit, l.shards))
	}
	return max(size, 1), pooled, nil
}

// wantedSize returns the size of a pool on a server that has room.
func wantedSize(url string, cfg *pgxpool.Config) int32 {
	switch {
	case strings.Contains(url, "pool_max_conns"):
		return cfg.MaxConns
	case !strings.Contains(url, sharersParameter):
		return connections
	}
	// No shard takes more than half, since the server may have other users, or two names.
	return int32(max(connections, serverConnections/max(sharersOf(url).server, 2)))
}

// openPool returns a pool, and how many of its connections may be used at once. It has no more than were.
func openPool(ctx context.Context, url string, cfg *pgxpool.Config, schema string, open *sockets) (*pgxpool.Pool, int, error) {
	var size atomic.Int64
	var schemaSetup setup
	cfg.MaxConns = wantedSize(url, cfg)
	cfg.AfterConnect = func(ctx context.Context, c *pgx.Conn) error {
		if size.Load() == 0 { // the first, so nothing has been written yet
			n, _, err := poolSize(ctx, c, url, cfg.MaxConns)
			if err != nil {
				return err
			}
			size.Store(int64(n))
		}
		if _, err := beginSession(ctx, c, schema); err != nil {
			return err
		}
		open.add(c)
		return schemaSetup.ensure(ctx, c)
	}
	pool, err := pgxpool.NewWithConfig(ctx, cfg)
	if err != nil {
		return nil, 0, err
	}
	if err := pool.AcquireFunc(ctx, func(*pgxpool.Conn) error { return nil }); err != nil {
		pool.Close()
		return nil, 0, err
	}
	return pool, int(size.Load()), nil
}

// Reshare gives up the connections beyond the share in a later URL from [Share]. No call fails for that, and the boot stays.
// It must not be called during another Reshare, or Close.
func (s *Store) Reshare(ctx context.Context, url string) error {
	cfg, _, err := parse(url)
	if err != nil {
		return err
	}
	var size int
	err = s.calls.Do(ctx, func(ctx context.Context) error {
		return s.pool.AcquireFunc(ctx, func(c *pgxpool.Conn) (err error) {
			size, _, err = poolSize(ctx, c.Conn(), url, wantedSize(url, cfg))
			return err
		})
	})
	if err == nil && s.calls.Shrink(ctx, size) {
		s.pace.setConnections(size)
		s.repeats.pace.setConnections(size)
		s.pool.Reset()
	}
	return err
}
