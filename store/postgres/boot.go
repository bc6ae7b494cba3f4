package postgres

import (
	"context"
	"sync"

	"github.com/ferrybook/mayfly/store"
)

// boots turns the server's boots into the store's.
//
// What guards a boot is in the shard's memory: the sessions, and the tails. So a boot must not outlast that.
// And without a synchronous standby nothing stops an old primary, where a shard that found its way
// back would find records that look trusted and have missed everything since.
// So the store draws a boot of its own when it is opened, and again whenever it is
// answered under another boot than the last time.
type boots struct {
	mu          sync.Mutex
	server, own store.Boot
}

// fromServer returns the store's boot for an answer under the server's, and
// whether that is a change from an earlier one.
func (b *boots) fromServer(server store.Boot) (own store.Boot, changed bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if server != b.server {
		changed = b.server != 0
		//guard:postgres-store-draws-its-own-boot store.NewBoot() => server
		//guard:tails-are-forgotten-only-with-their-boot store.NewBoot() => server
		b.server, b.own = server, store.NewBoot()
	}
	return b.own, changed
}

// toServer returns the server's boot that a claim was made under, or 0, which is
// no server's, if the store's boot has changed since.
func (b *boots) toServer(own store.Boot) store.Boot {
	b.mu.Lock()
	defer b.mu.Unlock()
	if own != b.own {
		return 0
	}
	return b.server
}

// ServerBoot returns the server's boot behind the store's present one, as a [View] shows it. While that stays the same the
// server has lost nothing, but by damage. It returns 0 for any other boot, and if an old primary could be served.
func (s *Store) ServerBoot(own store.Boot) store.Boot {
	//guard:server-that-may-be-an-old-primary-vouches-for-nothing false
	if s.failover != Synchronous {
		return 0
	}
	return s.boots.toServer(own)
}

// bootOf returns the server's boot that a bid names, or nil if it names none.
func (s *Store) bootOf(b store.Bid) *int64 {
	//guard:postgres-checks-bids-boot true
	if b.Boot == 0 {
		return nil
	}
	return new(int64(s.boots.toServer(b.Boot)))
}

// EndBoot gives the store a new boot, if it still has this one. It is for a caller who has seen the
// rows go back in time with nothing else to show it, as when a machine is resumed from a snapshot,
// and for one who must end every claim at once.
func (s *Store) EndBoot(ctx context.Context, boot store.Boot) error {
	return s.query(ctx, "SELECT end_boot($1)", []any{int64(s.boots.toServer(boot))}, new(bool))
}

// boot returns the store's boot for an answer under the server's.
func (s *Store) boot(server store.Boot) store.Boot {
	own, changed := s.boots.fromServer(server)
	if changed {
		s.pool.Reset() // some connections may lead to the other server
	}
	return own
}
