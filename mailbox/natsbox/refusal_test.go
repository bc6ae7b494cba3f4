package natsbox

import (
	"testing"
	"time"

	natsserver "github.com/nats-io/nats-server/v2/server"

	"github.com/ferrybook/mayfly/mailbox"
)

func TestASubscriptionThatWasRefusedIsMadeAgain(t *testing.T) {
	allowing := func(subjects string) *natsserver.Options {
		permissions := &natsserver.Permissions{Subscribe: &natsserver.SubjectPermission{Allow: []string{subjects}}}
		return &natsserver.Options{
			Host: "127.0.0.1", Port: natsserver.RANDOM_PORT, NoSigs: true, NoSystemAccount: true,
			Users: []*natsserver.User{{Username: "ferry", Password: "example", Permissions: permissions}},
		}
	}
	s, err := natsserver.NewServer(allowing("mayfly.>"))
	if err != nil {
		t.Fatal(err)
	}
	s.Start()
	defer s.Shutdown()
	s.ReadyForConnections(time.Minute)
	cfg := setup{Config: Config{Servers: []Server{{URL: s.ClientURL()}}, User: "ferry", Password: "example"}}
	at := mailbox.Address{Name: "a"}
	from, in := dial(t, cfg), listen(t, dial(t, cfg), at)
	in.Reach(t, from, at, "before")

	for _, subjects := range []string{"other.>", "mayfly.>"} {
		if err := s.ReloadOptions(allowing(subjects)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * maxRedial) // in which a new subscription is refused too
	}
	in.Reach(t, from, at, "after")
}
