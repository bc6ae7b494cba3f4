package shard

import (
	"errors"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/internal/verify/awstest"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/store"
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
			if err == nil || errors.Is(err, errUnpinned) {
				break
			}
		}
		return err
	}
	claim := func() error { _, err := st.Claim(t.Context(), bid); return err }
	read := func() error { _, err := st.Read(t.Context(), store.Query{Partition: "p"}); return err }
	multiRead := func() error {
		return st.(store.MultiStore).MultiRead(t.Context(), []store.Query{{Partition: "p"}})[0].Err
	}

	sql("DROP DATABASE ours WITH (FORCE)", "CREATE DATABASE ours TEMPLATE theirs")
	for name, call := range map[string]func() error{"bid": claim, "read": read, "multi-read": multiRead} {
		if err := settled(call); !errors.Is(err, errUnpinned) {
			t.Errorf("in a stranger's database, a %s got %v", name, err)
		}
	}
	select {
	case <-st.(mortal).Stopped():
	default:
		t.Error("the shard would not open it again")
	}
	if _, err := Open(t.Context(), at("ours", "ours")); !errors.Is(err, stamp.ErrWrong) {
		t.Errorf("when it was opened again: %v", err)
	}
	theirs := mustOpen(t, at("ours", "theirs"))
	page, err := theirs.Read(t.Context(), store.Query{Partition: "p"})
	theirs.Close()
	if err != nil || page.Incarnation != 0 {
		t.Errorf("the stranger's partition is at %d (%v)", page.Incarnation, err)
	}

	sql("DROP DATABASE ours WITH (FORCE)", "CREATE DATABASE ours")
	mustOpen(t, at("ours", "ours")).Close()
	if _, err := Open(t.Context(), at("ours", "theirs")); !errors.Is(err, stamp.ErrWrong) {
		t.Errorf("it was not stamped: %v", err)
	}
}

// A bid takes a read and a claim, which on a slow server outlast the bidder's patience. So its repeat must take only one.
func TestARepeatOfABidThatHasWonTakesOneCall(t *testing.T) {
	t.Parallel()
	db := pgtest.New(t)
	cfg := Config{URL: db.URL, Cluster: "ours"}
	st, neighbour := mustOpen(t, cfg), mustOpen(t, cfg)
	defer st.Close()
	defer neighbour.Close()
	bid := store.Bid{Partition: "p", Incarnation: 1, Token: 1}
	first, err := st.Claim(t.Context(), bid)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := st.Claim(t.Context(), store.Bid{Partition: "p", Incarnation: 1, Token: 2}); !errors.Is(err, store.ErrFenced) {
		t.Errorf("a rival's bid got %v", err)
	}

	db.Exec(`ALTER TABLE mayfly_shard_0.fences ADD CONSTRAINT no_second_claim CHECK (token <> 1) NOT VALID`)
	if again, err := st.Claim(t.Context(), bid); err != nil || again != first {
		t.Errorf("the repeat got %v, %v", again, err)
	}
	db.Exec(`ALTER TABLE mayfly_shard_0.fences DROP CONSTRAINT no_second_claim`)

	if _, err := neighbour.Claim(t.Context(), store.Bid{Partition: "p", Incarnation: 2}); err != nil {
		t.Fatal(err)
	}
	if _, err := st.Claim(t.Context(), bid); !errors.Is(err, store.ErrFenced) {
		t.Errorf("a repeat after a higher bid got %v", err)
	}
}
