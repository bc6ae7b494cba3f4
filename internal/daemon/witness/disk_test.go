package witness

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

// Two clusters have come to one outside store. They must not both go on, fencing each other's workers.
func TestAShardGivesUpAStoreThatAnotherHasTaken(t *testing.T) {
	up := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { httpjson.Answer(w, Verdict{}) }))
	defer up.Close()
	client := golden.Must(httpjson.NewClient(auth.Security{}))
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()

	st, gate := memstore.New(), Gate(shard.Config{Admin: up.Listener.Addr().String()}, client)
	firstCounts := golden.Must(gate(ctx, st))
	golden.Must(gate(ctx, st))
	if err := firstCounts(ctx, new(shard.Lease)); !errors.Is(err, ErrInUse) {
		t.Errorf("the first shard woke, and got %v", err)
	}
}

func TestAnEmptyStoreThatCannotBeListedStandsInForNoOther(t *testing.T) {
	unlisted := struct{ store.Store }{memstore.New()}
	d := &disk{Store: unlisted}
	if err := d.markLosses(t.Context(), entry{}, Verdict{}); err != nil {
		t.Errorf("a new shard's store is refused: %v", err)
	}
	used := restart(nil, 1).Advance(nil, true)
	if err := d.markLosses(t.Context(), entry{}, Verdict{Missed: used}); err == nil {
		t.Error("it is let in, although the shard has run on another")
	}
}

// countIn has a shard count in a store until ctx is done. It has come to ten when countIn returns.
func countIn(ctx context.Context, st store.Store) {
	claim := golden.Must(st.Claim(ctx, store.Bid{Partition: partitionOf(0), Incarnation: 1}))
	h := restart(nil, claim.Boot)
	step := func() {
		h = h.Advance(nil, true)
		st.Write(ctx, claim, store.Batch{Puts: []store.Item{{Key: entryKey, Value: seal(entry{History: h}, claim.Partition)}}})
	}
	for h.Count() < 10 {
		step()
	}
	go func() {
		for clock.Sleep(ctx, CountEvery) {
			step()
		}
	}()
}

func TestAStoreIsIdleOnlyOnceNoShardCountsInIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		st := memstore.New()
		running, stop := context.WithCancel(t.Context())
		countIn(running, st)
		for _, wantCopy := range []bool{false, true} {
			if err := CheckIdle(t.Context(), st, shard.Config{}, nil, wantCopy); !errors.Is(err, ErrInUse) {
				t.Errorf("while a shard counts: %v", err)
			}
		}

		stop()
		synctest.Wait()
		if err := CheckIdle(t.Context(), st, shard.Config{}, nil, false); err != nil {
			t.Errorf("after it has stopped: %v", err)
		}
		if err := CheckIdle(t.Context(), st, shard.Config{}, nil, true); !errors.Is(err, ErrOriginal) {
			t.Errorf("in place of a copy of it: %v", err)
		}

		own, _, _ := readEntry(t.Context(), st, 0)
		began := time.Now()
		if err := CheckIdle(t.Context(), st, shard.Config{}, own.History, false); err != nil || time.Since(began) > 0 {
			t.Errorf("a restart took %v: %v", time.Since(began), err)
		}
	})
}

// Bug Z25. The copy has every count, but functions may have written to the original since.
func TestACopyOfATableServesOnlyAfterARestore(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		copied, restored bool
		wrote, origin    string // clusters
		want             error
	}{
		"the same table":                     {},
		"a copy":                             {copied: true, want: errAnotherTable},
		"a copy after a restore":             {copied: true, restored: true},
		"a copy after a restore in place":    {copied: true, wrote: "old", origin: "old"},
		"a copy of that, once it has served": {copied: true, wrote: "new", origin: "old", want: errAnotherTable},
	} {
		up := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { httpjson.Answer(w, Verdict{Restored: c.restored}) }))
		defer up.Close()
		client := golden.Must(httpjson.NewClient(auth.Security{}))
		defer client.Close()

		table := memstore.New()
		claim := golden.Must(table.Claim(t.Context(), store.Bid{Partition: partitionOf(0), Incarnation: 1}))
		served := claim.Boot
		if c.copied {
			served++
		}
		last := entry{History: restart(nil, served).Advance(nil, true), Boot: served, Cluster: c.wrote}
		golden.Must(0, table.Write(t.Context(), claim, store.Batch{Puts: []store.Item{{Key: entryKey, Value: seal(last, claim.Partition)}}}))

		gate := Gate(shard.Config{Cluster: "new", Origin: stamp.Origin{Cluster: c.origin}, URL: "dynamodb://table", Admin: up.Listener.Addr().String()}, client)
		if _, err := gate(t.Context(), table); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

// listed is a store that can be listed, as a database can, and has no records.
type listed struct{ store.Store }

func (listed) Partitions(context.Context) ([]string, error) { return nil, nil }

// The shard has written its run into the table, and is killed before any witness has heard of it.
func TestATableThatIsRestoredInPlaceOutlastsACrashAtItsFirstCount(t *testing.T) {
	t.Parallel()
	table := memstore.New()
	claim := golden.Must(table.Claim(t.Context(), store.Bid{Partition: partitionOf(0), Incarnation: 1}))
	last := entry{History: restart(nil, claim.Boot+1).Advance(nil, true), Boot: claim.Boot + 1, Cluster: "old"}
	golden.Must(0, table.Write(t.Context(), claim, store.Batch{Puts: []store.Item{{Key: entryKey, Value: seal(last, claim.Partition)}}}))
	up := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		found, _, _ := readEntry(r.Context(), table, 0)
		httpjson.Answer(w, golden.Must(Judge(found.History, []Witness{{History: last.History, Vouches: true}}, true)))
	}))
	defer up.Close()
	client := golden.Must(httpjson.NewClient(auth.Security{}))
	defer client.Close()

	cfg := shard.Config{Cluster: "new", Origin: stamp.Origin{Cluster: "old"}, URL: "dynamodb://table", Admin: up.Listener.Addr().String()}
	for start := range 3 {
		d := newDisk(table, cfg, client)
		if err := d.admit(t.Context()); err != nil {
			t.Fatalf("start %d is refused: %v", start, err)
		}
		golden.Must(0, d.store(t.Context()))
	}
}

// Both have one ID, as after a restore in format 3. The original's records would be marked as lost.
func TestTheDatabaseOfAnotherLineageIsNotTakenForAnOldOne(t *testing.T) {
	t.Parallel()
	for origin, refused := range map[string]bool{"": true, "former": false} {
		up := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			httpjson.Answer(w, Verdict{Missed: History{{Boot: 7, Count: 9}}})
		}))
		defer up.Close()
		client := golden.Must(httpjson.NewClient(auth.Security{}))
		defer client.Close()
		cfg := shard.Config{Cluster: "ours", Origin: stamp.Origin{Cluster: origin}, Instance: "x_aaaaaa-1", URL: "postgres://127.0.0.1/original", Admin: up.Listener.Addr().String()}

		db := memstore.New()
		claim := golden.Must(db.Claim(t.Context(), store.Bid{Partition: partitionOf(0), Incarnation: 1}))
		last := entry{History: restart(nil, claim.Boot).Advance(nil, true), Boot: claim.Boot, Location: cfg.Location(), Cluster: cmp.Or(origin, "ours")}
		golden.Must(0, db.Write(t.Context(), claim, store.Batch{Puts: []store.Item{{Key: entryKey, Value: seal(last, claim.Partition)}}}))
		if _, err := Gate(cfg, client)(t.Context(), listed{db}); errors.Is(err, errOtherLineage) != refused || !refused && err != nil {
			t.Errorf("with origin %q: got %v", origin, err)
		}
	}
}

// Bug Z27. A trial has given the copy's entries its boot, and the witnesses forgive a disk that is only ahead.
func TestACopyOfATableThatHasBeenTriedIsStillRefused(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		copied, older, uncounted, witnessed bool
		want                                error
	}{
		"a copy":                             {copied: true, want: errAnotherTable},
		"a copy that an older program tried": {copied: true, older: true, want: errAnotherTable},
		"a copy whose trial never counted":   {copied: true, uncounted: true, want: errAnotherTable},
		"a copy, with the trial's folders":   {copied: true, witnessed: true},
		"the original":                       {},
	} {
		table := memstore.New()
		claim := golden.Must(table.Claim(t.Context(), store.Bid{Partition: partitionOf(0), Incarnation: 1}))
		first := claim.Boot
		if c.copied {
			first++
		}
		known := restart(nil, first).Advance(nil, true)
		trial := Verdict{Restored: true}.Begin(known, claim.Boot+2)
		if c.older {
			trial = Verdict{}.Begin(known, claim.Boot)
		}
		if !c.uncounted {
			trial = trial.Advance(nil, true)
		}
		if c.witnessed {
			known = trial
		}
		last := entry{History: trial, Boot: claim.Boot}
		golden.Must(0, table.Write(t.Context(), claim, store.Batch{Puts: []store.Item{{Key: entryKey, Value: seal(last, claim.Partition)}}}))

		v := golden.Must(Judge(trial, []Witness{{History: known, Vouches: true}}, true))
		up := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { httpjson.Answer(w, v) }))
		defer up.Close()
		client := golden.Must(httpjson.NewClient(auth.Security{}))
		defer client.Close()
		gate := Gate(shard.Config{URL: "dynamodb://table", Admin: up.Listener.Addr().String()}, client)
		if _, err := gate(t.Context(), table); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}
