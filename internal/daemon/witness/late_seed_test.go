package witness

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/store"
)

// Bug RE1. A seed is late, so the shard asks its `up` whether the routes could do without it. The seed comes just then.
// Beside a dead shard that answer takes up to three store timeouts, and here it takes far longer.
func TestAShardStartsAsSoonAsTheLastSeedHasCome(t *testing.T) {
	t.Parallel()
	site := newSite(t, fiveAnd()...)
	own, late, disk := site[0], site[4], newVolume(t)
	own.run(disk)
	powerOff(site...)
	powerOn(site[:4]...)

	var satOut atomic.Bool
	up := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, shard.RedundancyPath) {
			powerOn(late)
			select {
			case <-r.Context().Done():
			case <-time.After(20 * store.Timeout):
				satOut.Store(true)
			}
		}
		own.ServeHTTP(w, r)
	}))
	defer up.Close()
	own.shard.Admin = up.Listener.Addr().String()

	_, err := own.judge(disk.copy())
	if satOut.Load() {
		err = errors.New("every seed is up, and the shard waits for an answer that it no longer needs")
	}
	if err != nil {
		t.Error(err)
	}
}
