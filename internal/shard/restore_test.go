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
	st := golden.Must(OpenAsFound(ctx, cfg))
	defer st.Close()
	golden.Must(cfg.shardStamp().From(origin).Apply(ctx, st, cfg.shardStamp().Of("old")))
	golden.Must(Open(ctx, cfg)).Close()
	second("founding")
}
