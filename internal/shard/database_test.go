package shard

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/store/postgres"
)

func TestADamagedSchemaIsKeptWhileItMayBeNeeded(t *testing.T) {
	t.Parallel()
	pg := pgtest.NewWithSmallCache(t)
	var answer atomic.Value
	admin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { httpjson.Answer(w, answer.Load()) }))
	defer admin.Close()
	p := &databaseShard{}
	p.cfg, p.admin = Config{Cluster: "ours", URL: pg.URL, Admin: admin.Listener.Addr().String()}, golden.Must(httpjson.NewClient(auth.Security{}))
	defer p.admin.Close()
	mustOpen(t, p.cfg).Close()
	pg.Damage("mayfly_shard_0.fences", pgtest.Blank)
	_, damage := Open(t.Context(), p.cfg)
	if !errors.Is(damage, postgres.ErrDamaged) {
		t.Fatalf("without its fences, it opens with %v", damage)
	}

	answer.Store(Redundancy{Needed: "it has the last copy"})
	if p.setAside(t.Context(), damage) == nil {
		t.Fatal("it was set aside while it was needed")
	}
	answer.Store(Redundancy{})
	if err := p.setAside(t.Context(), damage); err != nil {
		t.Fatal(err)
	}
	db := mustOpen(t, p.cfg).(*pinned)
	defer db.Close()
	for i, r := range []Redundancy{{OthersIntact: true}, {Refilled: true, InDoubt: true}, {Refilled: true, Irreplaceable: "it has a predecessor's log"}, {Refilled: true}} {
		answer.Store(r)
		p.dropAsides(t.Context(), db)
		if left := golden.Must(db.Asides(t.Context())); (len(left) == 0) != (i == 3) {
			t.Errorf("with %+v, the schemas that are left are %q", r, left)
		}
	}
}

func TestOnlyItsOwnShardMendsTheStampOfADatabase(t *testing.T) {
	t.Parallel()
	pg := pgtest.NewWithSmallCache(t)
	own, stranger := Config{Cluster: "ours", URL: pg.URL}, Config{Cluster: "theirs", URL: pg.URL, Number: 1}
	mustOpen(t, own).Close()
	pg.Damage(clusterSchema+".items", pgtest.Blank)
	if st, err := Open(t.Context(), stranger); err == nil {
		st.Close()
		t.Fatal("a stranger has taken the database")
	}
	mustOpen(t, own).Close()
	if _, err := Open(t.Context(), stranger); !errors.Is(err, stamp.ErrWrong) {
		t.Errorf("it was not stamped again: %v", err)
	}
}

// Bug TF2.
func TestALostNoteOfStandbysIsRenewedOnceEveryShardIsSetAside(t *testing.T) {
	t.Parallel()
	pg := pgtest.NewWithSmallCache(t)
	shards := []Config{{Cluster: "ours", URL: pg.URL}, {Cluster: "ours", URL: pg.URL, Number: 1}}
	open := func(cfg Config) error {
		st, err := Open(t.Context(), cfg)
		if err == nil {
			st.Close()
		}
		return err
	}
	openAll := func() {
		for _, cfg := range shards {
			mustOpen(t, cfg).Close()
		}
	}
	openAll()
	for _, relation := range []string{"standbys", "standbys_pkey"} {
		for _, harm := range []func([]byte){pgtest.Blank, pgtest.Flip} {
			pg.Damage("mayfly_server."+relation, harm)
			if err := open(Config{Cluster: "theirs", URL: pg.URL}); err == nil || errors.Is(err, postgres.ErrDamaged) {
				t.Fatalf("a stranger would take the schema, or set it aside: %v", err)
			}
			for _, cfg := range shards {
				if err := open(shards[0]); !errors.Is(err, postgres.ErrDamaged) {
					t.Fatalf("while shard %d has records, a damaged %s gives %v", cfg.Number, relation, err)
				}
				golden.Must(postgres.SetAside(t.Context(), cfg.URL, cfg.schema()))
			}
			openAll()
		}
	}
}
