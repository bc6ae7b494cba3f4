package postgres

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/ferrybook/mayfly/internal/base/clock"
)

// Behind a proxy, TCP never shows that a server has died, since the proxy's kernel answers for it.
// So the connections to one server are closed as soon as a new one leads to another primary.

const (
	// stuckAfter is how long a call runs before a new connection is tried, and probeEvery is how often one then is.
	stuckAfter = 1500 * time.Millisecond
	probeEvery = 500 * time.Millisecond
)

// sockets knows where a pool's connections lead.
type sockets struct {
	primaries sync.Map     // by net.Conn: its primaryKey
	stuck     atomic.Int64 // calls
}

// add is told of each new connection in the pool.
func (s *sockets) add(c *pgx.Conn) {
	s.closeOthers(c)
	socket, closed := c.PgConn().Conn(), c.PgConn().CleanupDone()
	s.primaries.Store(socket, c.PgConn().CustomData()[primaryKey])
	go func() {
		<-closed
		s.primaries.Delete(socket)
	}()
}

// closeOthers closes the connections that do not lead to c's server, if that is a primary.
func (s *sockets) closeOthers(c *pgx.Conn) {
	present := c.PgConn().CustomData()[primaryKey]
	for socket, primary := range s.primaries.Range {
		//guard:connections-to-an-old-primary-are-closed present != "" && primary != present && false
		if present != "" && primary != present {
			socket.(net.Conn).Close()
		}
	}
}

// begin is told of each call, and returns what is told of its end.
func (s *sockets) begin() (end func()) {
	timer := time.AfterFunc(stuckAfter, func() { s.stuck.Add(1) })
	return func() {
		if !timer.Stop() {
			s.stuck.Add(-1)
		}
	}
}

// watch tries new connections while a call is stuck, until ctx is done.
func (s *sockets) watch(ctx context.Context, cfg *pgx.ConnConfig) {
	for clock.Sleep(ctx, probeEvery) {
		//guard:stuck-call-has-a-new-connection-tried true
		if s.stuck.Load() <= 0 {
			continue
		}
		if c, err := pgx.ConnectConfig(ctx, cfg); err == nil {
			if _, err := beginSession(ctx, c, "pg_catalog"); err == nil {
				s.closeOthers(c)
			}
			c.Close(ctx)
		}
	}
}
