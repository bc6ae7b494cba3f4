package dynamo

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
)

func largeValue(key string) store.Batch {
	return store.Batch{Puts: []store.Item{{Key: []byte(key), Value: make([]byte, maxInline+1)}}}
}

func deletion(key string) store.Batch { return store.Batch{Deletes: [][]byte{[]byte(key)}} }

func objectsIn(t *testing.T, s *Store, partition string) []string {
	return golden.Must(s.bucket.list(t.Context(), partition))
}

func writeAll(t *testing.T, s *Store, c store.Claim, batches ...store.Batch) {
	t.Helper()
	for _, b := range batches {
		if err := s.Write(t.Context(), c, b); err != nil {
			t.Fatal(err)
		}
	}
}

// heavyValue stays in the table, and has the changes before it copied to their rows.
func heavyValue(key string) store.Batch {
	return store.Batch{Puts: []store.Item{{Key: []byte(key), Value: make([]byte, lightHead)}}}
}

func hasRow(t *testing.T, s *Store, key string) bool {
	return len(golden.Must(s.table.next(t.Context(), &scan{Query: store.Key("p", []byte(key))}, 0))) > 0
}

// Bug ST1.
func TestADeleteWithNoLaterWriteReachesItsRow(t *testing.T) {
	_, process := start(t)
	s := process()
	c := claim(t, s, "p", 1)
	writeAll(t, s, c, heavyValue("a"), heavyValue("b"), heavyValue("c"))
	if !hasRow(t, s, "a") {
		t.Fatal("it never had a row")
	}
	if writeAll(t, s, c, deletion("a")); hasRow(t, s, "a") {
		t.Error("the row is left")
	}

	// An eraser has died between its last write and that write's flush.
	claim(t, s, "p", store.LastIncarnation)
	h := golden.Must(s.table.head(t.Context(), "p"))
	golden.Must(0, s.table.replace(t.Context(), "p", h.step(0, changesOf(deletion("b"))).head, nil))
	if wantCount(t, process(), 1); hasRow(t, s, "b") {
		t.Error("the next eraser is told that it has finished, and a row is left")
	}
}

// Bug XF4. No further claim comes, as in a group that sleeps.
func TestAWriterSweepsWhatItHasDeleted(t *testing.T) {
	for name, end := range map[string]func(*testing.T, *Store, store.Claim){
		"once it is quiet": func(t *testing.T, s *Store, c store.Claim) {
			s.quiet = time.Millisecond
			writeAll(t, s, c, deletion("deleted"))
			for began := time.Now(); len(objectsIn(t, s, "p")) == 3 && time.Since(began) < 30*time.Second; {
				time.Sleep(10 * time.Millisecond)
			}
		},
		"before it ends": func(t *testing.T, s *Store, c store.Claim) {
			writeAll(t, s, c, deletion("deleted"))
			s.Tidy(t.Context())
		},
	} {
		t.Run(name, func(t *testing.T) {
			_, process := start(t)
			s := process()
			c := claim(t, s, "p", 1)
			writeAll(t, s, c, largeValue("kept"), largeValue("deleted"))
			golden.Must(s.bucket.spill(t.Context(), c, changesOf(largeValue("under way")), maxInline))
			end(t, s, c)
			if left := objectsIn(t, s, "p"); len(left) != 2 {
				t.Errorf("%d objects are left, want the one in use, and the one whose write is under way", len(left))
			}
			wantCount(t, s, 1)
		})
	}
}

func TestAnIdlePartitionIsSweptThoughItsWriterHasDied(t *testing.T) {
	_, process := start(t)
	s := process()
	writeAll(t, s, claim(t, s, "p", 1), largeValue("kept"), largeValue("deleted"))
	writeAll(t, s, claim(t, s, "p", 2), deletion("deleted"))
	s.Close()
	shard, seen := process(), map[string]sighting{}
	for range 2 {
		golden.Must(0, shard.sweepIdle(t.Context(), seen))
	}
	if left := objectsIn(t, shard, "p"); len(left) != 1 {
		t.Errorf("%d objects are left, want the one in use", len(left))
	}
	wantCount(t, shard, 1)
}
