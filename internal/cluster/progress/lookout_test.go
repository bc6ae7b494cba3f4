package progress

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
	"github.com/ferrybook/mayfly/internal/cluster/topology"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// A peer is another machine, as a lookout finds it.
type peer struct {
	delay       atomic.Int64
	knowsBetter atomic.Bool
	asked       atomic.Int64
}

func (p *peer) takes(delay time.Duration) { p.delay.Store(int64(delay)) }

// A watched is a lease with a lookout that runs.
type watched struct {
	shard.Lease
	peers []peer
}

// watch plays a story with so many other machines, in a time of its own.
func watch(t *testing.T, machines int, story func(*testing.T, *watched)) {
	synctest.Test(t, func(t *testing.T) {
		w, given, byHost := &watched{peers: make([]peer, machines)}, receipt{}, map[string]*peer{}
		for i := range w.peers {
			host := fmt.Sprint("m", i)
			given.Others, byHost[host] = append(given.Others, topology.Machine{Host: host}), &w.peers[i]
		}
		own := restart(nil, 1).Advance(nil, true)
		l := &lookout{patience: lookPatience, recall: func(ctx context.Context, m topology.Machine, _ Run) (recollection, error) {
			p := byHost[m.Host]
			p.asked.Add(1)
			known := recollection{own, true}
			if p.knowsBetter.Load() {
				known.History = own.Advance(nil, true)
			}
			clock.Sleep(ctx, time.Duration(p.delay.Load()))
			return known, ctx.Err()
		}}
		l.told.Store(&own)
		l.given.Store(&given)
		w.Screen(true)
		go l.run(t.Context(), &w.Lease)
		story(t, w)
	})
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
