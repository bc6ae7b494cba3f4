package shard

import (
	"errors"
	"testing"

	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/store"
)

// A new stamp alone would not: the old cluster's shard has checked that already.
func TestARestoreFencesWhoeverHasTheDatabaseOpen(t *testing.T) {
	t.Parallel()
	ctx, url, origin := t.Context(), pgtest.New(t).URL, stamp.Origin{Cluster: "old"}
	open := func(number int) (mustBeFenced func(when string)) {
		st := golden.Must(Open(ctx, Config{Cluster: "old", Number: number, URL: url}))
		t.Cleanup(func() { st.Close() })
		claim := golden.Must(st.Claim(ctx, store.Bid{Partition: "p", Incarnation: 1}))
		return func(when string) {
			if err := st.Write(ctx, claim, store.Batch{Puts: []store.Item{{Key: []byte("k")}}}); !errors.Is(err, store.ErrRestarted) {
				t.Errorf("after the %s, a write of the old cluster gets %v", when, err)
			}
		}
	}
	first, second := open(0), open(1)

	golden.Must(0, Restore(ctx, Config{Origin: origin, URL: url}))
	first("restore")
	for _, other := range []Config{{Cluster: "old", URL: url}, {Cluster: "new", Origin: stamp.Origin{Cluster: "old", Backup: "monday"}, URL: url}} {
		if _, err := Open(ctx, other); !errors.Is(err, stamp.ErrWrong) {
			t.Errorf("cluster %s, %v, opens the database: %v", other.Cluster, other.Origin, err)
		}
	}

	t.Log("the second shard's restore is cut short between its stamp and its boot")
	cfg := Config{Cluster: "new", Origin: origin, Number: 1, URL: url}
	st := golden.Must(cfg.open(ctx, cfg.schema()))
	defer st.Close()
	golden.Must(cfg.shardStamp().From(origin).Apply(ctx, st, cfg.shardStamp().Of("old")))
	golden.Must(Open(ctx, cfg)).Close()
	second("founding")
}

// The URL has the parameter that a recovered copy needs, and names the original by mistake.
func TestADatabaseThatIsOnlyCheckedIsLeftAsItIs(t *testing.T) {
	t.Parallel()
	ctx, db := t.Context(), pgtest.New(t)
	cfg := Config{Origin: stamp.Origin{Cluster: "old"}, URL: db.URL + "&failover=accept-loss"}
	check := func(cluster, unchanged string) {
		t.Helper()
		shared, _, err := Inspect(ctx, cfg)
		if own := golden.Must(CheckRestore(ctx, cfg)); err != nil || shared.Cluster != cluster || own.Cluster != cluster {
			t.Errorf("the stamps are %v and %v, and not those of cluster %q: %v", shared, own, cluster, err)
		}
		if err := db.Try("psql", db.URL, "--command", "SELECT 1 / ("+unchanged+")::integer"); err != nil {
			t.Errorf("the database has changed, and %s is false: %v", unchanged, err)
		}
	}
	check("", "NOT EXISTS (SELECT FROM pg_namespace WHERE nspname LIKE 'mayfly%')")

	golden.Must(Open(ctx, Config{Cluster: "old", URL: db.URL})).Close()
	db.Exec("UPDATE mayfly_server.standbys SET names = '{away}'")
	check("old", "SELECT names = '{away}' FROM mayfly_server.standbys")
}
