package daemon

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/mailbox"
	"github.com/ferrybook/mayfly/mailbox/mailserver"
	"github.com/ferrybook/mayfly/mailbox/natsbox"
)

// Bug C20. The catalog's leader answers only once the servers have changed.
func TestAChangeOfTheMailboxServersEndsNoCall(t *testing.T) {
	var servers []natsbox.Server
	for range 2 {
		s, err := mailserver.Start(mailserver.Config{Listen: "127.0.0.1:0"})
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		servers = append(servers, natsbox.Server{URL: s.Addr()})
	}
	before, after := natsbox.Config{Servers: servers[:1]}, natsbox.Config{Servers: servers}
	leader, err := natsbox.Dial(before)
	if err != nil {
		t.Fatal(err)
	}
	defer leader.Close()
	asked, at := make(chan *mail.Request, 1000), group.Catalog.Slot(1).Address()
	leader.Listen(at, func(letter []byte) {
		messages, _ := mail.Decode(letter)
		for _, m := range messages {
			if r := m.(*mail.Request); r.Verb == mail.Write {
				asked <- r
			}
		}
	})

	post, err := natsbox.Dial(before)
	if err != nil {
		t.Fatal(err)
	}
	defer post.Close()
	c := groupclient.NewClient(t.Context(), post)
	ended := make(chan error, 1)
	go func() {
		_, err := c.Do(t.Context(), group.Catalog, mail.Request{Verb: mail.Write})
		ended <- err
	}()
	<-asked
	post.SetServers(after.Servers)
	for {
		select {
		case r := <-asked: // a repeat
			answer := mail.Reply{Group: r.Group, Serial: r.Serial, Tag: r.Tag, Verdict: mail.Answered}
			leader.Send(mailbox.Address{Lane: at.Lane, Name: r.GroupClient}, mail.Encode(&answer))
		case err := <-ended:
			if err != nil {
				t.Errorf("the call ended with %v", err)
			}
			return
		}
	}
}
