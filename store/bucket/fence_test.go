package bucket

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
	"github.com/ferrybook/mayfly/store"
)

// story runs a test in simulated time, with an owner that holds the partition "p".
func story(t *testing.T, z sizes, tell func(t *testing.T, f *fake, l *link, s *Store, c store.Claim)) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(1)
		l, s := f.open(t, z)
		tell(t, f, l, s, mustClaim(t, s, "p", 1))
	})
}

// hold keeps back a link's requests of a kind, under a prefix, from taking effect. release lets the latest go first.
func (l *link) hold(t *testing.T, kind, prefix string) (release func()) {
	var held []chan struct{}
	l.with(func() {
		l.meddle = func(from *link, k, name string) error {
			if from == l && k == kind && strings.HasPrefix(name, prefix) {
				turn := make(chan struct{})
				l.with(func() { held = append(held, turn) })
				<-turn
			}
			return nil
		}
	})
	release = sync.OnceFunc(func() {
		l.with(func() { l.meddle = nil })
		time.Sleep(20 * time.Millisecond)
		for _, turn := range slices.Backward(held) {
			close(turn)
			time.Sleep(20 * time.Millisecond)
		}
	})
	t.Cleanup(release)
	return release
}

func startWrite(s *Store, c store.Claim, b store.Batch) <-chan error {
	ended := make(chan error, 1)
	s.StartWrite(c, b, func(err error) { ended <- err })
	return ended
}

// Its check of the head has passed, and all its slots are on their way.
func TestAZombiesSlotsAreShutOutForGood(t *testing.T) {
	story(t, usualSizes, func(t *testing.T, f *fake, l *link, zombie *Store, c store.Claim) {
		time.Sleep(time.Second)
		release := l.hold(t, "put", "log/")
		outcome := startWrite(zombie, c, put("seat", "sold"))
		time.Sleep(time.Second)
		_, next := f.open(t, tinySizes)
		time.Sleep(time.Second) // for its collector
		release()
		if err := <-outcome; err == nil && valueOf(t, next, "p", "seat") == "" {
			t.Fatal("a zombie's write is acknowledged, and lost")
		} else if !errors.Is(err, ErrTaken) {
			t.Fatalf("it ends with %v", err)
		}
	})
}

func TestATakeoverNeedsNoListing(t *testing.T) {
	story(t, usualSizes, func(t *testing.T, f *fake, _ *link, s *Store, c store.Claim) {
		for i := range 3 * window {
			check(t, s.Write(t.Context(), c, put("seat", fmt.Sprint(i))))
		}
		f.with(func() { f.weather.missed = 100 })
		if _, next := f.open(t, usualSizes); valueOf(t, next, "p", "seat") != fmt.Sprint(3*window-1) {
			t.Fatal("an acknowledged write is lost")
		}
	})
}

// Bug QH1.
func TestACheckpointDoesNotThwartATakeover(t *testing.T) {
	story(t, tinySizes, func(t *testing.T, f *fake, _ *link, _ *Store, _ store.Claim) {
		l, folder := f.connect()
		release, outcome := l.hold(t, "put", headName), make(chan error, 1)
		go func() {
			next, err := open(t.Context(), folder, usualSizes)
			if err == nil {
				next.Close()
			}
			outcome <- err
		}()
		time.Sleep(time.Second)
		release()
		check(t, <-outcome)
	})
}

func TestAZombieAnswersNothing(t *testing.T) {
	story(t, usualSizes, func(t *testing.T, f *fake, _ *link, zombie *Store, c store.Claim) {
		_, next := f.open(t, usualSizes)
		mustClaim(t, next, "p", 2)
		if err := zombie.Write(t.Context(), c, store.Batch{}); !errors.Is(err, ErrTaken) {
			t.Fatalf("a zombie's test of a claim ends with %v", err)
		}
	})
}

func TestAZombiePublishesNothing(t *testing.T) {
	story(t, tinySizes, func(t *testing.T, f *fake, _ *link, zombie *Store, _ store.Claim) {
		f.open(t, usualSizes)
		if time.Sleep(time.Second); !errors.Is(zombie.Err(), ErrTaken) {
			t.Fatal("it goes on, as if its checkpoint counted")
		}
	})
}

func TestARefusalRestsOnlyOnWhatIsConfirmed(t *testing.T) {
	story(t, usualSizes, func(t *testing.T, _ *fake, l *link, s *Store, c store.Claim) {
		time.Sleep(time.Second)
		l.hold(t, "put", "log/")
		s.StartClaim(store.Bid{Partition: "p", Incarnation: 2}, func(store.Claim, error) {})
		if err := s.Write(t.Context(), c, put("seat", "sold")); !errors.Is(err, errTooSlow) {
			t.Fatalf("beside a bid that may never land, a write ends with %v", err)
		}
		if pg, err := s.Read(t.Context(), store.Counter("p")); err != nil || pg.Incarnation != 1 {
			t.Fatalf("and a read shows %+v, %v", pg, err)
		}
	})
}

func TestABucketThatGoesBackStopsItsOwner(t *testing.T) {
	for _, how := range []string{"older", "emptied"} {
		story(t, tinySizes, func(t *testing.T, f *fake, _ *link, s *Store, c store.Claim) {
			var older []byte
			f.with(func() { older = f.objects["shard/head"] })
			time.Sleep(500 * time.Millisecond)
			f.with(func() {
				if f.objects["shard/head"] = older; how == "emptied" {
					clear(f.objects)
				}
			})
			if err := s.Write(t.Context(), c, put("seat", "sold")); !errors.Is(err, ErrWentBack) {
				t.Fatalf("on an %s bucket, a write ends with %v", how, err)
			}
		})
	}
}

// Whichever object is lost or changed, the shard either refuses to open, or has every key.
func TestDamageIsNeverTakenForAnEarlierState(t *testing.T) {
	story(t, usualSizes, func(t *testing.T, f *fake, _ *link, s *Store, c store.Claim) {
		check(t, s.Write(t.Context(), c, put("a", "in a pack")))
		time.Sleep(usualSizes.saveEvery + time.Second)
		check(t, s.Write(t.Context(), c, put("b", "in a slot")))
		time.Sleep(time.Second)
		check(t, s.Write(t.Context(), c, put("c", "in a later one")))
		time.Sleep(time.Second)
		check(t, s.Write(t.Context(), c, store.Batch{Deletes: [][]byte{[]byte("none")}}))
		s.Close()
		refusals := 0
		for _, name := range f.names("") {
			for _, harm := range []string{"lost", "changed"} {
				harmed := newFake(2)
				for name, body := range f.objects {
					harmed.objects[name] = bytes.Clone(body)
				}
				if harmed.objects[name][len(harmed.objects[name])/2] ^= 1; harm == "lost" {
					delete(harmed.objects, name)
				}
				_, folder := harmed.connect()
				next, err := open(t.Context(), folder, usualSizes)
				if errors.Is(err, ErrDamaged) {
					refusals++
					continue
				}
				check(t, err)
				got := valueOf(t, next, "p", "a") + valueOf(t, next, "p", "b") + valueOf(t, next, "p", "c")
				if next.Close(); got != "in a packin a slotin a later one" {
					t.Errorf("with %s %s, the shard opens and has %q", name, harm, got)
				}
			}
		}
		if refusals < 6 {
			t.Errorf("only %d kinds of harm are refused", refusals)
		}
	})
}

// A process that is resumed from an image of its memory may get a slot in beyond those that its other self has sent.
func TestAForkedLogIsRefused(t *testing.T) {
	story(t, usualSizes, func(t *testing.T, f *fake, _ *link, s *Store, c store.Claim) {
		time.Sleep(time.Second)
		var fork mark
		s.locked(func() { fork = s.log.confirmed })
		check(t, s.Write(t.Context(), c, put("seat", "ada")))
		s.Close()
		var records codec.Writer
		writeEntries(&records, "p", entriesOf(put("seat", "bob"), nil))
		name := slotName(s.run, s.log.sent.slot+1)
		f.objects["shard/"+name] = slot{fork, records}.encode(s.heads.last.id, name)
		_, folder := f.connect()
		if next, err := open(t.Context(), folder, usualSizes); err == nil {
			next.Close()
			t.Fatal("it opens on one of the branches")
		} else if !errors.Is(err, ErrDamaged) {
			t.Fatal(err)
		}
	})
}

// Bug K206. The image's first slot meets that of its other self, and its second lands before that is answered.
func TestAProcessThatIsResumedLeavesItsLogWhole(t *testing.T) {
	var err error
	story(t, usualSizes, func(t *testing.T, f *fake, l *link, s *Store, c store.Claim) {
		time.Sleep(time.Second)
		var image log
		s.locked(func() { image = s.log; image.tail = nil })
		check(t, s.Write(t.Context(), c, put("seat", "ada")))
		time.Sleep(time.Second)
		s.locked(func() { s.log = image })
		release := l.hold(t, "get", "log/")
		ended := startWrite(s, c, put("seat", "bob"))
		time.Sleep(time.Second)
		release()
		<-ended
		s.Close()
		_, folder := f.connect()
		var next *Store
		if next, err = open(t.Context(), folder, usualSizes); err == nil {
			next.Close()
		}
	})
	knownissue.Expect(t, "K206", "disagrees with the rest of its log", err)
}

func TestAnOutageOnlyDelays(t *testing.T) {
	story(t, usualSizes, func(t *testing.T, f *fake, _ *link, s *Store, c store.Claim) {
		f.with(func() { f.weather.refused = 100 })
		before := s.Requests()
		for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(time.Millisecond) {
			s.StartWrite(c, put("seat", "sold"), func(err error) {
				if err == nil && time.Since(began) < time.Minute {
					t.Error("a write is acknowledged")
				}
			})
		}
		if now := s.Requests(); now["put"]+now["get"]-before["put"]-before["get"] > 60*50 {
			t.Errorf("a bucket that throttles is not spared: %v", now)
		}
		f.with(func() { f.weather = weather{} })
		began := time.Now()
		for s.Write(t.Context(), c, put("seat", "refunded")) != nil && time.Since(began) < time.Minute {
			time.Sleep(10 * time.Millisecond)
		}
		if time.Since(began) > time.Second || valueOf(t, s, "p", "seat") != "refunded" {
			t.Errorf("it serves again after %v, with %v", time.Since(began), s.Err())
		}
	})
}

func TestNoLoadTakesMoreThan250PutsASecond(t *testing.T) {
	story(t, usualSizes, func(t *testing.T, f *fake, _ *link, s *Store, c store.Claim) {
		var puts []time.Time
		f.with(func() {
			f.weather.lost = 10
			f.meddle = func(_ *link, kind, _ string) error {
				if kind == "put" {
					f.with(func() { puts = append(puts, time.Now()) })
				}
				return nil
			}
		})
		bulky := strings.Repeat("t", usualSizes.bulk)
		for i := range 12_000 {
			value := "small"
			if time.Sleep(time.Millisecond); i%10 == 0 {
				value = bulky
			}
			s.StartWrite(c, put(fmt.Sprint(i%1000), value), func(error) {})
		}
		s.Close()
		// They are timed as they arrive, up to 10 ms after they have left.
		for i := mostPuts; i < len(puts); i++ {
			if took := puts[i].Sub(puts[i-mostPuts]); took < time.Second-10*time.Millisecond {
				t.Fatalf("%d PUTs take only %v", mostPuts+1, took)
			}
		}
		if len(puts) < 2000 {
			t.Errorf("there were only %d", len(puts))
		}
	})
}

// Bug QN4. The loss is too small for the witnesses, and a read meets it first.
func TestALossThatItsOwnerHasSeenOutlastsARestart(t *testing.T) {
	for _, losesWrite := range []bool{true, false} {
		story(t, usualSizes, func(t *testing.T, f *fake, _ *link, s *Store, c store.Claim) {
			var older map[string][]byte
			check(t, s.Write(t.Context(), c, put("seat", "held")))
			time.Sleep(time.Second)
			if f.with(func() { older = maps.Clone(f.objects) }); losesWrite {
				check(t, s.Write(t.Context(), c, put("seat", "sold")))
			}
			time.Sleep(usualSizes.saveEvery)
			f.with(func() { f.objects = older })
			if _, err := s.Read(t.Context(), store.Counter("p")); !errors.Is(err, ErrWentBack) {
				t.Fatalf("a read ends with %v", err)
			}
			s.Close()

			_, folder := f.connect()
			next, err := open(t.Context(), folder, usualSizes)
			if err == nil {
				defer next.Close()
			}
			if losesWrite && !errors.Is(err, ErrDamaged) || !losesWrite && (err != nil || valueOf(t, next, "p", "seat") != "held") {
				t.Errorf("with a write lost (%v), it opens with %v", losesWrite, err)
			}
		})
	}
}

// Bug K204. Witnesses save the step that is told, and a bucket that lacks it is behind.
func TestEachWriteThatEndsIsCoveredByAStepInItsOwnSlot(t *testing.T) {
	story(t, usualSizes, func(t *testing.T, f *fake, l *link, s *Store, c store.Claim) {
		var confirmed, owed atomic.Uint64
		s.TakeSteps("steps", func(last, due uint64) { confirmed.Store(last); owed.Store(due) })
		check(t, s.Mark(t.Context()))
		before, puts := confirmed.Load(), s.Requests()["put"]
		check(t, s.Write(t.Context(), c, put("seat", "sold")))
		if time.Sleep(time.Second); confirmed.Load() != before+1 || s.Requests()["put"] != puts+1 {
			t.Fatalf("a write takes the step from %d to %d, with %d PUTs", before, confirmed.Load(), s.Requests()["put"]-puts)
		}
		if mustClaim(t, s, store.CountPrefix+"0", 1); confirmed.Load() != before+1 {
			t.Error("a count takes a step")
		}

		l.with(func() { l.cut = true })
		first := startWrite(s, c, put("seat", "refunded"))
		if err := <-first; err == nil || owed.Load() != before+2 || confirmed.Load() != before+1 {
			t.Errorf("a write ends with %v, and the steps are %d and %d", err, confirmed.Load(), owed.Load())
		}
		l.with(func() { l.cut = false })
		time.Sleep(2 * time.Second)
		_, next := f.open(t, usualSizes)
		pg, err := next.Read(t.Context(), store.Counter("steps"))
		if check(t, err); uint64(pg.Incarnation) != before+2 || confirmed.Load() != before+2 {
			t.Errorf("the next run finds step %d, and %d was told", pg.Incarnation, confirmed.Load())
		}
	})
}
