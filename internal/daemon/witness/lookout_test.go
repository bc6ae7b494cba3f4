package witness

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// A peer is another machine, as a lookout finds it.
type peer struct {
	delay       atomic.Int64
	knowsBetter atomic.Bool
	deaf        atomic.Bool // its datagrams are dropped
	down        atomic.Bool // it answers no datagram, and refuses calls
	asked       atomic.Int64
	called      atomic.Int64 // of those, by other means than a datagram
	ahead       atomic.Int64 // its clock
	ranOn       atomic.Int64 // its steady clock
	pause       atomic.Int64 // it runs only for a moment, at each multiple of this
}

func (p *peer) takes(delay time.Duration) { p.delay.Store(int64(delay)) }

// A watched is a lease with a lookout that runs.
type watched struct {
	shard.Lease
	lookout *lookout
	peers   []peer
	given   *receipt
	seat    func(seats ...[]string)
}

// A fakePost carries each datagram as a call.
type fakePost struct {
	ctx     context.Context
	recall  func(context.Context, topology.Machine, Run) (sighting, error)
	answers chan response
	byHost  map[string]*peer
}

func (fakePost) find(string) {}
func (fakePost) close()      {}

func (p fakePost) send(address string, q query) {
	if p.byHost[address].deaf.Load() || p.byHost[address].down.Load() {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(p.ctx, askTimeout)
		defer cancel()
		if s, err := p.recall(ctx, topology.Machine{Host: address}, q.own); err == nil {
			p.answers <- response{q.number, q.shard, s, q.own.Count}
		}
	}()
}

func (p fakePost) receive() (response, bool) {
	if len(p.answers) == 0 {
		return response{}, false
	}
	return <-p.answers, true
}

// tick is the length of a turn of the shard's loop.
const tick = 250 * time.Microsecond

// seeds is how many machines of a large story have shards. They come first.
const seeds = 4

// watch plays a story with so many other machines, in a time of its own.
func watch(t *testing.T, machines int, story func(*testing.T, *watched)) {
	synctest.Test(t, func(t *testing.T) {
		w, given, byHost := &watched{peers: make([]peer, machines)}, receipt{}, map[string]*peer{}
		for i := range w.peers {
			host := fmt.Sprint("m", i)
			given.Others, byHost[host] = append(given.Others, topology.Machine{Host: host, Control: host}), &w.peers[i]
			if i < seeds {
				given.Others[i].Shards = 1
			}
		}
		own := restart(nil, 1).Advance(nil, true)
		l, start := newLookout(questioner{}), time.Now()
		l.recall = func(ctx context.Context, m topology.Machine, _ Run) (sighting, error) {
			p := byHost[m.Host]
			p.asked.Add(1)
			if pause := time.Duration(p.pause.Load()); pause > 0 && time.Since(start)%pause > 10*time.Millisecond {
				clock.Sleep(ctx, pause-time.Since(start)%pause)
			}
			known := recollection{own, true}
			if p.knowsBetter.Load() {
				known.History = own.Advance(nil, true)
			}
			clock.Sleep(ctx, time.Duration(p.delay.Load()))
			return sighting{recollection: known, Time: time.Now().Add(time.Duration(p.ahead.Load())), Steady: time.Now().Add(time.Duration(p.ranOn.Load()))}, ctx.Err()
		}
		post := fakePost{t.Context(), l.recall, make(chan response, 10_000), byHost}
		l.post, l.recall = post, func(ctx context.Context, m topology.Machine, own Run) (sighting, error) {
			byHost[m.Host].called.Add(1)
			if byHost[m.Host].down.Load() {
				return sighting{}, errors.New("connection refused")
			}
			return post.recall(ctx, m, own)
		}
		l.recallOnce = l.recall
		l.told.Store(&own)
		w.lookout, w.given = l, &given
		for _, m := range given.Others { // it has been running for a while
			l.other(m.Host).leaps(start, start)
		}
		time.Sleep(time.Millisecond)
		l.follow(time.Now(), given)
		w.Screen(true)
		w.seat = func(seats ...[]string) { given.Seats = seats; l.follow(time.Now(), given) }
		go func() {
			for ; t.Context().Err() == nil; clock.Sleep(t.Context(), tick) {
				l.tend(t.Context(), &w.Lease)
			}
		}()
		go l.settleDoubts(t.Context(), func() error { return w.round(t.Context(), l, given) })
		story(t, w)
	})
}

// round is what `up` does with a count.
func (w *watched) round(ctx context.Context, l *lookout, given receipt) error {
	began, took := time.Now(), time.Millisecond
	for i := range w.peers {
		delay := time.Duration(w.peers[i].delay.Load())
		if delay < askTimeout && w.peers[i].knowsBetter.Load() {
			return errBehind
		}
		took = max(took, min(delay, askTimeout))
	}
	clock.Sleep(ctx, took)
	l.follow(began, given)
	return nil
}

// clears reports whether a call that comes now is cleared within a time.
func (w *watched) clears(within time.Duration) bool {
	call := w.Admit()
	time.Sleep(within)
	return w.IsClear(call)
}

// keepsClearing checks that each of many calls is cleared within a time.
func (w *watched) keepsClearing(t *testing.T, within time.Duration) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for i := range 100 {
		time.Sleep(37 * time.Millisecond)
		calls.Go(func() {
			if !w.clears(within) {
				t.Errorf("call %d still waits", i)
			}
		})
	}
}

// Bug A39. The machines without shards are apt to ail together, as under a flood of calls.
func TestAShardHardlyWaitsForMachinesThatHaveBeenSlow(t *testing.T) {
	for _, delay := range []time.Duration{850 * time.Millisecond, time.Hour} {
		watch(t, 8, func(t *testing.T, w *watched) {
			for i := range 4 {
				w.peers[i].takes(delay)
			}
			if !w.clears(lookPatience + time.Millisecond) {
				t.Error("the first call still waits")
			}
			for range 2 * slowFor / (3 * time.Second) {
				w.keepsClearing(t, 3*slowPatience)
			}
		})
	}
}

// Every other machine is slow, and not so slow that it counts as silent.
func TestSlowMachinesDelayACallByOneQuestion(t *testing.T) {
	watch(t, 1, func(t *testing.T, w *watched) {
		const delay = askTimeout - 100*time.Millisecond
		w.peers[0].takes(delay)
		w.keepsClearing(t, delay+2*mutePatience)
	})
}

func TestACallThatNobodyHeardOfIsClearedOnceSomeoneAnswers(t *testing.T) {
	watch(t, 1, func(t *testing.T, w *watched) {
		w.peers[0].takes(time.Hour)
		call := w.Admit()
		if time.Sleep(3 * CountEvery); w.IsClear(call) {
			t.Fatal("it is cleared, and no other machine has answered")
		}
		w.peers[0].takes(0)
		if time.Sleep(2 * CountEvery); !w.IsClear(call) {
			t.Fatal("it waits for another call")
		}
	})
}

func TestALookoutAsksFewQuestionsHoweverLargeTheCluster(t *testing.T) {
	watch(t, 1000, func(t *testing.T, w *watched) {
		for range 1000 {
			w.clears(time.Millisecond)
		}
		if asked := w.peers[0].asked.Load(); asked == 0 || asked > 4 {
			t.Errorf("each machine was asked %d times in a second", asked)
		}
	})
}

// Every machine but one has gone back with the shard.
func TestALookoutClearsNoCallOnceAMachineKnowsBetter(t *testing.T) {
	story := func(t *testing.T, wasSilent bool, delay time.Duration) (err error) {
		watch(t, 8, func(t *testing.T, w *watched) {
			knows := &w.peers[7]
			if wasSilent {
				knows.takes(time.Hour)
			}
			w.keepsClearing(t, 2*lookPatience)
			knows.takes(delay)
			knows.knowsBetter.Store(true)
			if w.clears(askTimeout) {
				err = errors.New("an old disk serves")
			}
			knows.takes(time.Hour)
			if w.clears(3 * CountEvery) {
				t.Error("it serves after it has heard better")
			}
		})
		return err
	}
	if err := story(t, false, lookPatience-time.Millisecond); err != nil {
		t.Error("it answers in time:", err)
	}
	if err := story(t, true, slowPatience-time.Millisecond); err != nil {
		t.Error("it was silent at the snapshot:", err)
	}
	// Until it answers, it might be dead.
	knownissue.Expect(t, "N4", "an old disk serves", story(t, false, 2*lookPatience))
}

// Bug A81. 552bef5 found these out by a clock.
func TestALookoutWaitsLongerWhenThereIsCauseForDoubt(t *testing.T) {
	for name, resume := range map[string]func(w *watched){
		"those that answer first were cut off, and know no better": func(w *watched) {
			for i := range w.peers {
				w.peers[i].ahead.Store(int64(time.Minute))
			}
			w.peers[7].takes(askTimeout - time.Millisecond)
		},
		"the machines with shards have gone back too, and the rest are all slow": func(w *watched) {
			for i := seeds; i < len(w.peers); i++ {
				w.peers[i].ahead.Store(int64(time.Minute))
				w.peers[i].takes(askTimeout - time.Millisecond)
			}
		},
	} {
		watch(t, 8, func(t *testing.T, w *watched) {
			w.keepsClearing(t, slowPatience)
			resume(w)
			w.peers[7].knowsBetter.Store(true)
			if w.clears(3 * CountEvery) {
				t.Error("an old disk serves:", name)
			}
		})
	}
}

func TestAClockThatKeepsLeapingStopsNoShard(t *testing.T) {
	watch(t, 8, func(t *testing.T, w *watched) {
		const round = 200 * time.Millisecond
		w.peers[0].takes(round)
		go func() {
			for clock.Sleep(t.Context(), round/4) {
				w.peers[7].ahead.Add(int64(time.Hour))
			}
		}()
		for range 4 {
			w.keepsClearing(t, 5*round)
		}
	})
}

// Bug A82. Every store call of the cluster waited for any one machine that just met its deadline.
func TestASlowMachineHoldsUpFewCalls(t *testing.T) {
	for name, ail := range map[string]func(*peer){
		"it is far away":      func(p *peer) { p.takes(60 * time.Millisecond) },
		"it is just in time":  func(p *peer) { p.takes(lookPatience - time.Millisecond) },
		"it stutters":         func(p *peer) { p.pause.Store(int64(lookPatience)) },
		"its pauses are long": func(p *peer) { p.pause.Store(int64(850 * time.Millisecond)) },
	} {
		watch(t, 8, func(t *testing.T, w *watched) {
			ail(&w.peers[7])
			w.keepsClearing(t, 2*lookPatience)
			for range 4 {
				if w.keepsClearing(t, 3*slowPatience); t.Failed() {
					t.Fatal(name)
				}
			}
		})
	}
}

// Bug A39. Four machines without shards are waited for only once.
func TestAShardDoesWithoutFrontMachinesThatHaveBeenSlow(t *testing.T) {
	for _, delay := range []time.Duration{850 * time.Millisecond, time.Hour} {
		watch(t, 8, func(t *testing.T, w *watched) {
			for i := seeds; i < len(w.peers); i++ {
				w.peers[i].takes(delay)
			}
			if !w.clears(askTimeout + time.Millisecond) {
				t.Error("the first call still waits")
			}
			for range 2 * slowFor / (3 * time.Second) {
				w.keepsClearing(t, 3*slowPatience)
			}
		})
	}
}

// The first question has been answered truly, and only slowly. The shard then goes back.
func TestAnAnswerClearsNoCallThatCameAfterItsQuestion(t *testing.T) {
	watch(t, 1, func(t *testing.T, w *watched) {
		const delay = 2 * lateAfter / 3
		w.peers[0].takes(delay)
		w.clears(lookEvery)
		w.peers[0].knowsBetter.Store(true)
		if w.clears(CountEvery) {
			t.Error("an old disk serves")
		}
	})
}

// nineSeated has the machines in three seats.
func nineSeated(t *testing.T, story func(*testing.T, *watched)) {
	watch(t, 9, func(t *testing.T, w *watched) {
		w.seat([]string{"m0", "m1", "m2"}, []string{"m3", "m4", "m5"}, []string{"m6", "m7", "m8"})
		w.keepsClearing(t, 2*lookEvery)
		story(t, w)
	})
}

func TestASilentMachineLosesItsSeatUntilItIsBack(t *testing.T) {
	nineSeated(t, func(t *testing.T, w *watched) {
		w.peers[6].takes(time.Hour)
		if !w.clears(slowPatience + lookPatience + 2*lookEvery) {
			t.Error("the first call still waits")
		}
		for range 5 {
			w.keepsClearing(t, 2*lookEvery)
		}
		w.peers[6].takes(0)
		for range 2 {
			w.keepsClearing(t, 2*lookEvery)
		}
		w.peers[6].knowsBetter.Store(true)
		if w.clears(CountEvery) {
			t.Error("an old disk serves")
		}
	})
}

func TestASilentMachineWithoutASeatHoldsUpNoCall(t *testing.T) {
	nineSeated(t, func(t *testing.T, w *watched) {
		w.peers[7].takes(time.Hour)
		w.keepsClearing(t, 2*lookEvery)
	})
}

// Every machine is overloaded, or the shard's own is.
func TestALookoutAsksNoMoreOnceEveryAnswerIsLate(t *testing.T) {
	nineSeated(t, func(t *testing.T, w *watched) {
		aSecond := func() (asked, called int64) {
			for range 1000 {
				w.clears(time.Millisecond)
			}
			for i := range w.peers {
				asked, called = asked+w.peers[i].asked.Swap(0), called+w.peers[i].called.Swap(0)
			}
			return asked, called
		}
		aSecond()
		calm, _ := aSecond()
		for _, delay := range []time.Duration{15 * time.Millisecond, 30 * time.Millisecond, 300 * time.Millisecond} {
			for i := range w.peers {
				w.peers[i].takes(delay)
			}
			for range 3 {
				if asked, called := aSecond(); asked > calm || called > int64(len(w.peers)) {
					t.Fatalf("with answers of %v it asks %d questions a second, and makes %d calls, for %d and none", delay, asked, called, calm)
				}
			}
		}
		for i := range w.peers {
			w.peers[i].takes(0)
		}
		aSecond()
		w.keepsClearing(t, 2*lookEvery)
	})
}

// Bug N4. The shard's machine is a seed, and goes back with one other. Two have died, and its connection to the fifth is stale.
func TestOnlyMostSeedsCutAMachinesTimeShort(t *testing.T) {
	watch(t, 4, func(t *testing.T, w *watched) {
		given := *w.lookout.given.Load()
		given.Seeds, given.Quorum = []string{"m0", "m1", "m2", "m3"}, 2
		w.lookout.follow(time.Now(), given)
		w.peers[2].takes(time.Hour)
		w.peers[3].takes(time.Hour)
		w.keepsClearing(t, lookPatience+2*lookEvery)
		w.peers[1].takes(askTimeout - 10*time.Millisecond)
		w.peers[1].knowsBetter.Store(true)
		if w.clears(3 * CountEvery) {
			t.Error("an old disk serves")
		}
	})
}
