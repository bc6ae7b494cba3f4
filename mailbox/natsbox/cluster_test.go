package natsbox

import (
	"fmt"
	"testing"

	nats "github.com/nats-io/nats-server/v2/server"

	"github.com/ferrybook/mayfly/mailbox/mailboxtest"
)

func TestOnAnExistingCluster(t *testing.T) {
	t.Parallel()
	cfg := setup{Config: Config{Prefix: "acme.ferries", User: "mayfly", Password: "secret"}}
	var members []*nats.Server
	for i := range 2 {
		only := &nats.SubjectPermission{Allow: []string{cfg.Prefix + ".>"}}
		options := &nats.Options{
			Host: "127.0.0.1", Port: nats.RANDOM_PORT, NoSigs: true,
			Cluster: nats.ClusterOpts{Name: "acme", Host: "127.0.0.1", Port: nats.RANDOM_PORT},
			Users:   []*nats.User{{Username: cfg.User, Password: cfg.Password, Permissions: &nats.Permissions{Publish: only, Subscribe: only}}},
		}
		if i > 0 {
			options.Routes = nats.RoutesFromStr("nats://" + members[0].ClusterAddr().String())
		}
		s, err := nats.NewServer(options)
		if err != nil {
			t.Fatal(err)
		}
		s.Start()
		t.Cleanup(s.Shutdown)
		if !s.ReadyForConnections(mailboxtest.Patience) {
			t.Fatal("the server did not start")
		}
		members, cfg.Servers = append(members, s), append(cfg.Servers, Server{URL: s.ClientURL()})
	}
	mailboxtest.Until(t, "the cluster forms", func() bool { return members[0].NumRemotes() > 0 })

	from, in := dial(t, cfg), listen(t, dial(t, cfg), bob)
	// A new post searches, and a probe that is late repeats letters, so only some need arrive just once.
	serial := 0
	mailboxtest.Until(t, "a letter is heard exactly once", func() bool {
		serial++
		from.Send(bob, fmt.Append(nil, serial))
		in.Reach(t, from, bob, fmt.Sprint("after ", serial))
		in.Reach(t, from, bob, fmt.Sprint("long after ", serial))
		return in.Count(fmt.Sprint(serial)) == 1
	})
	members[newDealer(cfg.Servers).order(0)[0]].Shutdown()
	in.Reach(t, from, bob, "without the primary")
}

// Bug Z7.
func TestAServerThatTakesOnlySmallLettersIsNotUsed(t *testing.T) {
	t.Parallel()
	for _, limits := range []string{
		`max_payload: 256KB, authorization {user: u, password: p}`,
		`accounts {A {users: [{user: u, password: p}], limits: {max_payload: 256KB}}}`,
	} {
		options := &nats.Options{Host: "127.0.0.1", Port: nats.RANDOM_PORT, NoSigs: true}
		if err := options.ProcessConfigString(limits); err != nil {
			t.Fatal(err)
		}
		s, err := nats.NewServer(options)
		if err != nil {
			t.Fatal(err)
		}
		s.Start()
		t.Cleanup(s.Shutdown)
		if !s.ReadyForConnections(mailboxtest.Patience) {
			t.Fatal("the server did not start")
		}
		p := dial(t, setup{Config: Config{Servers: []Server{{URL: s.ClientURL()}}, User: "u", Password: "p"}})
		mailboxtest.Listen(p, bob)
		await(t, p, 0, down)
		if p.reached.Load() {
			t.Errorf("with %s, the server counts as reached", limits)
		}
	}
}
