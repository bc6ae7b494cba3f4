package postgres

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/store"
)

func oneOfFive(url string) string { return Share(url, slices.Repeat([]string{url}, 5)) }

// busyShards opens five shards in turn, each when those before it have taken all the connections that they will.
func busyShards(t *testing.T, url string) {
	t.Helper()
	if err := Check(t.Context(), oneOfFive(url)); err != nil {
		t.Fatal(err)
	}
	for n := range 5 {
		s := mustOpen(t, oneOfFive(url), fmt.Sprint("mayfly_shard_", n))
		var calls errgroup.Group
		for range 13 {
			calls.Go(func() error { return s.query(t.Context(), "SELECT pg_sleep(0.05)", nil, nil) })
		}
		calls.Go(func() error { return s.Write(t.Context(), mustClaim(t, s, 1), put(fmt.Sprint(n))) })
		if err := calls.Wait(); err != nil {
			t.Fatalf("shard %d: %v", n, err)
		}
		if page, err := s.Read(t.Context(), store.Query{Partition: "p"}); err != nil || len(page.Items) != 1 {
			t.Fatalf("shard %d reads %q, %v", n, page.Items, err)
		}
	}
}

// withPlainUser returns a server, and its URL for a user to whom limits apply.
func withPlainUser(t *testing.T, statements ...string) (*pgtest.Server, string) {
	t.Parallel()
	pg := pgtest.New(t)
	pg.Exec(append([]string{"CREATE USER plain", "GRANT CREATE ON DATABASE postgres TO plain"}, statements...)...)
	return pg, pg.URL + "&user=plain"
}

func wantRefusedAndUntouched(t *testing.T, pg *pgtest.Server, err error, cause string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), cause) || IsUnavailable(err) {
		t.Errorf("got %v, want a refusal that says %q", err, cause)
	}
	pg.Exec("SELECT 1 / (count(*) = 0)::integer FROM pg_tables WHERE tablename = 'fences'")
}

func TestNoShardIsLockedOutByALimit(t *testing.T) {
	for _, limit := range []string{"USER plain CONNECTION LIMIT 20", "DATABASE postgres CONNECTION LIMIT 12", "SYSTEM SET max_connections = 25"} {
		t.Run(limit, func(t *testing.T) {
			pg, url := withPlainUser(t, "ALTER "+limit)
			pg.Stop()
			pg.Start()
			busyShards(t, url)
		})
	}
}

func TestAServerThatCannotServeIsRefusedBeforeAnythingIsWritten(t *testing.T) {
	for cause, statement := range map[string]string{
		"CONNECTION LIMIT allows 9": "ALTER USER plain CONNECTION LIMIT 9",
		"hides its timeline":        "REVOKE EXECUTE ON FUNCTION pg_current_wal_lsn FROM PUBLIC",
		"synchronous_commit = off":  "ALTER USER plain SET synchronous_commit = off",
	} {
		t.Run(cause, func(t *testing.T) {
			pg, url := withPlainUser(t, statement)
			_, err := Open(t.Context(), oneOfFive(url), "shard")
			wantRefusedAndUntouched(t, pg, err, cause)
		})
	}
}

func TestARolesTimeOutsDoNotApply(t *testing.T) {
	_, url := withPlainUser(t, "ALTER USER plain SET lock_timeout = 1", "ALTER USER plain SET idle_session_timeout = '1min'")
	var got string
	err := mustOpen(t, url, "shard").query(t.Context(), "SELECT current_setting('lock_timeout') || current_setting('idle_session_timeout')", nil, &got)
	if err != nil || got != "00" {
		t.Errorf("got %q, %v", got, err)
	}
}

// People add this line when a pooler refuses a client's parameters.
func ignoringParameters(settings string) string {
	settings += "\nignore_startup_parameters = search_path"
	for name := range session {
		settings += "," + name
	}
	return settings
}

func TestASessionPoolerServes(t *testing.T) {
	for name, settings := range map[string]string{"by default": "", "dropping parameters": ignoringParameters("")} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			busyShards(t, pgtest.New(t).Pooler(settings).URL)
		})
	}
}

func TestCommitsAreSeenToWaitThroughAPooler(t *testing.T) {
	p := newPair(t, "")
	p.synchronize()
	standby, _, _ := Describe(p.standby.URL)
	both := strings.Replace(p.primary.Pooler("").URL, "/postgres?", ","+standby+"/postgres?target_session_attrs=read-write&", 1)
	mustClaim(t, mustOpen(t, both, "shard"), 2)
}

func TestAPoolerThatCannotServeIsRefusedBeforeAnythingIsWritten(t *testing.T) {
	t.Parallel()
	pg := pgtest.New(t)
	for _, mode := range []string{"transaction", "statement", "transaction\nserver_round_robin = 1\nmin_pool_size = 2"} {
		_, err := Open(t.Context(), pg.Pooler(ignoringParameters("pool_mode = "+mode)).URL, "shard")
		wantRefusedAndUntouched(t, pg, err, "pool_mode = session")
	}
	small := pg.Pooler("default_pool_size = 10").URL
	wantRefusedAndUntouched(t, pg, Check(t.Context(), oneOfFive(small)), "raise its pool_size")
	busyShards(t, small+"&pool_max_conns=1")
}

func TestAPoolerThatChangesItsModeMixesNoShards(t *testing.T) {
	t.Parallel()
	pooler := pgtest.New(t).Pooler("")
	shards := []*Store{mustOpen(t, pooler.URL, "s0"), mustOpen(t, pooler.URL, "s1")}
	for round := range 10_000 {
		if round == 1 {
			pooler.Reload("pool_mode = transaction")
		}
		for n, s := range shards {
			var schema string
			err := s.query(t.Context(), "SELECT current_schema()::text", nil, &schema)
			if errors.Is(err, errSharedSession) {
				return
			} else if err != nil || schema != fmt.Sprint("s", n) {
				t.Fatalf("a call of s%d ran in the schema %q: %v", n, schema, err)
			}
		}
	}
	t.Error("the change was not noticed")
}

// Managed services make a database read-only while its disk is full.
func TestAStoreRecoversFromASettingThatItsSessionsBeganWith(t *testing.T) {
	pg, url := withPlainUser(t)
	s := mustOpen(t, url, "mayfly_shard_0")
	claim := mustClaim(t, s, 1)
	awaitCode := func(want string) {
		t.Helper()
		for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
			err := s.Write(t.Context(), claim, put("k"))
			if codeOf(err) == want && (err == nil) == (want == "") {
				return
			} else if time.Since(began) > time.Minute {
				t.Fatalf("a write still gets %v", err)
			}
		}
	}
	pg.Exec("ALTER USER plain SET default_transaction_read_only = on", "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'plain'")
	awaitCode("25006")
	pg.Exec("ALTER USER plain RESET default_transaction_read_only")
	awaitCode("")
}

// Bug ST4.
func TestARunningShardLeavesConnectionsToThoseThatJoin(t *testing.T) {
	pg, url := withPlainUser(t, "ALTER USER plain CONNECTION LIMIT 20")
	url += "&failover=accept-loss"
	s := mustOpen(t, Share(url, []string{url, url}), "mayfly_shard_0")
	c := mustClaim(t, s, 1)
	work := func() {
		var calls errgroup.Group
		for range 9 {
			calls.Go(func() error { return s.query(t.Context(), "SELECT pg_sleep(0.05)", nil, nil) })
		}
		calls.Go(func() error { return s.Write(t.Context(), c, put("key")) })
		if err := calls.Wait(); err != nil {
			t.Fatal(err)
		}
	}
	work()
	if err := s.Reshare(t.Context(), oneOfFive(url)); err != nil {
		t.Fatal(err)
	}
	work()
	pg.Await("(SELECT count(*) <= 4 FROM pg_stat_activity WHERE usename = 'plain')")
}
