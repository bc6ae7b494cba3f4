package bucket

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/store"
)

var seeds = flag.Uint64("seeds", 40, "how many storms to run")

// In a storm, owners take a shard from each other while the bucket fails in every way that it may. Those that have been
// replaced are paused, cut off or left to run, and all go on being called. Time is simulated.
func TestStorms(t *testing.T) {
	var mu sync.Mutex
	seen := map[string]int{}
	t.Run("seed", func(t *testing.T) {
		for seed := range *seeds {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				f := newFake(seed)
				synctest.Test(t, func(t *testing.T) { (&storm{T: t, fake: f}).run() })
				mu.Lock()
				defer mu.Unlock()
				for what, n := range f.seen {
					seen[what] += n
				}
			})
		}
	})
	t.Log(seen)
	for _, what := range []string{"refused", "lost", "late", "slow", "owners", "rivals that lost", "writes", "reads", "writes of zombies", "blobs read"} {
		if seen[what] == 0 && !t.Failed() && flag.Lookup("test.run").Value.String() == "" {
			t.Errorf("there were no %s", what)
		}
	}
}

type storm struct {
	*testing.T
	fake *fake
	now  atomic.Int64 // orders events

	mu     sync.Mutex
	owners []*owner
	keys   map[string]*fate
	bids   map[store.Incarnation]uint64 // the token that won each
	fence  store.Incarnation            // the highest that a caller has been told of
	tasks  sync.WaitGroup
}

type owner struct {
	*Store
	link  *link
	claim store.Claim
}

// A fate is the story of one key, which is put once and may then be deleted. Each number says when a thing was first known, or is never.
type fate struct {
	value                        string
	refused                      bool
	present, deleteBegun, absent int64
}

const never = math.MaxInt64

func (s *storm) count(what string) { s.fake.with(func() { s.fake.seen[what]++ }) }

func (s *storm) run() {
	r := rand.New(rand.NewPCG(s.fake.seed, 0))
	s.keys, s.bids = map[string]*fate{}, map[store.Incarnation]uint64{}
	ctx, end := context.WithCancel(s.Context())
	s.takeOver(ctx)
	for range 12 {
		w := weather{refused: r.IntN(3) * r.IntN(30), lost: r.IntN(2) * r.IntN(40), late: r.IntN(2) * r.IntN(20), slow: r.IntN(2) * r.IntN(20), missed: r.IntN(2) * r.IntN(101)}
		if r.IntN(2) == 0 { // in which a takeover is quick enough for its zombie's calls to be waiting still
			w = weather{missed: w.missed}
		}
		s.fake.with(func() { s.fake.weather = w })
		time.Sleep(time.Duration(r.Int64N(int64(1500 * time.Millisecond))))
		s.mu.Lock()
		for _, o := range s.owners {
			cut := r.IntN(6) == 0
			o.link.with(func() { o.link.cut = cut })
			if o.link.resume(); r.IntN(2) == 0 {
				o.link.pause([]string{"", "put", "put"}[r.IntN(3)])
			}
		}
		s.mu.Unlock()
		for range r.IntN(3) {
			wait := time.Duration(r.Int64N(int64(100 * time.Millisecond)))
			s.tasks.Go(func() { clock.Sleep(ctx, wait); s.takeOver(ctx) })
		}
	}
	s.overtake(ctx, r)
	end()
	s.mu.Lock()
	for _, o := range s.owners {
		o.link.resume()
	}
	s.mu.Unlock()
	s.tasks.Wait()

	s.fake.with(func() { s.fake.weather = weather{} })
	s.fake.late.Wait()
	for _, o := range s.owners {
		defer o.Close()
	}
	_, last := s.fake.open(s.T, tinySizes)
	if !s.read(s.Context(), last) {
		s.Error("the last owner cannot be read")
	}
	s.checkErasure(last)
}

func (s *storm) takeOver(ctx context.Context) {
	l, folder := s.fake.connect()
	st, err := open(ctx, folder, tinySizes)
	if errors.Is(err, ErrTaken) {
		s.count("rivals that lost")
	}
	if errors.Is(err, ErrDamaged) || errors.Is(err, ErrWentBack) {
		s.Errorf("a whole shard does not open: %v", err)
	}
	if err != nil {
		return
	}
	s.count("owners")
	o := &owner{Store: st, link: l}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.owners = append(s.owners, o)
	s.tasks.Go(func() { // its reads wait behind no write
		for o.Err() == nil && clock.Sleep(ctx, 70*time.Millisecond) {
			s.read(ctx, o)
		}
	})
	for caller := range uint64(4) {
		s.tasks.Go(func() { s.call(ctx, o, uint64(l.id)<<8|caller) })
	}
}

// overtake replaces an owner whose slots are on their way, and lets those land before it learns of that in any other way.
// Only the seals can then stop it. Chance seldom does this, since its next read of the head tells it.
func (s *storm) overtake(ctx context.Context, r *rand.Rand) {
	upTo := func(d time.Duration) { time.Sleep(time.Duration(r.Int64N(int64(d)))) }
	s.fake.with(func() { s.fake.weather = weather{missed: s.fake.weather.missed} })
	s.takeOver(ctx)
	upTo(time.Second)
	s.mu.Lock()
	zombie := s.owners[len(s.owners)-1].link
	s.mu.Unlock()

	slots, rest := make(chan struct{}), make(chan struct{})
	var blind atomic.Bool
	s.fake.with(func() {
		s.fake.meddle = func(from *link, _, name string) error {
			if from == zombie && strings.HasPrefix(name, "log/") {
				<-slots
			} else if from == zombie && blind.Load() {
				<-rest
			}
			return nil
		}
	})
	upTo(200 * time.Millisecond)
	blind.Store(true)
	s.takeOver(ctx)
	upTo(2 * time.Second) // in which the collector may come
	close(slots)
	upTo(200 * time.Millisecond)
	close(rest)
}

// call goes on until the store stops.
func (s *storm) call(ctx context.Context, o *owner, caller uint64) {
	r := rand.New(rand.NewPCG(s.fake.seed, caller))
	var own []string
	for n := uint64(0); o.Err() == nil && clock.Sleep(ctx, time.Duration(r.Int64N(int64(20*time.Millisecond)))); n++ {
		s.mu.Lock()
		c := o.claim
		s.mu.Unlock()
		switch x := r.IntN(20); {
		case c.Boot == 0 || x == 0:
			s.bid(ctx, o, caller<<32|n)
		case x < 6:
			s.read(ctx, o)
		case x < 11 && len(own) > 0:
			i := r.IntN(len(own))
			s.delete(ctx, o, c, own[i])
			own = append(own[:i], own[i+1:]...)
		default:
			key := fmt.Sprintf("%02d/%x/%d.", r.IntN(100), caller, n)
			if s.put(ctx, o, c, key, strings.Repeat("secret "+key, []int{1, 1, 8, 100}[r.IntN(4)])) {
				own = append(own, key)
			}
		}
	}
	if errors.Is(o.Err(), ErrWentBack) {
		s.Errorf("an owner stops with %v", o.Err())
	}
}

func (s *storm) highest() store.Incarnation {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.fence
}

func (s *storm) bid(ctx context.Context, o *owner, token uint64) {
	n := s.highest() + 1
	c, err := o.Claim(ctx, store.Bid{Partition: "p", Incarnation: n, Token: token})
	s.mu.Lock()
	defer s.mu.Unlock()
	if errors.Is(err, store.ErrFenced) {
		s.fence = max(s.fence, n)
	}
	if err != nil {
		return
	}
	if _, won := s.bids[n]; won {
		s.Errorf("two bids have won incarnation %d", n)
	}
	if s.bids[n], s.fence = token, max(s.fence, n); n > o.claim.Incarnation {
		o.claim = c
	}
}

func (s *storm) write(ctx context.Context, o *owner, c store.Claim, b store.Batch) error {
	fence := s.highest()
	err := o.Write(ctx, c, b)
	if err == nil && c.Incarnation < fence {
		s.Errorf("incarnation %d has written after %d had won", c.Incarnation, fence)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if errors.Is(err, store.ErrFenced) {
		s.fence = max(s.fence, c.Incarnation+1)
	}
	if err == nil {
		if s.count("writes"); o != s.owners[len(s.owners)-1] {
			s.count("writes of zombies")
		}
	}
	return err
}

func (s *storm) put(ctx context.Context, o *owner, c store.Claim, key, value string) bool {
	f := &fate{value: value, present: never, deleteBegun: never, absent: never}
	s.mu.Lock()
	s.keys[key] = f
	s.mu.Unlock()
	err := s.write(ctx, o, c, put(key, value))
	s.mu.Lock()
	defer s.mu.Unlock()
	if f.refused = errors.Is(err, store.ErrFenced); f.refused && f.present != never {
		s.Errorf("%s has been read, and then refused", key)
	}
	if err == nil {
		f.present = min(f.present, s.now.Add(1))
	}
	return err == nil
}

func (s *storm) delete(ctx context.Context, o *owner, c store.Claim, key string) {
	s.mu.Lock()
	f := s.keys[key]
	f.deleteBegun = s.now.Add(1)
	s.mu.Unlock()
	err := s.write(ctx, o, c, del(key))
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		f.absent = min(f.absent, s.now.Add(1))
	}
}

// read checks a read of everything against all that any caller knew when it began.
func (s *storm) read(ctx context.Context, st store.Store) bool {
	fence, began := s.highest(), s.now.Add(1)
	pg, err := st.Read(ctx, store.Query{Partition: "p"})
	if err != nil {
		return false
	}
	s.count("reads")
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fence = max(s.fence, pg.Incarnation); pg.Incarnation < fence {
		s.Errorf("a read is stale: it shows incarnation %d after %d", pg.Incarnation, fence)
	}
	now, shown := s.now.Add(1), map[string]bool{}
	for _, it := range pg.Items {
		f := s.keys[string(it.Key)]
		if shown[string(it.Key)], f.present = true, min(f.present, now); f.value != string(it.Value) || f.refused || f.absent < began {
			s.Errorf("a read is stale or wrong: it shows %s as %.20q, though its fate is %.20v", it.Key, it.Value, *f)
		}
		if len(it.Value) >= tinySizes.bulk {
			s.fake.with(func() { s.fake.seen["blobs read"] = 1 })
		}
	}
	for key, f := range s.keys {
		if !shown[key] && f.present < began && !pg.More {
			if f.absent = min(f.absent, now); f.deleteBegun == never {
				s.Errorf("a read is stale, or a write is lost: it lacks %s", key)
			}
		}
	}
	return true
}

// checkErasure demands that the bucket soon holds no value but those that are live.
func (s *storm) checkErasure(last *Store) {
	time.Sleep(10 * time.Second)
	s.read(s.Context(), last)
	pg, err := last.Read(s.Context(), store.Query{Partition: "p", KeysOnly: true})
	check(s.T, err)
	for _, it := range pg.Items {
		delete(s.keys, string(it.Key))
	}
	var all strings.Builder
	s.fake.with(func() {
		for _, body := range s.fake.objects {
			all.Write(body)
		}
	})
	for key := range s.keys {
		if strings.Contains(all.String(), "secret "+key) {
			s.Errorf("%s is not erased from %v", key, s.fake.holding("secret "+key))
		}
	}
}
