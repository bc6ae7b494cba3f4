package natsbox

import (
	"net"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/mailbox"
	"github.com/ferrybook/mayfly/mailbox/mailboxtest"
)

// Bug O5. Each copy would be answered, and each answer copied.
func TestALetterThatGoesBySeveralServersIsDeliveredOnce(t *testing.T) {
	t.Parallel()
	cfg, _ := servers(t, 3, auth.Security{})
	a, b := dial(t, cfg), dial(t, cfg)
	letters := make(chan string, 100)
	b.Listen(bob, func(letter []byte) { letters <- string(letter) })
	for server := range 3 {
		await(t, b, server, up)
	}
	listen(t, a, alice)

	// Each server's letters stay in order, so its own last one shows that its copy has come.
	a.mu.Lock()
	for _, s := range a.servers {
		for _, text := range []string{"copy", s.tag} {
			s.line.publish(parcel{to: bob, letter: []byte(text)}, a.lane(0), "", a.now())
		}
	}
	a.mu.Unlock()
	var got []string
	mailboxtest.Until(t, "each server's last letter arrives", func() bool {
		for len(letters) > 0 {
			got = append(got, <-letters)
		}
		return !slices.ContainsFunc(a.servers, func(s *server) bool { return !slices.Contains(got, s.tag) })
	})
	if len(got) != 4 {
		t.Errorf("Bob got %q", got)
	}
}

func TestASieveDropsOnlyCopies(t *testing.T) {
	var s sieve
	for i, c := range []struct {
		digest
		server uint64
		at     time.Duration
		passes bool
	}{
		{digest{1, 7}, 1, 0, true},
		{digest{1, 7}, 2, 0, false},
		{digest{1, 7}, 1, 0, true}, // its sender repeats it
		{digest{1, 8}, 2, 0, true},
		{digest{2, 7}, 2, 0, true},
		{digest{1, 7}, 2, copiesWithin, false},
		{digest{1, 7}, 2, 2 * copiesWithin, true},
	} {
		if s.passes(c.digest, c.server, c.at) != c.passes {
			t.Errorf("letter %d: want %v", i, c.passes)
		}
	}
}

// Bug O5. When cores are short every probe is late, and a letter would go round all the servers.
func TestALateProbeRepeatsALetterOnlyOnce(t *testing.T) {
	t.Parallel()
	cfg, _ := servers(t, 3, auth.Security{})
	a := dial(t, cfg)
	listen(t, a, alice)

	a.mu.Lock()
	defer a.mu.Unlock()
	a.lane(0).heed("", a.now())
	for _, s := range a.servers {
		s.line.probing = true
	}
	a.forward(parcel{to: bob, letter: []byte("once"), sent: a.now() + time.Hour}, a.now())
	if kept := len(a.servers[0].line.unsure.parcels); kept != 1 {
		t.Fatalf("%d letters are kept for the first probe", kept)
	}
	a.servers[0].line.become(silent)
	if len(a.servers[1].line.unsure.parcels) > 0 {
		t.Error("the repeat is kept to be repeated")
	}
}

// Bug O5. After all servers have restarted, each process gets its lines back in another order.
func TestLinesThatComeBackOneByOneHaveNobodyCopyItsLetters(t *testing.T) {
	list := fleet(3, 1, 0)
	leader, now := newParty(list), time.Minute
	var follower *party
	for first := range list {
		follower = newParty(list)
		ln := follower.lane(0)
		for _, s := range follower.servers {
			s.line.state = down
		}
		ln.noteLines(now)
		follower.servers[first].line.state = up
		ln.noteLines(now)
		follower.tell(leader, 0, now)
	}
	if tags, _ := leader.tell(follower, 0, now); len(tags) != 1 {
		t.Errorf("the leader sends each letter by %v", tags)
	}

	// A server that stays out of the follower's reach is named in the end.
	now += health.Absence
	follower.tell(leader, 0, now)
	if _, heard := leader.tell(follower, 0, now); !heard {
		t.Error("the leader does not find the way")
	}
}

// Bug O5. Hundreds of workers dial a server that has died, on the cores that it needs to start again.
func TestAServerThatHasGoneIsNotDialledAgainAtOnce(t *testing.T) {
	t.Parallel()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	cfg, _ := servers(t, 1, auth.Security{})
	cfg.valves = map[string]string{cfg.Servers[0].URL: "nats://" + l.Addr().String()}
	began := time.Now()
	dial(t, cfg).Send(bob, []byte("hello"))
	for range 2 {
		conn, err := l.Accept()
		if err != nil {
			t.Fatal(err)
		}
		conn.Close()
	}
	if took := time.Since(began); took < health.Retry {
		t.Errorf("two dials in %v", took)
	}
}

// Bug O12. While no route had a leader, each of a gateway's letters woke its listener three times.
func TestAHubCopiesFewOfItsLettersToASilentLane(t *testing.T) {
	t.Parallel()
	cfg, _ := servers(t, 3, auth.Security{})
	a := dial(t, cfg)
	a.Listen(mailbox.Address{Lane: mailbox.AnyLane, Name: "hub"}, func([]byte) {})
	for server := range 3 {
		await(t, a, server, up)
	}

	a.mu.Lock()
	defer a.mu.Unlock()
	now := a.now() + time.Minute
	a.lane(bob.Lane).debt.Ask(0)
	for range 50 {
		a.forward(parcel{to: bob, letter: []byte("anyone?"), sent: now}, now)
		now += time.Millisecond
	}
	var sent uint64
	for _, s := range a.servers {
		sent += s.line.conn.Stats().OutMsgs
	}
	if sent != 52 {
		t.Errorf("50 letters went %d times, and only the first should go by all three servers", sent)
	}
}
