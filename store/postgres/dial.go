package postgres

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/internal/limiter"
)

// A URL that names several servers is there for a failover, and routes must be back within five
// seconds of that. The old primary's machine is then often dead, and so refuses nothing. Every new
// connection tries it first, with TLS and without, and a shard makes four in turn.
//
// None of this bears on safety: whichever server is reached is checked as any other is.
const (
	// nextServerAfter is how long a server's kernel has to accept a connection.
	nextServerAfter = 300 * time.Millisecond
	// passOverFor is how long one that has not is left alone.
	passOverFor = time.Second
)

// silentAt holds the time at which an address last let a dial time out. It is the
// process's, since a shard opens new stores after a failover.
var silentAt sync.Map

var errSilent = errors.New("it has just been silent")

func dialOneOfSeveral(ctx context.Context, network, address string) (net.Conn, error) {
	if at, ok := silentAt.Load(address); ok && time.Since(at.(time.Time)) < passOverFor {
		return nil, errSilent
	}
	dialer := limiter.DialerWithin(store.Timeout)
	dialer.Timeout = nextServerAfter
	c, err := dialer.DialContext(ctx, network, address)
	if os.IsTimeout(err) && ctx.Err() == nil {
		silentAt.Store(address, time.Now())
	}
	return c, err
}

func namesSeveralServers(c *pgx.ConnConfig) bool {
	for _, other := range c.Fallbacks {
		if other.Host != c.Host || other.Port != c.Port {
			return true
		}
	}
	return false
}
