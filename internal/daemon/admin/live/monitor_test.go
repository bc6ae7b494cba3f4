package live_test

import (
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// Where routes sleep the page reads no seats, so no refusal of those can tell it what its token is.
func TestThePageOffersAMonitorNoHarmToDo(t *testing.T) {
	b := openTab(t)
	cluster := start(t, spawn.Options{
		Flags: []string{"--routes", "2", "--idle-after", "1m", "--random-kills", "0", "--demo"},
		Env:   []string{"MAYFLY_ADMIN_TOKEN=name=prometheus allow=monitor token=sesame"},
	})
	b.do(chromedp.Navigate(cluster.AdminURL()))
	b.await(`$("#login").open`)
	b.await(`($("#token").value = "sesame", $("#login").close(), true)`)
	b.awaitText("body", "All 2 routes serving")
	b.await(`$("#mischief").hidden`)
}

// Bug QF1.
func TestThePageOffersNoHarmOutsideADemonstration(t *testing.T) {
	b := openTab(t)
	cluster := start(t, spawn.Options{Flags: []string{"--routes", "2", "--random-kills", "0"}})
	b.do(chromedp.Navigate(cluster.AdminURL()))
	b.awaitText("body", "All 2 routes serving")
	b.await(`$("#mischief").hidden`)
}
