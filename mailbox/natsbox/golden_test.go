package natsbox

import (
	"fmt"
	"testing"
	"time"

	"github.com/nats-io/nats.go"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/mailbox"
)

// Programs of two versions hear each other only if they agree on all of this.
func TestFormatOfSubjects(t *testing.T) {
	g := golden.Open(t, "subjects")
	cfg, _ := servers(t, 1, auth.Security{})
	cfg.Config = cfg.In("instance")
	stranger := golden.Must(nats.Connect(cfg.Servers[0].URL))
	defer stranger.Close()
	everything := golden.Must(stranger.SubscribeSync("mayfly.>"))
	if err := stranger.Flush(); err != nil {
		t.Fatal(err)
	}
	cfg.valves = map[string]string{"nats://me@mail-1:4222": cfg.Servers[0].URL}
	cfg.Servers[0].URL = "nats://me@mail-1:4222"
	dial(t, cfg).Send(mailbox.Address{Lane: 30, Name: "slot-30-2"}, []byte("letter"))
	m := golden.Must(everything.NextMsg(time.Minute))
	g.Pin("a letter's subject, mark and body", golden.Table{{m.Subject, m.Reply, string(m.Data)}}.Bytes())
	golden.JSON[[]int]().Pin(g, "the flags in a mark", []int{flagSlow, flagToldSlow, flagToldUnfit})
	golden.JSON[[]string]().Pin(g, "the names that beckons go to", []string{toHubs, toLane})
	golden.JSON[string]().Pin(g, "what the name of a beckon to one hub begins with", toHub)

	seven := newDealer(fleet(7, 2, 3))
	var orders golden.Table
	for _, lane := range []mailbox.Lane{0, 1, 2, 6, 7, 30, 31, 1999, 5000} {
		orders.Add(lane, fmt.Sprint(seven.order(lane)))
	}
	g.Pin("a lane's order of seven servers", orders.Bytes())
}
