package live_test

import (
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

func TestThePageWakesASleeperOnlyWhenAsked(t *testing.T) {
	b := openTab(t)
	cluster := start(t, spawn.Options{Flags: []string{"--routes", "3", "--random-kills", "0", "--idle-after", "2s"}})

	b.do(chromedp.Navigate(cluster.AdminURL()), chromedp.SendKeys("#find", "route-2\r"))
	b.awaitText("#route-name", "route-2")
	b.await(`!$("#look").hidden`)
	b.awaitText("#route-state", "asleep")
	b.awaitText("#routes-note", "3 asleep")
	b.await(`$("#status.well")`)
	b.shoot("asleep")

	b.do(chromedp.Click("#look"))
	b.awaitText("#seats-note", "no sailing")
	b.awaitText("#route-state", "leads")
	b.awaitText("#routes-note", "2 asleep")
}
