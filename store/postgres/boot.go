package postgres

import (
	"context"
	"sync"

	"github.com/ferrybook/mayfly/store"
)

// boots turns the server's boots into the store's.
//
// As a rule they are the same, for a server's boot never comes back. But without a
// synchronous standby nothing stops an old primary, and a shard that found its way
// back there would find records that look trusted and have missed everything since.
// So where such standbys are allowed, the store draws a boot of its own when it is
// opened, and again whenever it is answered under another boot than the last time.
// Each move between servers is then a rollback like any other.
type boots struct {
	draw bool

	mu          sync.Mutex
	server, own store.Boot
}

// fromServer returns the store's boot for an answer under the server's, and
// whether that is a change from an earlier one.
func (b *boots) fromServer(server store.Boot) (own store.Boot, changed bool) {
	if !b.draw {
		return server, false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if server != b.server {
		changed = b.server != 0
		b.server, b.own = server, store.NewBoot()
	}
	return b.own, changed
}

// toServer returns the server's boot that a claim was made under, or 0, which is
// no server's, if the store's boot has changed since.
func (b *boots) toServer(own store.Boot) store.Boot {
	if !b.draw {
		return own
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if own != b.own {
		return 0
	}
	return b.server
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
