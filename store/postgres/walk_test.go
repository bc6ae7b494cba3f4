package postgres

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/store"
)

// A tour notes what a walk shows.
type tour struct {
	begun func()
	seen  []string
}

func (v *tour) Begin(store.Boot) error { v.begun(); return nil }

func (v *tour) Partition(name string, f store.Fence) error {
	v.seen = append(v.seen, fmt.Sprint(name, " ", f.Incarnation, " ", f.Token))
	return nil
}

func (v *tour) Item(it store.Item) error {
	v.seen = append(v.seen, fmt.Sprintf("%s=%d", it.Key, len(it.Value)))
	return nil
}

func TestAWalkShowsOneMoment(t *testing.T) {
	t.Parallel()
	pg, ctx := pgtest.New(t), t.Context()
	s := mustOpen(t, pg.URL, "s")
	golden.Must(s.Claim(ctx, store.Bid{Partition: "q", Incarnation: store.LastIncarnation, Token: 1<<64 - 1}))
	claim := golden.Must(s.Claim(ctx, store.Bid{Partition: "p", Incarnation: 3, Token: 7}))
	for _, key := range []string{"c", "a", "b"} { // a page each
		golden.Must(0, s.Write(ctx, claim, store.Batch{Puts: []store.Item{{Key: []byte(key), Value: bytes.Repeat([]byte{1}, store.MaxPage)}}}))
	}
	v := &tour{begun: func() {
		golden.Must(0, s.Write(ctx, claim, store.Batch{Puts: []store.Item{{Key: []byte("d")}}, Deletes: [][]byte{[]byte("b")}}))
	}}
	want := []string{"p 3 7", "a=2097152", "b=2097152", "c=2097152", "q 18446744073709551615 18446744073709551615"}
	if err := s.WalkUnder(ctx, claim.Boot, v); err != nil || !slices.Equal(v.seen, want) {
		t.Fatalf("the walk shows %v: %v", v.seen, err)
	}

	quiet := &tour{begun: func() {}}
	pg.Exec("DELETE FROM s.items WHERE key = 'c'")
	if err := s.WalkUnder(ctx, claim.Boot, quiet); !errors.Is(err, ErrDamaged) {
		t.Errorf("a walk over a row that has vanished ends with %v", err)
	}
	golden.Must(0, s.EndBoot(ctx, claim.Boot))
	if err := s.WalkUnder(ctx, claim.Boot, quiet); !errors.Is(err, store.ErrRestarted) {
		t.Errorf("a walk under an old boot ends with %v", err)
	}
}

// Bug YB1.
func TestAWalkMissesRowsThatVanishFromBothTables(t *testing.T) {
	t.Parallel()
	for name, tables := range map[string][]string{
		"the newest row":    {"items", "key_copies"},
		"and the fence too": {"items", "key_copies", "fences", "fence_copies"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pg, ctx := pgtest.NewWithSmallCache(t), t.Context()
			s := mustOpen(t, pg.URL, "s")
			golden.Must(0, s.Write(ctx, mustClaim(t, s, 1), put("sale")))
			c := mustClaim(t, s, 2)
			for _, table := range tables {
				pg.Damage("s."+table, pgtest.Blank)
			}
			v := &tour{begun: func() { s.Write(ctx, c, put("the next")) }}
			if err := s.WalkUnder(ctx, c.Boot, v); !errors.Is(err, ErrDamaged) || s.Damage() == nil {
				t.Errorf("the walk shows %v, and ends with %v", v.seen, err)
			}
		})
	}
}

func TestAWalkTakesNoDeletionForDamage(t *testing.T) {
	t.Parallel()
	s, ctx := mustOpen(t, pgtest.New(t).URL, "s"), t.Context()
	c := mustClaim(t, s, 1)
	var writing sync.WaitGroup
	var done atomic.Bool
	defer writing.Wait()
	defer done.Store(true)
	writing.Go(func() {
		for !done.Load() {
			golden.Must(0, s.Write(ctx, c, put("newest")))
			golden.Must(0, s.Write(ctx, c, remove("newest")))
		}
	})
	for range 50 {
		if err := s.WalkUnder(ctx, c.Boot, &tour{begun: func() {}}); err != nil {
			t.Fatal(err)
		}
	}
}

// A snapshot does not pin names, and sees no row in tables that are newer than itself.
func TestAWalkFailsIfItsSchemaIsReplaced(t *testing.T) {
	t.Parallel()
	pg, ctx := pgtest.New(t), t.Context()
	s := mustOpen(t, pg.URL, "s")
	golden.Must(0, s.Write(ctx, mustClaim(t, s, 1), put("sale")))
	s = mustOpen(t, pg.URL, "s") // which knows no tail
	v := &tour{begun: func() {
		golden.Must(SetAside(ctx, pg.URL, "s"))
		mustOpen(t, pg.URL, "s")
	}}
	if err := s.WalkUnder(ctx, mustClaim(t, s, 2).Boot, v); err == nil && !slices.ContainsFunc(v.seen, func(seen string) bool { return strings.HasPrefix(seen, "sale=") }) {
		t.Errorf("the walk ends well, and shows %v", v.seen)
	}
}

func TestInstallReplacesOnlyAnEmptySchema(t *testing.T) {
	t.Parallel()
	pg := pgtest.New(t)
	for _, schema := range []string{"first", "second"} {
		mustClaim(t, mustOpen(t, pg.URL, schema), 1)
	}
	mustOpen(t, pg.URL, "s")
	if err := Install(t.Context(), pg.URL, "first", "s"); err != nil {
		t.Fatal(err)
	}
	if err := Install(t.Context(), pg.URL, "second", "s"); err == nil {
		t.Error("a schema with records is replaced")
	}
}

// Bug BF7. Two shards are the first to use a database, and one waits for the other to make what they share.
func TestShardsThatPrepareANewDatabaseTogetherBothSucceed(t *testing.T) {
	t.Parallel()
	pg, ctx := pgtest.New(t), t.Context()
	first := golden.Must(pgx.Connect(ctx, pg.URL))
	defer first.Close(ctx)
	golden.Must(first.Exec(ctx, "SET search_path = first"))
	golden.Must(first.Exec(ctx, "BEGIN; "+schemaSQL))

	second := golden.Must(View(ctx, pg.URL, "second"))
	defer second.Close()
	read := make(chan error, 1)
	go func() {
		_, err := second.Read(ctx, store.Query{Partition: "p"})
		read <- err
	}()
	pg.Await("EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND NOT granted)")
	golden.Must(first.Exec(ctx, "COMMIT"))
	if err := <-read; err != nil {
		t.Error(err)
	}
}
