package launcher

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/platform"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/vouch"
)

func TestAMachineWhoseClockIsOutvotedRunsNoWorker(t *testing.T) {
	const day = 86_400_000
	r := newRig(t, Config{})
	var ahead atomic.Int64
	ahead.Store(day)
	r.l.watchClock(func(context.Context) (int64, error) { return ahead.Load(), nil }, func() time.Duration { return time.Duration(ahead.Load()) * time.Millisecond })
	invoke := func() error { return r.Invoke(t.Context(), payload("stay", 1)) }
	if err := invoke(); !errors.Is(err, platform.ErrThrottled) {
		t.Fatalf("with a clock that is wrong from the start, a launch gets %v", err)
	}

	ahead.Store(0)
	until(t, "a launch is accepted", func() bool { return invoke() == nil })
	until(t, "the worker runs", func() bool { return len(r.l.processes()) == 1 })

	ahead.Store(-day)
	until(t, "the worker is ended, and its keeper told", func() bool { return len(r.exits) == 1 })
	if err := invoke(); !errors.Is(err, platform.ErrThrottled) {
		t.Fatalf("after the clock has gone wrong, a launch gets %v", err)
	}
	if s, err := r.Stats(t.Context()); !s.Unusable || !strings.Contains(s.Trouble, "clock") || !strings.Contains(s.Remedy, "NTP") {
		t.Errorf("the launcher does not say why: %+v, %v", s, err)
	}
}

func TestNoWorkerRunsBeforeTheClockIsChecked(t *testing.T) {
	var answers atomic.Bool
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+platform.ClockPath, func(w http.ResponseWriter, _ *http.Request) {
		if !answers.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		io.WriteString(w, "0")
	})
	up := httptest.NewServer(mux)
	t.Cleanup(up.Close)
	r := newRig(t, Config{Up: up.Listener.Addr().String()})
	invoke := func() error { return r.Invoke(t.Context(), payload("stay", 1)) }
	if err := invoke(); !errors.Is(err, platform.ErrThrottled) {
		t.Fatalf("a launch gets %v", err)
	}
	answers.Store(true)
	until(t, "a launch is accepted", func() bool { return invoke() == nil })
}

func TestALeapThatNobodyCanJudgeEndsTheWorkers(t *testing.T) {
	r := newRig(t, Config{})
	var leap atomic.Int64
	var silent atomic.Bool
	r.l.watchClock(func(context.Context) (int64, error) {
		if silent.Load() {
			return 0, errors.New("no answer")
		}
		return 0, nil
	}, func() time.Duration { return time.Duration(leap.Load()) })
	invoke := func() error { return r.Invoke(t.Context(), payload("stay", 1)) }
	until(t, "a launch is accepted", func() bool { return invoke() == nil })
	until(t, "the worker runs", func() bool { return len(r.l.processes()) == 1 })

	silent.Store(true)
	leap.Store(int64(time.Hour))
	if err := invoke(); !errors.Is(err, platform.ErrThrottled) {
		t.Fatalf("just after the leap, a launch gets %v", err)
	}
	until(t, "the worker is ended, and its keeper told", func() bool { return len(r.exits) == 1 })

	silent.Store(false)
	until(t, "a launch is accepted once the leap is confirmed", func() bool { return invoke() == nil })
}

func TestALeapIsCheckedAtOnceAndSilenceChangesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := new(launcher)
		l.stats.Starting = 1 // or it would doze
		l.life, l.end = context.WithCancel(t.Context())
		defer l.end()
		var ahead atomic.Int64
		var silent atomic.Bool
		l.watchClock(func(context.Context) (int64, error) {
			if silent.Load() {
				return 0, errors.New("no answer")
			}
			return ahead.Load(), nil
		}, func() time.Duration { return time.Duration(ahead.Load()) * time.Millisecond })
		outvotedAfter := func(d time.Duration) bool {
			time.Sleep(d)
			synctest.Wait()
			l.mu.Lock()
			defer l.mu.Unlock()
			return l.clock == outvoted
		}
		synctest.Wait() // the worst moment is just after a look
		ahead.Store(60_000)
		if !outvotedAfter(lookEvery + askedDelay) {
			t.Error("a leap waits for the next regular check")
		}
		silent.Store(true)
		if !outvotedAfter(time.Minute) {
			t.Error("a wrong clock is believed once nobody answers")
		}
	})
}

func TestAWorkerCanReadItsLaunchersWord(t *testing.T) {
	up := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "0") }))
	t.Cleanup(up.Close)
	r := newRig(t, Config{Up: up.Listener.Addr().String()})
	until(t, "a launch is accepted", func() bool { return r.Invoke(t.Context(), payload("read the board", 1)) == nil })
	if !r.exit().Clean {
		t.Error("the worker found no word, or a wrong one")
	}
}

// The other workers go by it too.
func TestAWorkerCannotChangeItsLaunchersWord(t *testing.T) {
	up := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "0") }))
	t.Cleanup(up.Close)
	r := newRig(t, Config{Up: up.Listener.Addr().String()})
	until(t, "a launch is accepted", func() bool { return r.Invoke(t.Context(), payload("spoil the board", 1)) == nil })
	if !r.exit().Clean {
		t.Error("the worker can write to the board")
	}
}

// Its clock leaps when it is set right after a freeze. Workers that kept to an earlier word would stamp behind (U20).
func TestALoneMachinesWorkersGoByItsClock(t *testing.T) {
	up := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "0") }))
	t.Cleanup(up.Close)
	r := newRig(t, Config{Up: up.Listener.Addr().String(), Alone: true})
	until(t, "a launch is accepted", func() bool { return r.Invoke(t.Context(), payload("read the board", 1)) == nil })
	if r.exit().Clean {
		t.Error("the worker is given a word to keep to")
	}
}

func TestALauncherWhoseWordIsOldStartsOnlyOneNodeOfARoute(t *testing.T) {
	for name, tc := range map[string]struct {
		age   time.Duration
		slot  group.Slot
		nodes int
		want  error
	}{
		"a second node, under a new word": {time.Second, group.Slot{Crew: slot.Crew, Node: slot.Node + 1}, 5, nil},
		"a second node":                   {time.Minute, group.Slot{Crew: slot.Crew, Node: slot.Node + 1}, 5, platform.ErrThrottled},
		"a successor":                     {time.Minute, slot, 5, nil},
		"a node of another route":         {time.Minute, group.Slot{Crew: slot.Crew + 1, Node: slot.Node + 1}, 5, nil},
		"one that may just have left":     {vouch.Wait, group.Slot{Crew: slot.Crew + 1, Node: 1}, 1, platform.ErrThrottled},
		"a route's only node":             {time.Minute, group.Slot{Crew: slot.Crew + 1, Node: 1}, 1, platform.ErrThrottled},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Config{})
			r.l.setWeather(platform.Weather{Mute: true})
			r.invoke("stay")
			running(t, r.Client, 1)
			r.l.mu.Lock()
			r.l.verdict = func() vouch.Verdict { return vouch.Verdict{Age: tc.age} }
			r.l.mu.Unlock()
			p := payload("stay", 1)
			p.Orders.Slot, p.Orders.Assignments[0].Group.Shards = tc.slot, make([]int, tc.nodes)
			if err := r.Invoke(t.Context(), p); !errors.Is(err, tc.want) {
				t.Errorf("got %v, want %v", err, tc.want)
			}
		})
	}
}

func TestOnlyAGoodVerdictOnALeapIsPosted(t *testing.T) {
	const day = 86_400_000
	for name, tc := range map[string]struct {
		ahead, meanwhile int64
		err              error
		posted, alone    bool
	}{
		"vouched for":           {posted: true},
		"outvoted":              {ahead: day},
		"nobody to ask":         {err: &httpjson.Problem{Code: platform.CodeClockAlone}, posted: true, alone: true},
		"a tie":                 {err: &httpjson.Problem{Code: platform.CodeClockTied}},
		"no answer":             {err: errors.New("no answer")},
		"set right in the call": {meanwhile: -day},
	} {
		f, err := os.Create(filepath.Join(t.TempDir(), "board"))
		if err != nil {
			t.Fatal(err)
		}
		defer f.Close()
		board, err := vouch.Create(f)
		if err != nil {
			t.Fatal(err)
		}
		board.Post(vouch.Offset(), vouch.Now())
		offset := vouch.Offset() + day
		posting(board, func() int64 { return offset }, func(context.Context) (int64, error) {
			offset += tc.meanwhile
			return tc.ahead, tc.err
		})(t.Context())
		if ahead := time.Until(time.UnixMilli(board.Verdict().Time)); ahead > time.Hour != tc.posted {
			t.Errorf("%s: the word is %v ahead", name, ahead)
		}
		if got := board.Verdict().Unconfirmed; got != tc.alone {
			t.Errorf("%s: that the word is unconfirmed is %v", name, got)
		}
	}
}
