package postgres

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/store"
)

func remove(key string) store.Batch { return store.Batch{Deletes: [][]byte{[]byte(key)}} }

// Bugs XA5, XA6 and XA7. The server stays up, so the boot does not change.
func TestACallThatMeetsDamageFails(t *testing.T) {
	t.Parallel()
	pg := pgtest.NewWithSmallCache(t)
	ctx := t.Context()
	for _, relation := range []string{"items", "fences", "items_pkey", "fences_pkey"} {
		for _, harm := range []string{"blank", "flipped", "old"} {
			schema := relation + "_" + harm
			s, file := mustOpen(t, pg.URL, schema), schema+"."+relation
			write := func(c store.Claim, key string) {
				if err := s.Write(ctx, c, put(key)); err != nil {
					t.Fatal(err)
				}
			}
			write(golden.Must(s.Claim(ctx, store.Bid{Partition: "earlier", Incarnation: 1})), "a")
			var old []byte
			pg.Damage(file, func(file []byte) { old = bytes.Clone(file) })
			c := mustClaim(t, s, 5)
			write(c, "sale")
			pg.Damage(file, map[string]func([]byte){"blank": pgtest.Blank, "flipped": pgtest.Flip, "old": func(file []byte) { copy(file, old) }}[harm])

			calls := map[string]error{"delete": s.Write(ctx, c, remove("sale"))}
			_, calls["read"] = s.Read(ctx, store.Query{Partition: "p"})
			calls["read of the last"] = s.MultiRead(ctx, []store.Query{{Partition: "p", Last: true}})[0].Err
			if relation[0] == 'f' {
				_, calls["low bid"] = s.Claim(ctx, store.Bid{Partition: "p", Incarnation: 1})
				_, calls["list"] = s.Partitions(ctx)
			}
			for call, err := range calls {
				if !errors.Is(err, ErrDamaged) || s.Damage() == nil {
					t.Errorf("with a page of %s %s, a %s got %v", relation, harm, call, err)
				}
			}
			s.Close()
		}
	}
}

// The index still leads to the places of the rows that have vanished, and new rows take those.
func TestACallChangesNoRowThatHasTakenAnothersPlace(t *testing.T) {
	t.Parallel()
	pg := pgtest.NewWithSmallCache(t)
	ctx, s := t.Context(), mustOpen(t, pg.URL, "shard")
	c, other := mustClaim(t, s, 1), golden.Must(s.Claim(ctx, store.Bid{Partition: "other", Incarnation: 1}))
	first := s.Write(ctx, c, put("k"))
	pg.Damage("shard.items", pgtest.Blank)
	if err := errors.Join(first, s.Write(ctx, other, put("k"))); err != nil {
		t.Fatal(err)
	}
	calls := map[string]error{"put": s.Write(ctx, c, put("k")), "delete": s.Write(ctx, c, remove("k"))}
	_, calls["read"] = s.Read(ctx, store.Query{Partition: "p"})
	_, calls["read of the last"] = s.Read(ctx, store.Query{Partition: "p", Last: true})
	for call, err := range calls {
		if !errors.Is(err, ErrDamaged) {
			t.Errorf("a %s got %v", call, err)
		}
	}
	if page, err := s.Read(ctx, store.Query{Partition: "other"}); err != nil || len(page.Items) != 1 {
		t.Errorf("the other partition has %q, %v", page.Items, err)
	}
}

func TestRacingPutsAndDeletesAreNoDamage(t *testing.T) {
	t.Parallel()
	s := mustOpen(t, pgtest.New(t).URL, "shard")
	c := mustClaim(t, s, 1)
	var callers sync.WaitGroup
	for range connections {
		callers.Go(func() {
			for range 150 {
				key := fmt.Sprint(rand.N(2))
				written := s.Write(t.Context(), c, []store.Batch{put(key), remove(key)}[rand.N(2)])
				if _, err := s.Read(t.Context(), store.Query{Partition: "p"}); err != nil || written != nil {
					t.Error(written, err)
					return
				}
			}
		})
	}
	callers.Wait()
}

func TestATruncatedShardIsEmptyAndNotDamaged(t *testing.T) {
	t.Parallel()
	pg := pgtest.New(t)
	for i, tables := range []string{"shard.items", "shard.items, shard.fences"} {
		s := mustOpen(t, pg.URL, "shard")
		c := mustClaim(t, s, store.Incarnation(i+1))
		if err := s.Write(t.Context(), c, put("a")); err != nil {
			t.Fatal(err)
		}
		pg.Exec("TRUNCATE " + tables)
		if page, err := mustOpen(t, pg.URL, "shard").Read(t.Context(), store.Query{Partition: "p"}); err != nil || len(page.Items) > 0 || page.Boot == c.Boot {
			t.Errorf("without %s it reads %+v, %v", tables, page, err)
		}
	}
}

// Bug TF1.
func TestATableWhoseFileCannotBeReadIsDamaged(t *testing.T) {
	t.Parallel()
	pg := pgtest.New(t)
	s := mustOpen(t, pg.URL, "shard")
	var file string
	if err := s.query(t.Context(), "SELECT pg_relation_filepath('items')", nil, &file); err != nil {
		t.Fatal(err)
	}
	pg.Stop()
	pg.Run("sh", "-c", "rm data/"+file)
	pg.Start()
	if _, err := Open(t.Context(), pg.URL, "shard"); !errors.Is(err, ErrDamaged) {
		t.Errorf("without the file, it opens with %v", err)
	}
	for err, want := range map[*pgconn.PgError]bool{
		{Code: "58030", File: "md.c", Message: "could not read block 0"}:                   true,
		{Code: "58P01", File: "dfmgr.c", Message: "could not access file $libdir/plpgsql"}: false,
	} {
		if got := classify(err); errors.Is(got, ErrDamaged) != want {
			t.Errorf("got %v", got)
		}
	}
}
