package live_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// awaitEveryNode waits until all records have joined. The page calls a bare majority well, and that would not outlive a shard.
func awaitEveryNode(t *testing.T, cluster *spawn.Cluster) {
	api := golden.Must(httpjson.NewClient(auth.Security{}))
	defer api.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	absent := func(n admin.Node) bool { return n.Role != "leader" && n.Role != "follower" }
	for _, name := range []string{"$catalog", "route-1", "route-2", "route-3"} {
		var r admin.Route
		for api.Get(ctx, cluster.Admin, "/v1/routes/"+name, &r) != nil || !r.Serving || slices.ContainsFunc(r.Nodes, absent) {
			if !clock.Sleep(ctx, 50*time.Millisecond) {
				t.Fatalf("%s has not settled: %+v", name, r)
			}
		}
	}
}

func TestThePageSaysWhatIsDownAndWhy(t *testing.T) {
	b := openTab(t)
	cluster := start(t, spawn.Options{Flags: []string{"--routes", "3", "--shards", "5", "--random-kills", "0"}})
	signal := func(body string, shards ...int) {
		for _, n := range shards {
			answer, err := http.Post(fmt.Sprintf("%s/v1/processes/store-%d/signal", cluster.AdminURL(), n), "application/json", strings.NewReader(body))
			if err != nil || answer.StatusCode >= 300 {
				t.Fatal(answer, err)
			}
			answer.Body.Close()
		}
	}
	const kill = `{"signal":"KILL","down_ms":300000}`

	b.do(chromedp.Navigate(cluster.AdminURL()))
	b.await(`$("#status.well") && $$("#hosts p").length == 5 && $("#book").hidden`)
	b.awaitText("#hosts", "store-4: 4 records")

	awaitEveryNode(t, cluster)
	signal(kill, 1)
	b.awaitText("#status", "All 3 routes serving, but store-1 is silent")
	b.await(`$("#status.short")`)

	signal(kill, 2, 3)
	b.awaitText("#outage", "Remedy: bring the shards back")
	b.awaitText("#outage", "store-3")
	b.shoot("outage")

	signal(`{"signal":"CONT"}`, 1, 2, 3)
	b.await(`$("#status.well") && $("#outage").hidden`)
}
