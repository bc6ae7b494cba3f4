package postgres

import (
	"errors"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/store"
)

// readSale returns an error unless the store has the key "sale", or says that it is damaged.
func readSale(t *testing.T, s *Store) error {
	page, err := s.Read(t.Context(), store.Query{Partition: "p"})
	switch {
	case errors.Is(err, ErrDamaged):
		return nil
	case err == nil && !slices.ContainsFunc(page.Items, func(it store.Item) bool { return string(it.Key) == "sale" }):
		return errors.New("a write is gone without a word")
	}
	return err
}

func TestAStandbyWithoutFsyncIsRefusedThoughTheURLOmitsIt(t *testing.T) {
	p := newPair(t, "")
	p.synchronize()
	p.standby.Set("fsync", "off")
	p.standby.Stop()
	p.primary.Await("NOT EXISTS (SELECT FROM pg_stat_replication)")
	p.attach() // which is when a listed one is asked
	err := decided(t, func() error { return p.write("unsynced") })
	if err == nil {
		err = errors.New("a standby that does not sync has confirmed a write")
	} else if errors.Is(err, ErrUnsafeFailover) {
		err = nil
	}
	knownissue.Expect(t, "TB2", "has confirmed a write", err)
}

func TestRowsThatVanishFromBothTablesAreMissed(t *testing.T) {
	t.Parallel()
	pg := pgtest.NewWithSmallCache(t)
	s := mustOpen(t, pg.URL, "shard")
	golden.Must(0, s.Write(t.Context(), mustClaim(t, s, 1), put("sale")))
	pg.Damage("shard.items", pgtest.Blank)
	pg.Damage("shard.key_copies", pgtest.Blank)
	knownissue.Expect(t, "XA6", "gone without a word", readSale(t, s))
}
