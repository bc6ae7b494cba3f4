package live_test

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

func TestThePageShowsAUsersOwnMachine(t *testing.T) {
	b, dir := openTab(t), t.TempDir()
	program, err := spawn.Build(t.Context(), dir, "github.com/ferrybook/mayfly/examples/kv")
	if err != nil {
		t.Fatal(err)
	}
	cluster, err := spawn.Start(t.Context(), spawn.Options{
		Program: program, Dir: t.TempDir(), Flags: []string{"--routes=2", "--random-kills=0", "--demo", "--worker", filepath.Join(dir, "kv")},
	})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Stop()
	var writer sync.WaitGroup
	defer writer.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	writer.Go(func() {
		for n := 0; clock.Sleep(ctx, 20*time.Millisecond); n++ {
			put, _ := http.NewRequestWithContext(ctx, "POST", cluster.URL()+"/v1/routes/route-1/scopes/s/commands", strings.NewReader(`{"op":"put","key":"k","value":1}`))
			put.Header.Set("Idempotency-Key", fmt.Sprint(n))
			if resp, err := http.DefaultClient.Do(put); err == nil {
				resp.Body.Close()
			}
		}
	})

	b.do(chromedp.Navigate(cluster.AdminURL()))
	b.awaitText("#status", "All 2 routes serving")
	b.await(`!$("#machine").hidden && $("#machine-name").textContent == "kv" && $("#seating").hidden`)
	b.awaitText("#machine-calls", "/v1/routes/route-1/history")
	b.await(`parseInt($("#writes").textContent) > 0 && parseInt($("#p99").textContent) > 0 && $("#routes .key-busy")`)
	linger(5 * time.Second)
	b.play("#kill", "A new worker claimed")
	linger(3 * time.Second)
	b.shoot("own-machine")
}
