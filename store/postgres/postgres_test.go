package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/storetest"
)

func mustOpen(t *testing.T, url, schema string) *Store {
	t.Helper()
	s, err := Open(t.Context(), url, schema)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	return s
}

func put(key string) store.Batch { return store.Batch{Puts: []store.Item{{Key: []byte(key)}}} }

// decided repeats a call while its outcome is unknown, as a worker would.
func decided(t *testing.T, call func() error) error {
	t.Helper()
	for start := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		err := call()
		if err == nil || errors.Is(err, store.ErrFenced) || errors.Is(err, store.ErrRestarted) {
			return err
		} else if time.Since(start) > 30*time.Second {
			t.Fatal(err)
		}
	}
}

func mustClaim(t *testing.T, s *Store, n store.Incarnation) (c store.Claim) {
	t.Helper()
	if err := decided(t, func() (err error) {
		c, err = s.Claim(t.Context(), store.Bid{Partition: "p", Incarnation: n})
		return err
	}); err != nil {
		t.Fatal(err)
	}
	return c
}

func TestConformance(t *testing.T) {
	t.Parallel()
	pg := pgtest.New(t)
	// The user has the least privilege that will do, and a default that would
	// break the fence.
	pg.Exec("CREATE USER plain", "GRANT CREATE ON DATABASE postgres TO plain",
		"ALTER USER plain SET default_transaction_isolation = 'repeatable read'")
	url := pg.URL + "&user=plain"
	storetest.Run(t, func(t *testing.T) storetest.Subject {
		return storetest.Subject{Store: mustOpen(t, url, t.Name()), Break: pg.Kill, Restart: func() store.Store {
			pg.Stop()
			pg.Start()
			return mustOpen(t, url, t.Name())
		}}
	})
}

// Z45: the bid has passed every check on its way, and the boot ends before it lands.
func TestABidChangesNothingUnderAnotherBoot(t *testing.T) {
	t.Parallel()
	s := mustOpen(t, pgtest.New(t).URL, "s")
	late := store.Bid{Partition: "p", Incarnation: store.LastIncarnation, Boot: mustClaim(t, s, 1).Boot}
	if err := s.EndBoot(t.Context(), late.Boot); err != nil {
		t.Fatal(err)
	}
	if _, err := s.Claim(t.Context(), late); !errors.Is(err, store.ErrRestarted) {
		t.Errorf("alone, it gets %v", err)
	}
	timely := store.Bid{Partition: "p", Incarnation: 3, Boot: mustClaim(t, s, 2).Boot}
	o, err := s.carry(t.Context(), func() load { return load{bids: []store.Bid{late, timely}} })
	if err != nil || o.boots[0] >= 0 || s.boot(store.Boot(o.boots[1])) != timely.Boot {
		t.Errorf("in a shared transaction, it and a timely one get %v, %v", o.boots, err)
	}
	mustClaim(t, s, 4)
}

func TestBootChangesWheneverDataCouldBeLost(t *testing.T) {
	t.Parallel()
	pg := pgtest.New(t)
	pg.Exec("CREATE DATABASE live")
	url := pg.URLOf("live")
	s := mustOpen(t, url, "shard")
	psql := func(sql string) { pg.Run("psql", "-v", "ON_ERROR_STOP=1", "-c", sql, url) }
	disconnect := "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE datname = 'live'"

	// Each event is prepared before a claim, and happens after it.
	for i, event := range []struct {
		name            string
		prepare, happen func()
	}{
		{"clean restart", nil, func() { pg.Stop(); pg.Start() }},
		{"crash of the server", nil, func() { pg.Kill(); pg.Start() }},
		{"crash of a backend", nil, pg.Crash},
		{"restore of the files",
			func() { pg.Stop(); pg.Run("cp", "-a", "data", "copy"); pg.Start() },
			func() { pg.Stop(); pg.Run("rm", "-r", "data"); pg.Run("mv", "copy", "data"); pg.Start() }},
		{"restore of a dump, while running",
			func() { pg.Run("pg_dump", "--format=custom", "--file=dump", url) },
			func() { pg.Run("pg_restore", "--clean", "--single-transaction", "--dbname", url, "dump") }},
		{"reload of one table", nil, func() { psql("TRUNCATE shard.items") }},
		{"copy renamed into place",
			func() { pg.Exec(disconnect, "CREATE DATABASE copy TEMPLATE live") },
			func() { pg.Exec(disconnect, "DROP DATABASE live", "ALTER DATABASE copy RENAME TO live") }},
		{"loss of the schema", nil, func() { psql("DROP SCHEMA shard CASCADE") }},
	} {
		if event.prepare != nil {
			mustClaim(t, s, store.Incarnation(2*i+1)) // so that what is saved has a nonce
			event.prepare()
		}
		c := mustClaim(t, s, store.Incarnation(2*i+2))
		mustOpen(t, url, "shard") // which ends no claim of this store's
		if err := decided(t, func() error { return s.Write(t.Context(), c, put("a")) }); err != nil {
			t.Fatalf("before the %s, a write got %v", event.name, err)
		}
		event.happen()
		if err := decided(t, func() error { return s.Write(t.Context(), c, put("b")) }); !errors.Is(err, store.ErrRestarted) {
			t.Errorf("after the %s, a write got %v", event.name, err)
		}
	}
}

func TestAcknowledgedWritesSurviveACrash(t *testing.T) {
	t.Parallel()
	pg := pgtest.New(t)
	s := mustOpen(t, pg.URL, "shard")
	c := mustClaim(t, s, 1)
	saved := make(chan string)
	var writers sync.WaitGroup
	for w := range connections {
		writers.Go(func() {
			for i := 0; s.Write(context.Background(), c, put(fmt.Sprint(w, "-", i))) == nil; i++ {
				saved <- fmt.Sprint(w, "-", i)
			}
		})
	}
	go func() { writers.Wait(); close(saved) }()
	missing := map[string]bool{}
	for key := range saved {
		if missing[key] = true; len(missing) == 300 {
			pg.Kill()
		}
	}
	pg.Start()
	total := len(missing)
	decided(t, func() error {
		page, err := s.Read(t.Context(), store.Query{Partition: "p"})
		for _, it := range page.Items {
			delete(missing, string(it.Key))
		}
		return err
	})
	if total < 300 || len(missing) > 0 {
		t.Errorf("of %d acknowledged writes, these are lost: %v", total, missing)
	}
}

func TestUnsafeSettingsAreRefused(t *testing.T) {
	t.Parallel()
	pg := pgtest.New(t)
	s := mustOpen(t, pg.URL, "shard")
	c := mustClaim(t, s, 1)
	refused := func(err error, why string) bool { return err != nil && strings.Contains(err.Error(), why) }
	for _, setting := range []string{"fsync = off", "synchronous_commit = off", "full_page_writes = off", "zero_damaged_pages = on"} {
		pg.Exec("ALTER SYSTEM RESET ALL", "ALTER SYSTEM SET "+setting, "SELECT pg_reload_conf()")
		decided(t, func() error { // a store that is already open notices too
			if err := s.Write(t.Context(), c, put("a")); !refused(err, setting) {
				return fmt.Errorf("with %s, a write got %v", setting, err)
			}
			return nil
		})
		if _, err := Open(t.Context(), pg.URL, "shard"); !refused(err, setting) {
			t.Errorf("with %s, Open got %v", setting, err)
		}
	}
	pg.Exec("ALTER SYSTEM RESET ALL")
	pg.Stop()
	pg.Start()
	if _, err := Open(t.Context(), pg.URL+"&synchronous_commit=off", "shard"); !refused(err, "synchronous_commit") {
		t.Errorf("with the setting in the URL, Open got %v", err)
	}
	pg.Exec("ALTER TABLE shard.items SET UNLOGGED")
	if _, err := Open(t.Context(), pg.URL, "shard"); !refused(err, "unlogged") {
		t.Errorf("with an unlogged table, Open got %v", err)
	}
	pg.Stop()
	pg.Run("touch", "data/standby.signal")
	pg.Start()
	if _, err := Open(t.Context(), pg.URL, "other"); !refused(err, "read-only") {
		t.Errorf("on a standby, Open got %v", err)
	}
}

func TestErrorsKeepThePasswordSecret(t *testing.T) {
	for _, url := range []string{"postgres://u:hunter2@127.0.0.1:1/db", "postgres://u:hunter2@[bad/db", "postgres://h:x/db?password=hunter2"} {
		if _, err := Open(t.Context(), url, "shard"); err == nil || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("got %v", err)
		}
	}
}

func TestShardsShareTheirServersConnections(t *testing.T) {
	for _, c := range []struct {
		url          string
		shards, want int
	}{
		{"postgres://h/db", 1, 32},
		{"postgres://h/db?sslmode=disable", 5, 13},
		{"postgres://h/db", 20, 8},
		{"postgres://h/db?pool_max_conns=3", 1, 3},
	} {
		url := Share(c.url, slices.Repeat([]string{c.url}, c.shards))
		cfg, _, err := parse(url)
		if err != nil {
			t.Fatal(err)
		}
		if cfg.MaxConns = wantedSize(url, cfg); int(cfg.MaxConns) != c.want {
			t.Errorf("one of %d shards at %s has %d connections, want %d", c.shards, c.url, cfg.MaxConns, c.want)
		}
	}
}

// Bug ST3. PostgreSQL applies a reload between a transaction's last statement and its commit.
func TestAReloadDuringAWriteIsNotMissed(t *testing.T) {
	t.Parallel()
	pg := pgtest.New(t)
	s := mustOpen(t, pg.URL, "shard")
	c := mustClaim(t, s, 1)
	pg.Exec("CREATE TABLE public.commits (setting text)",
		"CREATE FUNCTION public.note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO public.commits VALUES (current_setting('synchronous_commit')); RETURN NULL; END $$",
		"CREATE CONSTRAINT TRIGGER note AFTER INSERT ON shard.items INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION public.note()")
	other := golden.Must(pgx.Connect(t.Context(), pg.URL))
	defer other.Close(t.Context())
	for _, setting := range []string{"synchronous_commit", "fsync", "full_page_writes"} {
		golden.Must(other.Exec(t.Context(), "BEGIN; LOCK shard.items IN SHARE MODE"))
		answer := make(chan error, 1)
		go func() { answer <- s.Write(t.Context(), c, put(setting)) }()
		pg.Await("EXISTS (SELECT FROM pg_locks WHERE NOT granted)")
		pg.Set(setting, "off")
		golden.Must(other.Exec(t.Context(), "COMMIT"))
		if <-answer == nil {
			t.Errorf("a write was acknowledged, though %s was turned off before its commit", setting)
		}
		pg.Set(setting, "on")
	}
	// A read could have shown such a commit before it was on the disk.
	var unsynced bool
	if err := other.QueryRow(t.Context(), "SELECT bool_or(setting = 'off') FROM commits").Scan(&unsynced); err != nil || unsynced {
		t.Errorf("a commit did not wait for the disk: %t, %v", unsynced, err)
	}
}

// Bug XF2.
func TestAViewReadsWhateverTheServersFormatOfBytes(t *testing.T) {
	t.Parallel()
	pg := pgtest.New(t)
	pg.Set("bytea_output", "escape")
	storetest.WriteSample(t, mustOpen(t, pg.URL, "shard"))
	v := golden.Must(View(t.Context(), pg.URL, "shard"))
	defer v.Close()
	if page, err := v.Read(t.Context(), store.Query{Partition: "route-1/2"}); err != nil || len(page.Items) != 2 || string(page.Items[1].Value) != "value\x00\xff" {
		t.Errorf("it reads %q, %v", page.Items, err)
	}
}
