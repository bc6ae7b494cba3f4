package launcher

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/platform"
	"github.com/ferrybook/mayfly/internal/proto/vouch"
)

func TestHowOftenALauncherChecksItsClockUnasked(t *testing.T) {
	const long = 10 * time.Minute
	for name, c := range map[string]struct {
		workers     int
		err         error
		least, most time.Duration // between checks
	}{
		"with workers":       {1, nil, vouch.MaxRest * 9 / 10, vouch.MaxRest},
		"with none":          {0, nil, dozeFor / 2, dozeFor},
		"with nobody to ask": {0, errors.New("no answer"), vouch.MaxRest * 9 / 10, vouch.MaxRest},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := new(launcher)
			l.stats.Starting = c.workers
			l.life, l.end = context.WithCancel(t.Context())
			defer l.end()
			var checks atomic.Int64
			l.watchClock(func(context.Context) (int64, error) { checks.Add(1); return 0, c.err }, func() time.Duration { return 0 })
			time.Sleep(long + time.Millisecond)
			if every := long / time.Duration(checks.Load()); every < c.least || every > c.most {
				t.Errorf("%s it checks every %v", name, every)
			}
		})
	}
}

// dozing returns a launcher that dozes, and what its `up` will say of the clock.
func dozing(t *testing.T) (r *rig, ahead *atomic.Value) {
	ahead = new(atomic.Value)
	ahead.Store("0")
	up := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, ahead.Load().(string)) }))
	t.Cleanup(up.Close)
	r = newRig(t, Config{Up: up.Listener.Addr().String()})
	until(t, "it dozes", func() bool {
		r.l.mu.Lock()
		defer r.l.mu.Unlock()
		return r.l.checks.doze != nil
	})
	return r, ahead
}

// Its clock has drifted, or hidden a freeze.
func TestALauncherThatDozesChecksItsClockBeforeALaunch(t *testing.T) {
	var err error
	for try := 0; try < 3 && !errors.Is(err, platform.ErrThrottled); try++ { // a busy machine may use up rousePatience
		r, ahead := dozing(t)
		ahead.Store("-30000")
		err = r.Invoke(t.Context(), payload("stay", 1))
	}
	if !errors.Is(err, platform.ErrThrottled) {
		t.Errorf("a launch gets %v", err)
	}
}

func TestALauncherChecksItsClockWhenAWorkerAsks(t *testing.T) {
	r, _ := dozing(t)
	workers, err := vouch.Open(int(r.l.nursery.board.Fd())) // which cannot write it
	if err != nil {
		t.Fatal(err)
	}
	// The word is read last, so that a pause between the two readings cannot make it look new.
	for asked := time.Now(); time.Since(asked)-2*time.Millisecond <= workers.Verdict().Age; time.Sleep(time.Millisecond) {
		if workers.Verdict().Ask(); time.Since(asked) > dozeFor/4 {
			t.Fatal("the launcher does not hear")
		}
	}
}
