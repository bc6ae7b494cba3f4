package postgres

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/ferrybook/mayfly/internal/base/lan"
	"github.com/ferrybook/mayfly/store"
)

// A URL that names several servers is there for a failover, and routes must be back within five
// seconds of that. The old primary's machine is then often dead, and so refuses nothing. Every new
// connection tries it first, with TLS and without, and a shard makes four in turn.
//
// None of this bears on safety: whichever server is reached is checked as any other is.
const (
	// nextServerAfter is how long a server's kernel has to accept a connection, beyond twice
	// the time that it last took.
	nextServerAfter = 300 * time.Millisecond
	// passOverFor is how long one that has not is left alone.
	passOverFor = time.Second
)

// An impatientDialer soon gives up on a server that is silent, but not on one that is only far away.
type impatientDialer struct {
	dial func(ctx context.Context, network, address string) (net.Conn, error) // must end by itself

	patience sync.Map // by address: how long to wait, which is at first as long as for any call
	silentAt sync.Map // by address: when it last outlasted that
}

// oneOfSeveral is the process's, since a shard opens new stores after a failover.
var oneOfSeveral = &impatientDialer{dial: lan.Dialer(store.Timeout).DialContext}

var errSilent = errors.New("it has just been silent")

func (d *impatientDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if at, ok := d.silentAt.Load(address); ok && time.Since(at.(time.Time)) < passOverFor {
		return nil, errSilent
	}
	patience, _ := d.patience.LoadOrStore(address, store.Timeout)
	limited, cancel := context.WithTimeout(ctx, patience.(time.Duration))
	defer cancel()
	c, err := d.measure(limited, network, address)
	if os.IsTimeout(err) && ctx.Err() == nil {
		d.patience.CompareAndSwap(address, store.Timeout, nextServerAfter) // it has never answered
		d.silentAt.Store(address, time.Now())
		go d.lookAgain(network, address)
	}
	return c, err
}

// measure dials, and notes how long the server took.
func (d *impatientDialer) measure(ctx context.Context, network, address string) (net.Conn, error) {
	began := time.Now()
	c, err := d.dial(ctx, network, address)
	if err == nil {
		d.patience.Store(address, nextServerAfter+2*time.Since(began))
		d.silentAt.Delete(address)
	}
	return c, err
}

// lookAgain finds out whether a server has only grown slower, while nobody waits for that.
func (d *impatientDialer) lookAgain(network, address string) {
	if c, err := d.measure(context.Background(), network, address); err == nil {
		c.Close()
	}
}

func namesSeveralServers(c *pgx.ConnConfig) bool {
	for _, other := range c.Fallbacks {
		if other.Host != c.Host || other.Port != c.Port {
			return true
		}
	}
	return false
}
