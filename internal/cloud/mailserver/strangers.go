package mailserver

import (
	"context"
	"math"
	"net/netip"
	"time"

	nats "github.com/nats-io/nats-server/v2/server"

	"github.com/ferrybook/mayfly/internal/link/listener"
)

// sweepEvery is short enough that few connections can arrive between two sweeps.
const sweepEvery = 100 * time.Millisecond

// limitStrangers keeps strangers from using up the server's connections, until
// ctx is done. NATS accepts its own connections, so a [listener.Pool] cannot see
// them arrive, and a relay in front of it would slow every letter. They are
// counted afterwards instead, and put out in the same order.
func (s *Server) limitStrangers(ctx context.Context, limit int) {
	// A sweep looks at every connection, so it waits until there are more than the
	// trusted ones that the last one found, and the strangers allowed.
	trusted := 0
	for tick := time.Tick(sweepEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		all := s.nats.NumClients()
		trusted = min(trusted, all)
		if all > trusted+limit {
			trusted = s.sweep(limit)
		}
	}
}

// sweep hangs up on the strangers beyond limit, and counts the other clients.
func (s *Server) sweep(limit int) (trusted int) {
	list, err := s.nats.Connz(&nats.ConnzOptions{Sort: nats.ByCid, Limit: math.MaxInt32})
	if err != nil {
		return 0 // only options that are not valid cause one
	}
	var strangers listener.Queue[uint64]
	for _, c := range list.Conns {
		// Every client library gives its language with its token, and NATS hangs up
		// at once on a wrong token.
		if c.Lang != "" {
			trusted++
			continue
		}
		from, _ := netip.ParseAddr(c.IP)
		strangers.Push(c.Cid, from)
	}
	for strangers.Len() > limit {
		id := strangers.First()
		strangers.Remove(id)
		s.nats.DisconnectClientByID(id) // it fails only if the client has left
	}
	return trusted
}
