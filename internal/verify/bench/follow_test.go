package bench

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/sse"
	"github.com/ferrybook/mayfly/internal/verify/check"
)

// onPolls sabotages the followers' calls alone.
func onPolls(sabotage saboteur) saboteur {
	return func(w http.ResponseWriter, r *http.Request) bool {
		return r.Header.Get("Accept") == sse.MediaType && sabotage(w, r)
	}
}

func testFollowers(t *testing.T, target *Target) {
	run := func(t *testing.T, drain time.Duration, sabotage saboteur) (*Result, string) {
		t.Parallel()
		cfg := briefRun(t)
		cfg.Follow, cfg.Drain = true, drain
		return mustRun(t, behind(t, target, onPolls(sabotage)), cfg)
	}

	t.Run("are held up, and see every write", func(t *testing.T) {
		stall := sync.OnceFunc(func() { time.Sleep(3 * time.Second) })
		r, text := run(t, patience, func(http.ResponseWriter, *http.Request) bool { stall(); return false })
		p := r.Phases[0]
		if r.Err() != nil || r.Check.Followed < p.Writes.Calls || p.Followers.Writes == 0 || p.Followers.P50 < 1000 {
			t.Error(text)
		}
	})

	t.Run("are made to skip writes", func(t *testing.T) {
		r, text := run(t, patience, func(w http.ResponseWriter, r *http.Request) bool {
			from, _ := strconv.Atoi(r.FormValue("from"))
			r.URL.RawQuery = fmt.Sprint("from=", from+3) // every event is true, and some are left out
			return false
		})
		if !r.Broken() || !strings.Contains(text, "a follower was shown") {
			t.Error(text)
		}
	})

	t.Run("are never answered", func(t *testing.T) {
		r, text := run(t, time.Second, func(w http.ResponseWriter, _ *http.Request) bool {
			w.WriteHeader(http.StatusServiceUnavailable)
			return true
		})
		if !errors.Is(r.Err(), check.ErrNotChecked) || !strings.Contains(text, "never saw every acknowledged write") {
			t.Error(text)
		}
	})
}
