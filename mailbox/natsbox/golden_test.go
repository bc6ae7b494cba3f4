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
	cfg = cfg.In("instance")
	stranger := golden.Must(nats.Connect(cfg.Servers[0].URL))
	defer stranger.Close()
	everything := golden.Must(stranger.SubscribeSync("mayfly.>"))
	if err := stranger.Flush(); err != nil {
		t.Fatal(err)
	}
	dial(t, cfg).Send(mailbox.Address{Lane: 30, Name: "slot-30-2"}, []byte("letter"))
	m := golden.Must(everything.NextMsg(time.Minute))
	g.Pin("a letter's subject and body", golden.Table{{m.Subject, string(m.Data)}}.Bytes())
	golden.JSON[[]mark]().Pin(g, "the marks", []mark{unmarked, cutOff, hearsay})

	var seven Config
	for i := range 7 {
		seven.Servers = append(seven.Servers, Server{Host: fmt.Sprint("host-", i/2)})
	}
	var pairs golden.Table
	for _, lane := range []mailbox.Lane{0, 1, 2, 6, 7, 30, 31, 1999} {
		primary, secondary := seven.Pair(lane)
		pairs.Add(lane, primary, secondary)
	}
	g.Pin("a lane's two servers, of seven", pairs.Bytes())
}
