package shard

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/internal/verify/awstest"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

func mustOpen(t *testing.T, cfg Config) store.Store {
	t.Helper()
	st, err := Open(t.Context(), cfg)
	if err != nil {
		t.Fatal(err)
	}
	return st
}

func TestEveryKindOfStoreKnowsItsOwn(t *testing.T) {
	for name, place := range map[string]func(*testing.T) Config{
		"disk":     func(t *testing.T) Config { return Config{Dir: t.TempDir()} },
		"postgres": func(t *testing.T) Config { return Config{URL: pgtest.New(t).URL} },
		"dynamodb": func(t *testing.T) Config {
			_, url := awstest.StartStorage(t).NewStore(t)
			return Config{URL: url}
		},
	} {
		t.Run(name, func(t *testing.T) {
			own := place(t)
			own.Cluster, own.Number, own.Stores, own.Instance = "ours", 2, 2, "first"
			mustOpen(t, own).Close()
			mustOpen(t, own).Close()

			stranger, neighbour := own, own
			stranger.Cluster, neighbour.Number = "theirs", 3
			for _, cfg := range []Config{stranger, neighbour} {
				if _, err := Open(t.Context(), cfg); !errors.Is(err, stamp.ErrWrong) {
					t.Errorf("as shard %d of %s: %v", cfg.Number, cfg.Cluster, err)
				}
			}

			copied := own
			copied.Instance, copied.Lineage = "trial", []string{"first", "trial"}
			st := mustOpen(t, copied)
			if own.URL != "" {
				if err := newLease(st, copied).take(t.Context()); err != nil {
					t.Fatal(err)
				}
			}
			st.Close()
			own.Instance, own.Lineage = "second", []string{"first", "second"}
			if _, err := Open(t.Context(), own); !errors.Is(err, ErrDiverged) {
				t.Errorf("after a copy has run on it: %v", err)
			}
			if last, err := LastUse(t.Context(), own); last.Instance != "trial" || err != nil {
				t.Errorf("it was last in %q (%v)", last.Instance, err)
			}

			own.Lineage, own.Left = []string{"trial", "second"}, map[string]int64{"trial": time.Now().Add(-time.Hour).UnixMilli()}
			if _, err := Open(t.Context(), own); !errors.Is(err, ErrDiverged) {
				t.Errorf("after it has run on in an instance that the machine had left: %v", err)
			}
			if own.URL == "" {
				return
			}
			if err := CheckLease(t.Context(), copied, true); !errors.Is(err, ErrOriginal) {
				t.Errorf("in place of a copy of it: %v", err)
			}
		})
	}
}

func TestADatabaseIsCheckedAgainWhenItChangesUnderAShard(t *testing.T) {
	db := pgtest.New(t)
	sql := func(statements ...string) {
		for _, s := range statements {
			db.Run("psql", "--command="+s, db.URL)
		}
	}
	at := func(database, cluster string) Config {
		return Config{URL: strings.Replace(db.URL, "/postgres?", "/"+database+"?", 1), Cluster: cluster}
	}
	sql("CREATE DATABASE ours", "CREATE DATABASE theirs")
	mustOpen(t, at("theirs", "theirs")).Close()
	st := mustOpen(t, at("ours", "ours"))
	defer st.Close()
	bid := store.Bid{Partition: "p", Incarnation: 1}
	// The pool finds its dead connections one call at a time.
	settled := func(call func() error) (err error) {
		for range 20 {
			err = call()
			if err == nil || errors.Is(err, stamp.ErrWrong) {
				break
			}
		}
		return err
	}
	claim := func() error { _, err := st.Claim(t.Context(), bid); return err }
	read := func() error { _, err := st.Read(t.Context(), store.Query{Partition: "p"}); return err }

	sql("DROP DATABASE ours WITH (FORCE)", "CREATE DATABASE ours TEMPLATE theirs")
	if claimed, read := settled(claim), settled(read); !errors.Is(claimed, stamp.ErrWrong) || !errors.Is(read, stamp.ErrWrong) {
		t.Errorf("in a stranger's database, a bid got %v and a read %v", claimed, read)
	}
	multiRead := func() error {
		return st.(store.MultiStore).MultiRead(t.Context(), []store.Query{{Partition: "p"}})[0].Err
	}
	if err := settled(multiRead); !errors.Is(err, stamp.ErrWrong) {
		t.Errorf("in a stranger's database, a multi-read got %v", err)
	}
	theirs := mustOpen(t, at("ours", "theirs"))
	page, err := theirs.Read(t.Context(), store.Query{Partition: "p"})
	theirs.Close()
	if err != nil || page.Incarnation != 0 {
		t.Errorf("the stranger's partition is at %d (%v)", page.Incarnation, err)
	}

	sql("DROP DATABASE ours WITH (FORCE)", "CREATE DATABASE ours")
	if err := settled(claim); err != nil {
		t.Errorf("in an empty database: %v", err)
	}
	if _, err := Open(t.Context(), at("ours", "theirs")); !errors.Is(err, stamp.ErrWrong) {
		t.Errorf("it was not stamped: %v", err)
	}
}

func TestALeaseIsTakenOnlyOnceItHasLapsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		st := memstore.New()
		original, restarted, copied := newLease(st, Config{Holder: "here"}), newLease(st, Config{Holder: "here"}), newLease(st, Config{Holder: "there"})
		began := time.Now()
		if err := errors.Join(original.take(t.Context()), restarted.take(t.Context())); err != nil || time.Since(began) > 0 {
			t.Fatalf("a start and a restart took %v: %v", time.Since(began), err)
		}

		ctx, pause := context.WithCancel(t.Context())
		go restarted.keep(ctx)
		if err := copied.take(t.Context()); !errors.Is(err, ErrLeased) {
			t.Errorf("while it is renewed: %v", err)
		}
		pause()
		synctest.Wait()
		if err := copied.take(t.Context()); err != nil {
			t.Errorf("after it has lapsed: %v", err)
		}

		go copied.keep(t.Context())
		if err := restarted.keep(t.Context()); !errors.Is(err, ErrLeased) {
			t.Errorf("the first holder woke, and got %v", err)
		}
	})
}
