package postgres

import (
	"context"
	"errors"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/store"
)

// Bug TB2.
func TestAStandbyWithoutFsyncIsRefusedThoughTheURLOmitsIt(t *testing.T) {
	p := newPair(t, "")
	proxied := p.open(p.primary)
	claim := golden.Must(proxied.Claim(t.Context(), store.Bid{Partition: "q", Incarnation: 1}))
	p.synchronize()
	p.standby.Set("fsync", "off")
	p.standby.Stop()
	p.primary.Await("NOT EXISTS (SELECT FROM pg_stat_replication)")
	p.attach()
	p.wantRefusal(proxied.Write(t.Context(), claim, put("unsynced")), "no server in the URL answers as the standby")
	if err := Check(t.Context(), p.primary.URL+p.options); err == nil {
		t.Error("a first start would not be told")
	}
}

// Bug TB2. The settings read the same before the commit and after it.
func TestACommitThatAStandbyConfirmsBetweenTwoReloadsDoesNotCount(t *testing.T) {
	p := newPair(t, "")
	p.synchronize()
	p.standby.Set("fsync", "off")
	if err := p.store.query(t.Context(), "SELECT 1", nil, meanwhile(func() { p.standby.Set("fsync", "on") })); err == nil {
		t.Error("the call was answered, and the standby has synced nothing")
	}
	p.save("synced")
}

func TestOnlyAServerThatCannotBeAnOldPrimaryShowsItsBoot(t *testing.T) {
	t.Parallel()
	url := pgtest.New(t).URL
	serverBoot := func(url string) store.Boot {
		s := mustOpen(t, url, "shard")
		return s.ServerBoot(mustClaim(t, s, 1).Boot)
	}
	first, second := serverBoot(url), serverBoot(url)
	view := golden.Must(View(t.Context(), url, "shard"))
	defer view.Close()
	if viewed := golden.Must(view.Read(t.Context(), store.Counter("p"))).Boot; first != viewed || second != viewed {
		t.Errorf("two stores show %d and %d, and a view %d", first, second, viewed)
	}
	if serverBoot(url+"&failover=minority") != 0 {
		t.Error("a server with asynchronous standbys vouches for itself")
	}
}

// Bug XA6.
func TestRowsThatVanishFromBothTablesAreMissed(t *testing.T) {
	t.Parallel()
	pg := pgtest.NewWithSmallCache(t)
	s := mustOpen(t, pg.URL, "shard")
	golden.Must(0, s.Write(t.Context(), mustClaim(t, s, 1), put("sale")))
	pg.Damage("shard.items", pgtest.Blank)
	pg.Damage("shard.key_copies", pgtest.Blank)
	c := mustClaim(t, s, 2) // as the next worker does
	all, last := store.Query{Partition: "p"}, store.Query{Partition: "p", Last: true}
	if _, err := s.Read(t.Context(), all); !errors.Is(err, ErrDamaged) || s.Damage() == nil {
		t.Errorf("a read gets %v", err)
	}
	if err := s.MultiRead(t.Context(), []store.Query{last})[0].Err; !errors.Is(err, ErrDamaged) {
		t.Errorf("a read of the last key gets %v", err)
	}

	// The shard has restarted. Under another boot, the record must rejoin before it counts.
	page, err := mustOpen(t, pg.URL, "shard").Read(t.Context(), all)
	if err == nil && page.Boot == c.Boot {
		t.Error("a write is gone, and its record is still trusted")
	} else if err != nil && !errors.Is(err, ErrDamaged) {
		t.Error(err)
	}
}

// Bug XA6.
func TestADeletionThatMayYetLandHidesNoLaterLoss(t *testing.T) {
	t.Parallel()
	pg := pgtest.NewWithSmallCache(t)
	s := mustOpen(t, pg.URL, "shard")
	c := mustClaim(t, s, 1)
	s.tails.begin(store.Write{Claim: c, Batch: remove("old")})(context.DeadlineExceeded)
	golden.Must(0, s.Write(t.Context(), c, put("sale")))
	pg.Damage("shard.items", pgtest.Blank)
	pg.Damage("shard.key_copies", pgtest.Blank)
	if _, err := s.Read(t.Context(), store.Query{Partition: "p"}); !errors.Is(err, ErrDamaged) {
		t.Errorf("a read gets %v", err)
	}
}
