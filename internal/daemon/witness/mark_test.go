package witness

import (
	"context"
	"errors"
	"testing"

	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
)

// presentClaim returns the claim of the worker that last had the route's record on a volume.
func presentClaim(t *testing.T, v *volume) store.Claim {
	page := golden.Must(v.Read(t.Context(), wal.Newest(route.Partition(1))))
	return store.Claim{Partition: route.Partition(1), Boot: page.Boot, Incarnation: page.Incarnation}
}

// The worker may have in memory what a majority of the disks have lost, and can store that only under a claim.
func TestTheWorkerOfADiskThatIsBehindCanClaimAgain(t *testing.T) {
	m := newSite(t, withAll)[0]
	old, newest := goBack(m)
	had := presentClaim(t, newest)
	m.run(old).mustBeLost()
	if _, err := old.Claim(t.Context(), store.Bid{Partition: had.Partition, Incarnation: had.Incarnation + 1, Token: 1}); err != nil {
		t.Errorf("its bid got %v", err)
	}
}

// Nothing else has fenced that worker, and its next value would undo the mark.
func TestTheWorkerOfADatabaseThatGoesBackUnderItsBootIsFenced(t *testing.T) {
	m, db := newSite(t, withAll)[0], newVolume(t)
	m.shard.URL = databaseURL
	r := m.run(db)
	rows, had := db.data.Load().Restart(), presentClaim(t, db)
	r.counts(3)
	db.data.Store(rows)
	m.run(db).mustBeLost()
	if err := db.Write(t.Context(), had, store.Batch{}); !errors.Is(err, store.ErrFenced) {
		t.Errorf("its write got %v", err)
	}
}

// Bug V11. The same, though the shard's entry is damaged too, and no longer names that boot.
func TestTheWorkerOfADatabaseWhoseEntryIsDamagedIsFenced(t *testing.T) {
	m, db := newSite(t, withAll)[0], newVolume(t)
	m.shard.URL = databaseURL
	r := m.run(db)
	rows, had, entry := db.data.Load().Restart(), presentClaim(t, db), r.claim
	r.counts(3)
	db.data.Store(rows)
	if err := db.Write(t.Context(), entry, store.Batch{Puts: []store.Item{{Key: entryKey, Value: []byte("rot")}}}); err != nil {
		t.Fatal(err)
	}
	m.run(db).mustBeLost()
	if err := db.Write(t.Context(), had, store.Batch{}); !errors.Is(err, store.ErrFenced) {
		t.Errorf("its write got %v", err)
	}
}

// A database is a volume whose boot can be ended.
type database struct{ *volume }

func (db database) EndBoot(context.Context, store.Boot) error {
	db.boot = store.NewBoot()
	return nil
}

// Otherwise its records would rejoin in the epochs in which they may have cast votes that they have forgotten.
func TestADatabaseThatWentBackWhileItsShardWasDownGetsANewBoot(t *testing.T) {
	m, db := newSite(t, withAll)[0], database{newVolume(t)}
	m.shard.URL = databaseURL
	r := m.run(db)
	rows, was := db.data.Load().Restart(), db.boot
	r.counts(3)
	db.data.Store(rows)
	if _, err := m.judge(db); !errors.Is(err, store.ErrRestarted) || db.boot == was {
		t.Fatalf("it keeps its boot, and the shard is told %v", err)
	}
	m.run(db).mustBeLost()
}
