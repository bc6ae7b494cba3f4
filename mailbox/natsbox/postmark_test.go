package natsbox

import (
	"bytes"
	"strings"
	"testing"

	"github.com/nats-io/nats.go"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/mailbox"
	"github.com/ferrybook/mayfly/mailbox/mailboxtest"
)

func TestALetterThatIsChangedOnItsWayIsLost(t *testing.T) {
	cfg, _ := servers(t, 1, auth.Security{})
	link := golden.Must(nats.Connect(cfg.Servers[0].URL))
	defer link.Close()
	posted := golden.Must(link.SubscribeSync(">"))
	if err := link.Flush(); err != nil {
		t.Fatal(err)
	}
	p := dial(t, cfg)
	intercept := func(name string) *nats.Msg {
		p.Send(mailbox.Address{Name: name}, []byte("for "+name))
		return golden.Must(posted.NextMsg(mailboxtest.Patience))
	}
	others, own := intercept("slot-2"), intercept("slot-3")

	in := listen(t, p, mailbox.Address{Name: "slot-3"})
	link.PublishRequest(own.Subject, others.Reply, others.Data)
	link.Publish(own.Subject, others.Data)
	link.PublishRequest(own.Subject, own.Reply+"1", own.Data)
	link.PublishRequest(own.Subject, own.Reply, bytes.ToUpper(own.Data))
	link.PublishRequest(own.Subject, own.Reply, own.Data)
	if err := link.Flush(); err != nil {
		t.Fatal(err)
	}
	p.Send(mailbox.Address{Name: "slot-3"}, []byte("last"))
	mailboxtest.Until(t, "the last letter arrives", func() bool { return in.Count("last") > 0 })
	if in.Distinct() != 2 || in.Count("for slot-3") != 1 {
		t.Errorf("changed letters have arrived: %d kinds, and %d of the one that was whole once", in.Distinct(), in.Count("for slot-3"))
	}
}

func TestASubscriptionThatIsChangedHearsNoOtherMailbox(t *testing.T) {
	const subject = "mayfly.a.slot-2.7"
	for subscribed, want := range map[string]bool{subject: true, "mayfly.a.slot-2.*": true, "mayfly.a.slot-3.*": false, strings.Replace(subject, "7", "6", 1): false} {
		heard := false
		checked(subscribed, func(*nats.Msg) { heard = true })(&nats.Msg{Subject: subject, Reply: postmark(subject, "", nil)})
		if heard != want {
			t.Errorf("%s has heard %s: %v", subscribed, subject, heard)
		}
	}
}
