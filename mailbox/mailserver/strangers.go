package mailserver

import (
	"context"
	"math"
	"net/netip"
	"sync"
	"time"

	nats "github.com/nats-io/nats-server/v2/server"

	"github.com/ferrybook/mayfly/internal/base/listener"
)

const (
	// sweepEvery is short enough that few connections can arrive between two sweeps.
	sweepEvery = 100 * time.Millisecond
	// A flood is over once no stranger has had to be put out for calmAfter.
	calmAfter = 5 * time.Second
)

// limitStrangers keeps strangers from using up the server's connections, until
// ctx is done. NATS accepts its own connections, so a [listener.Pool] cannot see
// them arrive, and a relay in front of it would slow every letter. They are
// counted afterwards instead, and put out in the same order.
//
// flooded is told whenever strangers are put out, and when that has ended.
func (s *Server) limitStrangers(ctx context.Context, limit int, flooded func(bool)) {
	// A sweep looks at every connection, so it waits until there are more than the
	// trusted ones that the last one found, and the strangers allowed.
	trusted := 0
	var lastSurplus time.Time // zero while there is no flood
	for tick := time.Tick(sweepEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		all := s.nats.NumClients()
		trusted = min(trusted, all)
		var surplus []uint64
		if all > trusted+limit {
			trusted, surplus = s.census(limit)
		}
		switch {
		case len(surplus) > 0:
			flooded(true)
			lastSurplus = time.Now()
			s.hangUp(surplus)
		case !lastSurplus.IsZero() && time.Since(lastSurplus) > calmAfter:
			flooded(false)
			lastSurplus = time.Time{}
		}
	}
}

// census counts the trusted clients, and lists the strangers beyond limit.
func (s *Server) census(limit int) (trusted int, surplus []uint64) {
	list, err := s.nats.Connz(&nats.ConnzOptions{Sort: nats.ByCid, Limit: math.MaxInt32})
	if err != nil {
		return 0, nil // only options that are not valid cause one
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
		surplus = append(surplus, id)
	}
	return trusted, surplus
}

// hangUp disconnects all at once. One after another, each would wait for the
// server's lock behind the newcomers, and the flood would gain on the sweep.
func (s *Server) hangUp(clients []uint64) {
	var closing sync.WaitGroup
	for _, id := range clients {
		closing.Go(func() { s.nats.DisconnectClientByID(id) }) // it fails only if the client has left
	}
	closing.Wait()
}
