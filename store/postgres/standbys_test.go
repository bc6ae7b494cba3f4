package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/storetest"
)

func TestWhichArrangementsAreSafe(t *testing.T) {
	for _, c := range []struct {
		name                     string
		commit, rule             string
		physical, logical, noted string
		promoted                 bool
		refusal, note            string
	}{
		{name: "a lone server"},
		{name: "a lone server that commits locally", commit: "local"},
		{name: "backups and subscribers", physical: "pg_basebackup pg_receivewal barman_receive_wal nofailover_1", logical: "feed"},
		{name: "an asynchronous standby", physical: "a", refusal: "asynchronous", note: "a"},
		{name: "which has gone away", noted: "a", refusal: "asynchronous", note: "a"},
		{name: "a synchronous standby", rule: "a", physical: "a", note: "a"},
		{name: "which is down, so that commits wait", rule: "a", noted: "a", note: "a"},
		{name: "a backup may answer for it", rule: "a, pg_basebackup", physical: "a pg_basebackup", refusal: "only 1 of", note: "a"},
		{name: "anyone may come and answer for it", rule: "*", physical: "a", refusal: "in place of *", note: "a"},
		{name: "any two may", rule: "any 2 (a, *)", physical: "a", refusal: "in place of *", note: "a"},
		{name: "one that has never been seen may", rule: "any 1 (a, b)", physical: "a", refusal: "only 1 of", note: "a"},
		{name: "an archiver is waited for too", rule: "2 (a, A, barman)", physical: "a barman", note: "a"},
		{name: "anyone is waited for, and there is no standby", rule: "*", physical: "barman"},
		{name: "under a quoted name", rule: `FIRST 1 ("15/Main,""x")`, physical: `15/main,"x`, note: `15/main,"x`},
		{name: "that applies", commit: "remote_apply", rule: "a", physical: "a", note: "a"},
		{name: "that need not flush", commit: "remote_write", rule: "a", physical: "a", refusal: "remote_write", note: "a"},
		{name: "that is not waited for", commit: "local", rule: "a", physical: "a", refusal: "local", note: "a"},
		{name: "beside an asynchronous one", rule: "a", physical: "a b", refusal: `"b" is asynchronous`, note: "a b"},
		{name: "in another's place", rule: "b", physical: "b", noted: "a", refusal: `"a" is asynchronous`, note: "a b"},
		{name: "both of two", rule: "2 (a, b)", physical: "b a", note: "a b"},
		{name: "the first of two", rule: "a, b", physical: "a b", refusal: "only 1 of", note: "a b"},
		{name: "either of two", rule: "any 1(a,b)", physical: "b", noted: "a", refusal: "only 1 of", note: "a b"},
		{name: "two of one name", rule: "a", physical: "a a", refusal: "only 1 of", note: "a"},
		{name: "an archiver may answer for it", rule: "a, pg_receivewal", physical: "a pg_receivewal", refusal: "only 1 of", note: "a"},
		{name: "a subscriber may answer for it", rule: "a, feed", physical: "a", logical: "feed", refusal: "only 1 of", note: "a"},
		{name: "the promoted standby", noted: "a", promoted: true},
		{name: "a promoted stranger", promoted: true, refusal: "may lack"},
		{name: "one promoted in the noted standby's place", noted: "b", promoted: true, refusal: `waited only for "b"`, note: "b"},
		{name: "one promoted of two", noted: "a b", promoted: true, refusal: "the others", note: "a b"},
	} {
		a := arrangement{
			Timeline: 1, Name: "a", Commit: "on", StandbyNames: c.rule, Physical: strings.Fields(c.physical), Logical: strings.Fields(c.logical),
			Note: &note{Timeline: 1, Names: strings.Fields(c.noted)},
		}
		if c.commit != "" {
			a.Commit = c.commit
		}
		if c.promoted {
			a.Timeline++
		}
		next, err := a.judge(Synchronous)
		if (err == nil) != (c.refusal == "") || !strings.Contains(fmt.Sprint(err), c.refusal) || !slices.Equal(next.Names, strings.Fields(c.note)) {
			t.Errorf("%s: noted %q, with the error %v", c.name, next.Names, err)
		}
		a.Note = next
		if _, again := a.judge(Synchronous); fmt.Sprint(again) != fmt.Sprint(err) {
			t.Errorf("%s: its own note turns %v into %v", c.name, err, again)
		}
		if _, err := a.judge(AcceptLoss); err != nil {
			t.Errorf("%s: refused though accepted: %v", c.name, err)
		}
	}
}

// A pair is a primary, a copy of it that has not been started, and a store on the
// primary, whose user has the least privilege that will do.
type pair struct {
	t                *testing.T
	primary, standby *pgtest.Server
	options          string
	store            *Store
	claim            store.Claim
}

func newPair(t *testing.T, options string) *pair {
	t.Parallel()
	p := &pair{t: t, primary: pgtest.New(t), standby: pgtest.Reserve(t), options: "&user=plain" + options}
	p.primary.Exec("CREATE USER plain", "GRANT CREATE ON DATABASE postgres TO plain", "ALTER USER plain SET client_min_messages = error")
	p.store = p.open(p.primary, p.standby)
	p.claim = mustClaim(t, p.store, 1)
	p.standby.CopyFrom(p.primary, "spare")
	return p
}

func (p *pair) open(servers ...*pgtest.Server) *Store {
	p.t.Helper()
	return mustOpen(p.t, pgtest.URLOfAny(servers...)+p.options, "shard")
}

func (p *pair) attach() {
	p.standby.Start()
	p.primary.Await("EXISTS (SELECT FROM pg_stat_replication WHERE state = 'streaming')")
}

func (p *pair) synchronize() {
	p.attach()
	p.primary.Set("synchronous_standby_names", "spare")
	p.primary.Exec("CHECKPOINT") // it is the checkpointer that makes commits wait
	p.save("synchronous")
}

func (p *pair) write(key string) error { return p.store.Write(p.t.Context(), p.claim, put(key)) }

func (p *pair) save(key string) {
	p.t.Helper()
	if err := decided(p.t, func() error { return p.write(key) }); err != nil {
		p.t.Fatal(err)
	}
}

func (p *pair) wantRefusal(err error, why string) {
	p.t.Helper()
	if !errors.Is(err, ErrUnsafeFailover) || !strings.Contains(err.Error(), why) {
		p.t.Fatalf("got %v, want a refusal that says %q", err, why)
	}
}

// wantSilence demands that the store answers nothing, not even what writes nothing.
func (p *pair) wantSilence() {
	p.t.Helper()
	for name, call := range map[string]func(context.Context) error{
		"read":  func(ctx context.Context) error { _, err := p.store.Read(ctx, store.Query{Partition: "p"}); return err },
		"probe": func(ctx context.Context) error { return p.store.Write(ctx, p.claim, store.Batch{}) },
	} {
		// Calls that wait for the standby keep their connections, and one that is
		// refused for want of a connection would show nothing.
		if p.store.pool.Stat().IdleConns() == 0 {
			p.t.Fatal("no connection is left to test with")
		}
		ctx, cancel := context.WithTimeout(p.t.Context(), 300*time.Millisecond)
		if err := call(ctx); !errors.Is(err, context.DeadlineExceeded) {
			p.t.Errorf("without the standby, a %s got %v", name, err)
		}
		cancel()
	}
}

// fillPool opens all of the store's connections.
func (p *pair) fillPool() {
	backends(p.t, p.store)
}

// failOver promotes the standby, and returns the keys that it has.
func (p *pair) failOver() (keys []string) {
	p.t.Helper()
	p.standby.Promote()
	page, err := p.open(p.standby).Read(p.t.Context(), store.Query{Partition: "p"})
	if err != nil || page.Boot == p.claim.Boot {
		p.t.Fatalf("after the failover, a read got the boot %d and %v; the claim's is %d", page.Boot, err, p.claim.Boot)
	}
	for _, it := range page.Items {
		keys = append(keys, string(it.Key))
	}
	return keys
}

func TestAnAsynchronousStandbyStopsTheShardAndLosesNothing(t *testing.T) {
	p := newPair(t, "")
	p.save("alone")
	p.attach()
	p.wantRefusal(p.write("attached"), `"spare" is asynchronous`)
	_, err := Open(t.Context(), p.primary.URL+p.options, "shard")
	p.wantRefusal(err, `"spare" is asynchronous`)
	p.standby.Await("EXISTS (SELECT FROM mayfly_server.standbys WHERE names = '{spare}')")

	p.standby.Stop()
	p.primary.Stop()
	p.primary.Start()
	_, err = Open(t.Context(), p.primary.URL+p.options, "shard")
	p.wantRefusal(err, `"spare" is asynchronous`)

	p.primary.Kill()
	p.standby.Start()
	if keys := p.failOver(); !slices.Equal(keys, []string{"alone"}) {
		t.Errorf("the promoted standby has %q", keys)
	}
}

func TestACopyThatWasNeverSeenIsRefusedWhenPromoted(t *testing.T) {
	p := newPair(t, "")
	p.save("lost")
	p.primary.Kill()
	p.standby.Start()
	p.standby.Promote()
	_, err := Open(t.Context(), p.standby.URL+p.options, "shard")
	p.wantRefusal(err, "may lack acknowledged writes")

	p.standby.Exec("DELETE FROM mayfly_server.standbys") // the operator accepts the loss
	p.open(p.standby)
}

func TestAWaitForTheStandbyThatIsCutShortIsNoAcknowledgment(t *testing.T) {
	p := newPair(t, "")
	p.synchronize()
	p.fillPool()
	p.standby.Stop()
	p.primary.Await("NOT EXISTS (SELECT FROM pg_stat_replication)")
	const waiting = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
	cutShort := func(key string, how func()) {
		t.Helper()
		p.primary.Await("NOT EXISTS (SELECT " + waiting + ")")
		result := make(chan error)
		go func() { result <- p.write(key) }()
		p.primary.Await("EXISTS (SELECT " + waiting + ")")
		how()
		if err := <-result; err == nil || !strings.Contains(err.Error(), "the standby may lack") {
			t.Errorf("a write whose wait was %s got %v", key, err)
		}
		p.primary.Await("EXISTS (SELECT FROM shard.items WHERE key = '" + key + "')")
	}

	cutShort("cancelled", func() { p.primary.Exec("SELECT pg_cancel_backend(pid) " + waiting) })
	p.wantSilence() // which would show that write
	cutShort("reloaded", func() { p.primary.Set("synchronous_standby_names", "") })
	p.wantRefusal(p.write("later"), `"spare" is asynchronous`)

	p.primary.Exec("DELETE FROM mayfly_server.standbys") // the operator says that it is gone for good
	p.save("alone")
}

func TestAnOldPrimaryAnswersNothing(t *testing.T) {
	p := newPair(t, "")
	p.synchronize()
	p.fillPool()
	if keys := p.failOver(); !slices.Equal(keys, []string{"synchronous"}) {
		t.Errorf("the promoted standby has %q", keys)
	}
	p.wantSilence()
}

func TestAReturnToAnOldPrimaryIsARollback(t *testing.T) {
	p := newPair(t, "&failover=minority")
	p.attach()
	p.save("asynchronous")
	p.standby.Promote()
	p.store = p.open(p.primary, p.standby)
	seen := []store.Boot{p.claim.Boot}
	wantNewBoot := func(where string) {
		t.Helper()
		was := p.claim
		p.claim = mustClaim(t, p.store, was.Incarnation+1)
		if err := p.store.Write(t.Context(), was, put("late")); slices.Contains(seen, p.claim.Boot) || !errors.Is(err, store.ErrRestarted) {
			t.Fatalf("%s the boot is %d, after %d, and an old claim's write got %v", where, p.claim.Boot, seen, err)
		}
		seen = append(seen, p.claim.Boot)
		p.save(where)
	}
	// The old primary runs on, under one boot of its own, while it shuts the user out.
	const disconnect = "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE usename = 'plain'"
	wantNewBoot("in a new process")
	p.primary.Exec("ALTER USER plain SET default_transaction_read_only = on", disconnect)
	wantNewBoot("on the new primary")
	p.primary.Exec("ALTER USER plain RESET default_transaction_read_only")
	p.standby.Exec(disconnect)
	wantNewBoot("back on the old")
}

func TestConformanceWithASynchronousStandby(t *testing.T) {
	p := newPair(t, "")
	p.synchronize()
	both := pgtest.URLOfAny(p.primary, p.standby) + p.options
	storetest.Run(t, func(t *testing.T) storetest.Subject {
		return storetest.Subject{Store: mustOpen(t, both, t.Name()), Break: p.primary.Kill, Restart: func() store.Store {
			p.primary.Stop()
			p.primary.Start()
			return mustOpen(t, both, t.Name())
		}}
	})
}

// BenchmarkCalls times calls one after another, and so shows what waiting for a
// standby on the same machine adds to each.
func BenchmarkCalls(b *testing.B) {
	primary, standby := pgtest.New(b), pgtest.Reserve(b)
	s, err := Open(b.Context(), pgtest.URLOfAny(primary, standby), "shard")
	if err != nil {
		b.Fatal(err)
	}
	defer s.Close()
	c, _ := s.Claim(b.Context(), store.Bid{Partition: "p", Incarnation: 1})
	measure := func(name string, call func() error) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if err := call(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	write := func() error { return s.Write(b.Context(), c, put("k")) }
	read := func() error { _, err := s.Read(b.Context(), store.Key("p", []byte("k"))); return err }
	measure("alone/write", write)
	measure("alone/read", read)

	standby.CopyFrom(primary, "spare")
	standby.Start()
	primary.Set("synchronous_standby_names", "spare")
	primary.Await("EXISTS (SELECT FROM pg_stat_replication WHERE sync_state = 'sync')")
	measure("standby/write", write)
	measure("standby/read", read)
}

func TestAStandbyThatWasNotWaitedForIsRefusedThoughItHasTheNote(t *testing.T) {
	p := newPair(t, "")
	p.synchronize()
	lagging := pgtest.Reserve(t)
	lagging.CopyFrom(p.primary, "nofailover")
	p.save("lost")
	p.primary.Kill()
	lagging.Start()
	lagging.Promote()
	lagging.Set("synchronous_standby_names", "")
	_, err := Open(t.Context(), lagging.URL+p.options, "shard")
	p.wantRefusal(err, `commits waited only for "spare"`)
}

// Every session shows a new synchronous_standby_names at once, but commits wait only when the
// checkpointer has read it. One that is syncing a large file does that late.
func TestNothingIsAcknowledgedUntilCommitsReallyWait(t *testing.T) {
	p := newPair(t, "")
	p.attach()
	p.wantRefusal(p.write("attached"), `"spare" is asynchronous`)
	p.standby.Await("EXISTS (SELECT FROM mayfly_server.standbys WHERE names = '{spare}')")
	for range 2 { // the second time, the store has approved of this very arrangement before
		resume := p.primary.Pause("checkpointer")
		p.primary.Set("synchronous_standby_names", "spare")
		resumeSender := p.primary.Pause("walsender")
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		_, err := p.store.Claim(ctx, store.Bid{Partition: "q", Incarnation: 1})
		cancel()
		resume()
		resumeSender()
		if err == nil {
			t.Fatal("a claim was acknowledged, and the standby has been sent nothing")
		}
		p.claim = mustClaim(t, p.store, p.claim.Incarnation+1)
		p.save("synchronous")

		p.primary.Set("synchronous_standby_names", "")
		p.primary.Exec("CHECKPOINT")
		p.wantRefusal(p.write("asynchronous"), `"spare" is asynchronous`)
	}
}

// Nothing shows that the second is another server, and the first can still be promoted.
// So the shard must hear of it before it answers, and have its witnesses save a count that the first lacks.
func TestASecondStandbyOfOneNameIsCountedBeforeAnyAnswer(t *testing.T) {
	p := newPair(t, "")
	twin := pgtest.Reserve(t)
	p.primary.Set("wal_keep_size", "64MB") // the first must still be able to catch up after this backup
	twin.CopyFrom(p.primary, "spare")
	p.store = p.open(p.primary, p.standby, twin)
	p.claim = mustClaim(t, p.store, 2)
	p.synchronize()
	was := p.store.Attachments()
	p.primary.Set("work_mem", "5MB")
	if p.save("after a reload"); p.store.Attachments() != was {
		t.Error("a reload counts as an attachment")
	}
	p.standby.Stop()
	twin.Start()
	p.primary.Await("EXISTS (SELECT FROM pg_stat_replication WHERE sync_state = 'sync')")
	if p.save("under the same boot"); p.store.Attachments() == was {
		t.Fatal("a write that only the second standby has was answered, and nothing shows that")
	}
}

// The checkpointer has read an empty setting, and no call has.
func TestASettingThatWentAwayUnseenIsNotBelieved(t *testing.T) {
	p := newPair(t, "")
	p.synchronize()
	p.fillPool()
	p.primary.Set("synchronous_standby_names", "")
	p.primary.Exec("CHECKPOINT")
	resume := p.primary.Pause("checkpointer")
	p.primary.Set("synchronous_standby_names", "spare")
	resumeSender := p.primary.Pause("walsender")
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := p.store.Write(ctx, p.claim, put("unsent")); err == nil {
		t.Error("a write was acknowledged, and the standby has been sent nothing")
	}
	resume()
	resumeSender()
	p.save("synchronous")
}

// A meanwhile is a result that does something as it arrives.
type meanwhile func()

func (m meanwhile) Scan(any) error { m(); return nil }

// Bug M21. A standby attaches, confirms a commit and is gone again, all between the call's two looks at the arrangement.
func TestAStandbyThatNoCallHasSeenConfirmsNothing(t *testing.T) {
	p := newPair(t, "")
	p.synchronize()
	detach := func() {
		p.standby.Stop()
		p.primary.Await("NOT EXISTS (SELECT FROM pg_stat_replication)")
	}
	detach()
	was := p.store.Attachments()
	answer, confirmed, gone := make(chan error, 1), make(chan struct{}), make(chan struct{})
	go func() {
		answer <- p.store.query(t.Context(), "SELECT 1", nil, meanwhile(func() { close(confirmed); <-gone }))
	}()
	p.primary.Await("EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep')")
	p.standby.Start()
	<-confirmed
	detach()
	close(gone)
	if err := <-answer; err == nil && p.store.Attachments() == was {
		t.Error("the call was answered, and nothing shows which standby has confirmed it")
	}
}

// nameAsPatroniDoes leaves the standby's name only in its link to the primary.
func (p *pair) nameAsPatroniDoes() {
	p.synchronize()
	p.standby.Exec("ALTER SYSTEM SET cluster_name = 'ferry'", fmt.Sprintf("ALTER SYSTEM SET primary_conninfo = '%s&application_name=spare'", p.primary.URL))
	p.standby.Stop()
	p.attach()
	p.wantRefusal(p.write("nameless"), "no server in the URL answers as the standby")
}

func TestAStandbyThatPatroniHasNamedServesOnceItIsPromoted(t *testing.T) {
	for name, remedy := range map[string]func(*pair){
		"by its slot": func(p *pair) {
			p.primary.Exec("SELECT pg_create_physical_replication_slot('spare')")
			p.standby.Set("primary_slot_name", "spare")
		},
		"by its application_name": func(p *pair) {
			p.primary.Exec("GRANT pg_read_all_settings TO plain")
			p.standby.Await("pg_has_role('plain', 'pg_read_all_settings', 'member')")
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t, "")
			p.nameAsPatroniDoes()
			both := pgtest.URLOfAny(p.primary, p.standby) + p.options
			if err := Check(t.Context(), both); err == nil || !strings.Contains(err.Error(), "would be refused after a failover") {
				t.Errorf("while it cannot show its name, the check says %v", err)
			}
			remedy(p)
			if err := Check(t.Context(), both); err != nil {
				t.Error(err)
			}
			p.save("renamed")
			p.primary.Stop()
			if keys := p.failOver(); !slices.Equal(keys, []string{"renamed", "synchronous"}) {
				t.Errorf("the promoted standby has %q", keys)
			}
		})
	}
}

func TestWhichServersStreamedUnderAName(t *testing.T) {
	for want, servers := range map[bool][]arrangement{
		true:  {{Name: "DB-2"}, {Name: "ferry", slot: "db_2"}, {Name: "ferry", application: "db-2"}},
		false: {{}, {Name: "ferry"}, {Name: "ferry", slot: "db_3", application: "db-3"}, {Name: "nofailover", slot: "db_2", application: "db-2"}},
	} {
		for _, a := range servers {
			if a.streamedAs("db-2") != want {
				t.Errorf("%+v: want %t", a, want)
			}
		}
	}
}

// Bug XF9. A pg_basebackup can come, confirm a commit in the standby's place and go, between a call's two looks.
func TestAWildcardThatLetsAnyoneConfirmIsRefused(t *testing.T) {
	p := newPair(t, "")
	p.synchronize()
	p.primary.Set("synchronous_standby_names", "ANY 1 (*)")
	p.wantRefusal(p.write("anyone"), "in place of *")
	p.primary.Set("synchronous_standby_names", "ANY 1 (spare)")
	p.save("named")
}

// Bug XF6.
func TestAWaiverDoesNotCoverALaterPromotion(t *testing.T) {
	t.Parallel()
	primary, later := pgtest.New(t), pgtest.Reserve(t)
	mustOpen(t, primary.URL, "shard").Close()
	const waive = "DELETE FROM mayfly_server.standbys"
	primary.Exec(waive)
	later.CopyFrom(primary, "nightly")
	later.Start()
	later.Promote()
	wantRefusal := func(what string) {
		t.Helper()
		if s, err := Open(t.Context(), later.URL, "shard"); err == nil {
			s.Close()
			t.Errorf("%s is accepted", what)
		} else if !strings.Contains(err.Error(), "may lack acknowledged writes") {
			t.Errorf("%s gets %v", what, err)
		}
		later.Exec(waive)
		mustOpen(t, later.URL, "shard").Close()
	}
	wantRefusal("the promoted copy")
	later.Exec("SET session_replication_role = replica; " + waive) // which runs no trigger
	wantRefusal("a server that has lost its note")
}

// Bugs TB1 and TB2. The primary shows nothing of a standby's own settings.
func TestAStandbyThatCouldLoseWhatItConfirmsIsRefused(t *testing.T) {
	p := newPair(t, "")
	p.synchronize()
	p.standby.Set("fsync", "off")
	for range 2 { // the first meets the reload, and the second the setting
		if err := p.write("unsynced"); err == nil {
			t.Fatalf("beside a standby that does not sync, a write got %v", err)
		}
	}
	p.wantRefusal(p.write("unsynced"), "fsync = off")
	p.standby.Set("fsync", "on")
	p.save("synced")

	p.standby.Exec("ALTER SYSTEM SET recovery_target_name = 'nightly'")
	p.standby.Stop()
	p.primary.Await("NOT EXISTS (SELECT FROM pg_stat_replication)")
	p.attach()
	p.wantRefusal(p.write("unreplayed"), "recovery_target_name = nightly")
}

// Bug TB1. It has the note, though it has confirmed nothing.
func TestAStandbyThatWasPromotedAtARecoveryTargetIsRefused(t *testing.T) {
	p := newPair(t, "")
	p.standby.Run("sh", "-c", `echo "recovery_target_name = 'nightly'" >> data/postgresql.auto.conf`)
	p.attach()
	p.primary.Set("synchronous_standby_names", "spare")
	p.wantRefusal(p.write("noted"), "recovery_target_name = nightly")
	p.standby.Await("EXISTS (SELECT FROM mayfly_server.standbys WHERE names = '{spare}')")
	p.primary.Exec("CHECKPOINT", "SELECT pg_create_restore_point('nightly')", "CREATE TABLE lost ()") // whose commit waits for the standby
	p.primary.Kill()
	p.standby.Promote()
	_, err := Open(t.Context(), p.standby.URL+p.options, "shard")
	p.wantRefusal(err, "recovery_target_name = nightly")
}

// Bug TF3.
func TestAStandbysFaultGoesWhenItIsGivenUp(t *testing.T) {
	p, next := newPair(t, ""), pgtest.Reserve(t)
	p.synchronize()
	p.store = p.open(p.primary, p.standby, next)
	p.claim = mustClaim(t, p.store, 2)
	p.standby.Set("fsync", "off")
	decided(t, func() error {
		if err := p.write("unsynced"); !errors.Is(err, ErrUnsafeFailover) {
			return fmt.Errorf("beside a standby that does not sync, a write got %v", err)
		}
		return nil
	})
	p.standby.Kill()
	p.primary.Await("NOT EXISTS (SELECT FROM pg_stat_replication)")
	p.primary.Set("synchronous_standby_names", "")
	p.primary.Exec("DELETE FROM mayfly_server.standbys")
	p.save("alone")

	p.standby = next
	p.standby.CopyFrom(p.primary, "sound")
	p.attach()
	p.primary.Set("synchronous_standby_names", "sound")
	p.save("synchronous again")
}

// Bug TF4. The dump takes the note from timeline 2 to a server on timeline 1, as pg_upgrade does.
func TestANoteFromAnotherSystemHidesNoPromotion(t *testing.T) {
	p := newPair(t, "")
	p.synchronize()
	p.failOver()
	upgraded, backup := pgtest.New(t), pgtest.Reserve(t)
	dump := p.standby.Dir + "/dump"
	p.standby.Run("pg_dump", "--no-owner", "-f", dump, p.standby.URL)
	p.standby.Run("psql", "-v", "ON_ERROR_STOP=1", "-f", dump, upgraded.URL)
	backup.CopyFrom(upgraded, "nightly")
	mustOpen(t, upgraded.URL, "shard").Close()
	upgraded.Kill()
	backup.Start()
	backup.Promote()
	s, err := Open(t.Context(), backup.URL, "shard")
	if err == nil {
		s.Close()
	}
	p.wantRefusal(err, "may lack acknowledged writes")
	backup.Exec("DELETE FROM mayfly_server.standbys")
	mustOpen(t, backup.URL, "shard")
}
