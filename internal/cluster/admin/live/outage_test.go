package live_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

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
