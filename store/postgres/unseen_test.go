package postgres

import (
	"errors"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/store"
)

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

// Bug XA6.
func TestRowsThatVanishFromBothTablesAreMissed(t *testing.T) {
	t.Parallel()
	pg := pgtest.NewWithSmallCache(t)
	s := mustOpen(t, pg.URL, "shard")
	golden.Must(0, s.Write(t.Context(), mustClaim(t, s, 1), put("sale")))
	pg.Damage("shard.items", pgtest.Blank)
	pg.Damage("shard.key_copies", pgtest.Blank)
	mustClaim(t, s, 2) // as the next worker does
	all, last := store.Query{Partition: "p"}, store.Query{Partition: "p", Last: true}
	if _, err := s.Read(t.Context(), all); !errors.Is(err, ErrDamaged) || s.Damage() == nil {
		t.Errorf("a read gets %v", err)
	}
	if err := s.MultiRead(t.Context(), []store.Query{last})[0].Err; !errors.Is(err, ErrDamaged) {
		t.Errorf("a read of the last key gets %v", err)
	}

	_, err := mustOpen(t, pg.URL, "shard").Read(t.Context(), all) // the shard has restarted
	if err == nil {
		err = errors.New("a write is gone without a word")
	} else if errors.Is(err, ErrDamaged) {
		err = nil
	}
	knownissue.Expect(t, "XA6", "gone without a word", err)
}
