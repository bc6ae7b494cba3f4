package bucket

import (
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

var bulky = strings.Repeat("table ", 20)

func TestABlobIsSparedUntilItsWriteIsConfirmed(t *testing.T) {
	story(t, tinySizes, func(t *testing.T, _ *fake, l *link, s *Store, c store.Claim) {
		time.Sleep(time.Second)
		release := l.hold(t, "put", "log/")
		outcome := startWrite(s, c, put("table", bulky))
		time.Sleep(2 * time.Second)
		release()
		if check(t, <-outcome); valueOf(t, s, "p", "table") != bulky {
			t.Fatal("the collector has taken it")
		}
	})
}

func TestAZombieDoesNotTakeCollectionForLoss(t *testing.T) {
	story(t, sizes{bulk: 64, object: 1 << 10, tail: 1 << 20, slots: 1000, logBytes: 1 << 20, saveEvery: time.Hour}, func(t *testing.T, f *fake, l *link, zombie *Store, c store.Claim) {
		check(t, zombie.Write(t.Context(), c, put("table", bulky)))
		release := l.hold(t, "get", "data/")
		outcome := make(chan error, 1)
		zombie.StartRead(store.Query{Partition: "p"}, func(_ store.Page, err error) { outcome <- err })
		time.Sleep(100 * time.Millisecond)
		_, next := f.open(t, tinySizes)
		check(t, next.Write(t.Context(), mustClaim(t, next, "p", 2), del("table")))
		time.Sleep(1500 * time.Millisecond)
		release()
		if err := <-outcome; !errors.Is(err, ErrTaken) {
			t.Fatalf("the read of a blob that has been collected ends with %v", err)
		}
	})
}

func TestADamagedValueIsLostAlone(t *testing.T) {
	story(t, tinySizes, func(t *testing.T, f *fake, _ *link, s *Store, c store.Claim) {
		check(t, s.Write(t.Context(), c, store.Batch{Puts: slices.Concat(put("a", "first "+bulky).Puts, put("b", bulky).Puts, put("c", bulky).Puts)}))
		name := f.holding("first ")[0]
		f.with(func() { f.objects[name] = append([]byte{'F'}, f.objects[name][1:]...) })
		check(t, s.Write(t.Context(), c, del("c")))
		for range 2 { // before and after the others have been moved
			if a := valueOf(t, s, "p", "a"); a != store.LostValue || valueOf(t, s, "p", "b") != bulky {
				t.Fatalf("the damaged value reads as %.10q", a)
			}
			time.Sleep(3 * time.Second)
		}
	})
}

func TestAValueThatIsReplacedWhileItMovesStaysReplaced(t *testing.T) {
	story(t, tinySizes, func(t *testing.T, _ *fake, l *link, s *Store, c store.Claim) {
		check(t, s.Write(t.Context(), c, store.Batch{Puts: slices.Concat(put("a", bulky).Puts, put("b", bulky).Puts)}))
		release := l.hold(t, "get", "data/")
		check(t, s.Write(t.Context(), c, del("b")))
		time.Sleep(2 * time.Second)
		check(t, s.Write(t.Context(), c, put("a", "new")))
		release()
		if time.Sleep(time.Second); valueOf(t, s, "p", "a") != "new" {
			t.Fatal("the old value is back")
		}
	})
}

// A visitor notes what it is shown, and passes over the keys that begin with "skip".
type visitor struct {
	begun func()
	shown []string
}

func (v *visitor) Begin(store.Boot) error { v.begun(); return nil }

func (v *visitor) Partition(name string, f store.Fence) error {
	v.shown = append(v.shown, fmt.Sprint(name, f))
	return nil
}

func (v *visitor) Item(it store.Item) error {
	v.shown = append(v.shown, fmt.Sprintf("%s=%s", it.Key, it.Value))
	return nil
}

func (v *visitor) Skip(_ []byte, ahead iter.Seq[store.Sketch]) (n int, _ error) {
	for sketch := range ahead {
		if !strings.HasPrefix(string(sketch.Key), "skip") {
			break
		}
		v.shown, n = append(v.shown, fmt.Sprint(sketch)), n+1
	}
	return n, nil
}

func TestAWalkKeepsItsMoment(t *testing.T) {
	story(t, tinySizes, func(t *testing.T, f *fake, _ *link, s *Store, c store.Claim) {
		want := []string{"a{3 1}", "p{1 1}"}
		mustClaim(t, s, "a", 3)
		keys := []string{"a", "b", "skip1", "skip2", "x", "y"}
		for i, key := range keys {
			b := put(key, []string{key + bulky, key}[i%2])
			check(t, s.Write(t.Context(), c, b))
			if want = append(want, fmt.Sprintf("%s=%s", key, b.Puts[0].Value)); len(key) > 1 {
				want[len(want)-1] = fmt.Sprint(b.Puts[0].Sketch())
			}
		}
		v := &visitor{begun: func() {
			for _, key := range keys {
				check(t, s.Write(t.Context(), c, del(key)))
			}
			time.Sleep(3 * time.Second)
		}}
		if check(t, s.Walk(v)); !slices.Equal(v.shown, want) {
			t.Fatalf("it shows %.20q", v.shown)
		}
		if time.Sleep(time.Second); len(f.holding(bulky)) > 0 {
			t.Errorf("its blobs are kept after it: %v", f.holding(bulky))
		}
	})
}

// With the usual sizes, as the manual promises.
func TestDeletedBytesAreErasedAndTheRestIsJoined(t *testing.T) {
	story(t, usualSizes, func(t *testing.T, f *fake, _ *link, s *Store, c store.Claim) {
		large, heavy := strings.Repeat("kept", usualSizes.bulk), strings.Repeat("heavy", heavyValue)
		check(t, s.Write(t.Context(), c, store.Batch{Puts: slices.Concat(put("a", "secret").Puts, put("b", large).Puts)}))
		check(t, s.Write(t.Context(), c, store.Batch{Puts: slices.Concat(put("c", "secret").Puts, put("d", heavy).Puts, put("e", heavy).Puts)}))
		for i := range 50 {
			check(t, s.Write(t.Context(), c, put(fmt.Sprint("table", i), large)))
		}
		time.Sleep(time.Minute)
		check(t, s.Write(t.Context(), c, del("a")))
		check(t, s.Write(t.Context(), c, del("c")))
		if time.Sleep(3 * time.Minute); len(f.holding("secret")) > 0 {
			t.Errorf("it is left in %v", f.holding("secret"))
		}
		time.Sleep(12 * time.Minute)
		if left := f.names(""); len(left) > 8 {
			t.Errorf("so many objects are left: %v", left)
		}
		s.locked(func() {
			for e := range s.partitions["p"].index.from(nil) {
				if e.kind == inline {
					t.Errorf("%s is still in memory", e.key)
				}
			}
		})
		if _, next := f.open(t, usualSizes); valueOf(t, next, "p", "b") != large || valueOf(t, next, "p", "d") != heavy || valueOf(t, next, "p", "table7") != large {
			t.Error("a value has changed")
		}
	})
}

// There are enough keys for many pages.
func TestManyKeysMatchTheModelAcrossTakeovers(t *testing.T) {
	story(t, tinySizes, func(t *testing.T, f *fake, _ *link, s *Store, c store.Claim) {
		r, model := rand.New(rand.NewPCG(1, 2)), memstore.New()
		modelClaim := mustClaim(t, model, "p", 1)
		key := func() []byte { return fmt.Appendf(nil, "%04d", r.IntN(3000)) }
		for step := range 400 {
			var b store.Batch
			for n := r.IntN(3000); len(b.Puts)+len(b.Deletes) < step%store.MaxOps; n += 1 + r.IntN(3) {
				if k := fmt.Appendf(nil, "%04d", n); step%3 == 2 {
					b.Deletes = append(b.Deletes, k)
				} else {
					b.Puts = append(b.Puts, store.Item{Key: k, Value: []byte(strings.Repeat(fmt.Sprint(step), r.IntN(4)))})
				}
			}
			check(t, errors.Join(s.Write(t.Context(), c, b), model.Write(t.Context(), modelClaim, b)))
			q := store.Query{Partition: "p", From: key(), To: key(), Last: r.IntN(3) == 0, KeysOnly: r.IntN(4) == 0, MaxBytes: r.IntN(9000)}
			var reader store.Store = s
			if step%50 == 49 {
				_, s = f.open(t, tinySizes)
				reader, c, q = s, mustClaim(t, s, "p", c.Incarnation+1), store.Query{Partition: "p"}
			} else if step%10 == 0 {
				_, folder := f.connect()
				s.Close() // or its checkpoints would come faster than a view can read
				reader = view{folder}
			}
			got, err := reader.Read(t.Context(), q)
			check(t, err)
			if want, _ := model.Read(t.Context(), q); !cmp.Equal(got.Items, want.Items, cmpopts.EquateEmpty(), cmp.Comparer(func(a, b store.Item) bool {
				return string(a.Key) == string(b.Key) && string(a.Value) == string(b.Value)
			})) || got.More != want.More {
				t.Fatalf("step %d, %+v: got %d items, and want %d", step, q, len(got.Items), len(want.Items))
			}
			if s.Err() != nil {
				_, s = f.open(t, tinySizes)
				c = mustClaim(t, s, "p", c.Incarnation+1)
			}
		}
	})
}

func TestADraftAppearsWholeOrNotAtAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(1)
		draft := func(value string, outcome error) error {
			_, folder := f.connect()
			return create(t.Context(), folder, tinySizes, func(s *Store) error {
				check(t, s.Write(t.Context(), mustClaim(t, s, "p", 7), put("table", value+bulky)))
				if valueOf(t, s, "p", "table") != value+bulky {
					t.Error("it does not read back")
				}
				return outcome
			})
		}
		_, folder := f.connect()
		if err := draft("first", errFault); !errors.Is(err, errFault) || valueOf(t, view{folder}, "p", "table") != "" {
			t.Fatalf("a draft that was cut short shows, after %v", err)
		}
		check(t, draft("second", nil))
		if err := draft("third", nil); !errors.Is(err, ErrTaken) {
			t.Fatalf("a draft over a shard ends with %v", err)
		}
		_, s := f.open(t, tinySizes)
		if time.Sleep(time.Second); valueOf(t, s, "p", "table") != "second"+bulky || len(f.holding("first")) > 0 {
			t.Fatalf("the shard has %v", f.names(""))
		}
	})
}

func TestRivalsShareANote(t *testing.T) {
	for seed := range uint64(50) {
		synctest.Test(t, func(t *testing.T) {
			f := newFake(seed)
			f.weather = weather{refused: 10, lost: 20}
			outcomes := make([]error, 6)
			var rivals sync.WaitGroup
			for i := range outcomes {
				_, folder := f.connect()
				rivals.Go(func() {
					var c store.Claim
					if c, outcomes[i] = (note{folder}).Claim(t.Context(), store.Bid{Partition: "p", Incarnation: store.Incarnation(1 + i/2), Token: uint64(i)}); outcomes[i] == nil {
						outcomes[i] = note{folder}.Write(t.Context(), c, put(fmt.Sprint(i), "won"))
					}
				})
			}
			rivals.Wait()
			f.weather = weather{}
			_, folder := f.connect()
			for i, err := range outcomes {
				won := valueOf(t, note{folder}, "p", fmt.Sprint(i)) != ""
				if err == nil && (!won || outcomes[i^1] == nil) || errors.Is(err, store.ErrFenced) && won || errors.Is(err, store.ErrRestarted) {
					t.Fatalf("seed %d: the outcomes are %v, and that of %d is wrong", seed, outcomes, i)
				}
			}
		})
	}
}

// Bug BG9.
func TestAShardThatIsHeldChangesNothing(t *testing.T) {
	story(t, usualSizes, func(t *testing.T, f *fake, _ *link, s *Store, c store.Claim) {
		s.Hold(true)
		time.Sleep(time.Second)
		before := f.names("")
		if time.Sleep(2 * sweepEvery); !slices.Equal(f.names(""), before) {
			t.Fatalf("the objects %v have become %v", before, f.names(""))
		}
		s.Hold(false)
		if time.Sleep(2 * usualSizes.saveEvery); len(f.names("log/")) > 0 {
			t.Error("its log is not collected afterwards")
		}
	})
}

// Bug BG5.
func TestAShardThatIsErasedKeepsNoRecordAndStopsItsOwner(t *testing.T) {
	story(t, usualSizes, func(t *testing.T, f *fake, _ *link, s *Store, c store.Claim) {
		check(t, s.Write(t.Context(), c, put("pack", "passport")))
		time.Sleep(usualSizes.saveEvery + time.Second)
		check(t, s.Write(t.Context(), c, put("blob", strings.Repeat("passport", usualSizes.bulk))))
		check(t, s.Write(t.Context(), c, put("slot", "passport")))
		time.Sleep(time.Second)
		_, folder := f.connect()
		if check(t, erase(t.Context(), folder)); len(f.holding("passport")) > 0 {
			t.Errorf("%v keep it", f.holding("passport"))
		}
		puts := folder.puts.Load()
		if check(t, erase(t.Context(), folder)); folder.puts.Load() != puts {
			t.Error("it is written to again")
		}
		if _, err := s.Read(t.Context(), store.Counter("p")); !errors.Is(err, ErrTaken) {
			t.Errorf("its owner's read ends with %v", err)
		}
		if _, next := f.open(t, usualSizes); valueOf(t, next, "p", "slot") != "" {
			t.Error("it does not open empty")
		}
	})
}
