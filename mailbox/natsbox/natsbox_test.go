package natsbox

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/internal/daemon/keyring"
	"github.com/ferrybook/mayfly/mailbox"
	"github.com/ferrybook/mayfly/mailbox/mailboxtest"
)

// They are on lane 0, whose home is server 0.
var alice, bob, carol = mailbox.Address{Name: "alice"}, mailbox.Address{Name: "bob"}, mailbox.Address{Name: "carol"}

func TestConformance(t *testing.T) {
	for name, arrange := range map[string]func(*testing.T) setup{
		"OneServer": func(t *testing.T) setup {
			cfg, _ := servers(t, 1, auth.Security{})
			return cfg
		},
		"ThreeWithTLS": func(t *testing.T) setup {
			cfg, _ := servers(t, 3, keyring.New(keyring.NewSecret(), true).Link("mail"))
			return cfg
		},
		"OneOfThreeDead": func(t *testing.T) setup {
			cfg, started := servers(t, 3, auth.Security{Token: "secret"})
			started[1].Close()
			return cfg
		},
		"Faulty": func(t *testing.T) setup {
			cfg, _ := servers(t, 2, auth.Security{})
			cfg.Faults = Faults{
				Latency: delay.Latency{P50: time.Millisecond, P99: 20 * time.Millisecond},
				Loss:    0.3, Duplication: 0.3, HoldBack: 0.3, HoldFor: 100 * time.Millisecond,
			}
			return cfg
		},
	} {
		t.Run(name, func(t *testing.T) {
			mailboxtest.Run(t, func(t *testing.T) mailboxtest.Dial {
				cfg := arrange(t)
				return func() mailbox.Post { return dial(t, cfg) }
			})
		})
	}
}

func TestLosingThePrimaryClosesNoLane(t *testing.T) {
	for name, lose := range map[string]func(*valve){
		"Killed":  (*valve).kill,
		"Stopped": func(v *valve) { v.frozen.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cfg, started := servers(t, 2, auth.Security{})
			cfg, primary := behindValve(t, cfg, 0)
			from, to := dial(t, cfg), dial(t, cfg)
			in := listen(t, to, bob)
			in.Reach(t, from, bob, "before")

			lose(primary)
			start := time.Now()
			in.Reach(t, from, bob, "during")
			t.Log("mail flowed again after", time.Since(start))
			in.Reach(t, dial(t, cfg), bob, "from a newcomer")

			primary.frozen.Store(false)
			primary.cut.Store(false)
			await(t, from, 0, up)
			await(t, to, 0, up)
			started[1].Close()
			in.Reach(t, from, bob, "after")
		})
	}
}

// Alice leads, and only she has lost the primary. Bob follows her, and Carol is
// a gateway, to whom Alice says nothing unasked.
func TestDetourReachesWhoeverIsCutOff(t *testing.T) {
	t.Parallel()
	cfg, _ := servers(t, 2, auth.Security{})
	alices, primary := behindValve(t, cfg, 0)
	a, b, c := dial(t, alices), dial(t, cfg), dial(t, cfg)
	in := listen(t, a, alice)
	listen(t, b, bob)
	listen(t, c, carol)
	chatter := func() {
		a.Send(bob, nil)
		b.Send(alice, []byte("from bob"))
		b.Send(carol, nil)
		c.Send(bob, nil)
		c.Send(alice, []byte("from carol"))
	}

	primary.frozen.Store(true)
	mailboxtest.Until(t, "Alice hears both", func() bool {
		chatter()
		return in.Count("from bob") > 0 && in.Count("from carol") > 0
	})

	primary.frozen.Store(false)
	mailboxtest.Until(t, "the detour ends", func() bool {
		chatter()
		return !slices.ContainsFunc([]*Post{a, b, c}, func(p *Post) bool {
			return !slices.Equal(ways(p), []int{0})
		})
	})
}

// Alice has lost the primary, and Carol the secondary. Bob reaches both servers.
func TestDetourLeavesNobodyDeaf(t *testing.T) {
	t.Parallel()
	cfg, _ := servers(t, 2, auth.Security{})
	alices, primary := behindValve(t, cfg, 0)
	carols, secondary := behindValve(t, cfg, 1)
	a, b, c := dial(t, alices), dial(t, cfg), dial(t, carols)
	toAlice, toCarol := listen(t, a, alice), listen(t, c, carol)
	listen(t, b, bob)

	primary.frozen.Store(true)
	secondary.frozen.Store(true)
	mailboxtest.Until(t, "Bob takes the detour", func() bool {
		a.Send(bob, nil)
		b.Send(alice, []byte("by the detour"))
		return toAlice.Count("by the detour") > 0
	})
	mailboxtest.Until(t, "Carol hears Bob", func() bool {
		a.Send(bob, nil)
		b.Send(carol, []byte("during the detour"))
		return toCarol.Count("during the detour") > 0
	})
}

// Carol is a gateway, and the only one who times anything. Alice leads, and Bob follows her.
func TestMailLeavesASlowServer(t *testing.T) {
	t.Parallel()
	cfg, _ := servers(t, 3, auth.Security{})
	cfg, home := behindValve(t, cfg, 0)
	a, b, c := dial(t, cfg), dial(t, cfg), dial(t, cfg)
	listen(t, a, alice)
	listen(t, b, bob)
	listen(t, c, mailbox.Address{Lane: mailbox.AnyLane, Name: carol.Name})

	home.lagging.Store(true)
	mailboxtest.Until(t, "nobody sends by the slow server", func() bool {
		c.Send(alice, nil)
		a.Send(bob, nil)
		b.Send(alice, nil)
		a.Send(carol, nil)
		left := !slices.ContainsFunc([]*Post{a, b, c}, func(p *Post) bool { return slices.Contains(ways(p), 0) })
		return left && slices.Contains(c.Avoided(), cfg.Servers[0].URL)
	})
}

func TestAHubHangsUpOnAStoppedServerThatItOnlyListensOn(t *testing.T) {
	t.Parallel()
	cfg, _ := servers(t, 2, auth.Security{})
	cfg, second := behindValve(t, cfg, 1)
	hub := dial(t, cfg)
	in := listen(t, hub, mailbox.Address{Lane: mailbox.AnyLane, Name: carol.Name})
	mailboxtest.Until(t, "it has timed both", func() bool {
		in.Reach(t, hub, carol, "so that the lane no longer searches")
		hub.Send(carol, nil)
		hub.mu.Lock()
		defer hub.mu.Unlock()
		return hub.servers[1].delay.Longest() > 0
	})

	second.frozen.Store(true)
	mailboxtest.Until(t, "the line is given up", func() bool {
		hub.Send(carol, nil)
		hub.mu.Lock()
		defer hub.mu.Unlock()
		return hub.servers[1].state() == down
	})
}

func TestAnyTwoServersKeepALaneOpen(t *testing.T) {
	t.Parallel()
	cfg, _ := servers(t, 6, auth.Security{})
	var valves [4]*valve
	for i := range valves {
		cfg, valves[i] = behindValve(t, cfg, i)
	}
	from, to := dial(t, cfg), dial(t, cfg)
	in := listen(t, to, bob)
	for _, v := range valves {
		v.kill()
	}
	in.Reach(t, from, bob, "by the last two")

	for _, v := range valves {
		v.cut.Store(false)
	}
	mailboxtest.Until(t, "the spares are let go", func() bool {
		to.mu.Lock()
		defer to.mu.Unlock()
		return !slices.ContainsFunc(to.servers[handSize:], func(s *server) bool { return s.line != nil })
	})
	in.Reach(t, from, bob, "by the first again")
}

func TestAHubThatHasLostAWholeHandRedirectsItsListenersToASpare(t *testing.T) {
	t.Parallel()
	cfg, _ := servers(t, 6, auth.Security{})
	cutOff := cfg
	for i := range handSize {
		var v *valve
		cutOff, v = behindValve(t, cutOff, i)
		v.kill()
	}
	gateway, worker := dial(t, cutOff), dial(t, cfg)
	everywhere := func(name string) mailbox.Address { return mailbox.Address{Lane: mailbox.AnyLane, Name: name} }
	toAlice, toBob := mailboxtest.Listen(gateway, everywhere(alice.Name)), listen(t, worker, bob)
	mailboxtest.Listen(dial(t, cfg), everywhere("keeper"))
	successor := func() *Post { p := dial(t, cfg); listen(t, p, bob); return p }
	toBob.Reach(t, gateway, bob, "a call")
	toAlice.Reach(t, worker, alice, "its answer")
	toAlice.Reach(t, successor(), alice, "the report of a worker that it has never written to")

	gateway.Close()
	mailboxtest.Until(t, "the spares are let go", func() bool {
		worker.mu.Lock()
		defer worker.mu.Unlock()
		worker.forgetRedirects(worker.lane(0), worker.now()+comeFor)
		return !slices.ContainsFunc(worker.servers[handSize:], func(s *server) bool { return s.line != nil })
	})
}

// Bug M7. The only hub that has the hand has lost the spare by which the gateway sends.
func TestARedirectGoesByBothSpares(t *testing.T) {
	t.Parallel()
	cfg, _ := servers(t, 5, auth.Security{})
	without := func(lost ...int) *Post {
		cutOff := cfg
		for _, i := range lost {
			var v *valve
			cutOff, v = behindValve(t, cutOff, i)
			v.kill()
		}
		return dial(t, cutOff)
	}
	gateway, keeper := without(0, 1, 2), without(3)
	toAlice := mailboxtest.Listen(gateway, mailbox.Address{Lane: mailbox.AnyLane, Name: alice.Name})
	await(t, gateway, 3, up)
	await(t, gateway, 4, up)
	mailboxtest.Until(t, "the gateway's first search is over", func() bool { return len(ways(gateway)) == 1 })

	mailboxtest.Listen(keeper, mailbox.Address{Lane: mailbox.AnyLane, Name: "keeper"})
	worker := dial(t, cfg)
	listen(t, worker, bob).Reach(t, gateway, bob, "a call")
	toAlice.Reach(t, worker, alice, "its answer")
}

// Bug M7, on real servers. Each process has lost some, by their places in the lane's order.
func TestAGatewayAndAWorkerMeetBeyondTheServerThatTheWorkerHasLost(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ gateway, worker []int }{
		"the spare that the gateway sends by": {[]int{0, 1, 2}, []int{3}},
		"the one that the gateway has kept":   {[]int{0, 1}, []int{2}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cfg, _ := servers(t, 5, auth.Security{})
			without := func(lost ...int) *Post {
				cutOff := cfg
				for _, i := range lost {
					var v *valve
					cutOff, v = behindValve(t, cutOff, i)
					v.kill()
				}
				return dial(t, cutOff)
			}
			gateway, worker := without(c.gateway...), without(c.worker...)
			toAlice := mailboxtest.Listen(gateway, mailbox.Address{Lane: mailbox.AnyLane, Name: alice.Name})
			mailboxtest.Until(t, "the gateway's first search is over", func() bool {
				gateway.mu.Lock()
				defer gateway.mu.Unlock()
				return gateway.now() > gateway.lane(0).searchUntil
			})
			mailboxtest.Listen(without(), mailbox.Address{Lane: mailbox.AnyLane, Name: "keeper"})
			mailboxtest.Listen(worker, bob).Reach(t, gateway, bob, "a call")
			toAlice.Reach(t, worker, alice, "its answer")
		})
	}
}

// Bug Z18. A keeper relays for a gateway that has only a spare. Other hubs take their turns at the redirects.
func TestAHubAnswersOneThatHasLostAWholeHand(t *testing.T) {
	t.Parallel()
	cfg, _ := servers(t, 4, auth.Security{})
	cutOff := cfg
	for i := range handSize {
		var v *valve
		cutOff, v = behindValve(t, cutOff, i)
		v.kill()
	}
	gateway, keeper := dial(t, cutOff), dial(t, cfg)
	everywhere := func(name string) mailbox.Address { return mailbox.Address{Lane: mailbox.AnyLane, Name: name} }
	toAlice := mailboxtest.Listen(gateway, everywhere(alice.Name))
	mailboxtest.Listen(dial(t, cfg), everywhere("bystander"))
	keeper.Listen(everywhere(bob.Name), func(letter []byte) { keeper.Send(alice, letter) })
	toAlice.Reach(t, gateway, bob, "a call, which comes back")

	gateway.Close()
	mailboxtest.Until(t, "the spare is let go", func() bool {
		keeper.mu.Lock()
		defer keeper.mu.Unlock()
		ln := keeper.lane(0)
		keeper.forgetRedirects(ln, keeper.now()+comeFor)
		return len(ln.ways) == handSize
	})
}

// Bug M7. Nobody can pass a redirect on by the hand, so the worker is told as it starts.
func TestAWorkerComesToTheSparesOfHubsThatHaveAllLostItsHand(t *testing.T) {
	t.Parallel()
	cfg, _ := servers(t, 6, auth.Security{})
	cutOff := cfg
	for i := range handSize {
		var v *valve
		cutOff, v = behindValve(t, cutOff, i)
		v.kill()
	}
	keeper, gateway, worker := dial(t, cutOff), dial(t, cutOff), dial(t, cfg)
	mailboxtest.Listen(keeper, mailbox.Address{Lane: mailbox.AnyLane, Name: "keeper"})
	keeper.Send(bob, []byte("a roll call"))
	toAlice := mailboxtest.Listen(gateway, mailbox.Address{Lane: mailbox.AnyLane, Name: alice.Name})
	var spares []string
	mailboxtest.Until(t, "the keeper has two spares", func() bool { spares = keeper.Spares(0); return len(spares) == 2 })

	worker.UseSpares(0, spares)
	told := worker.now()
	listen(t, worker, bob).Reach(t, gateway, bob, "a call")
	toAlice.Reach(t, worker, alice, "its answer")
	mailboxtest.Until(t, "the worker is asked to stay", func() bool {
		worker.mu.Lock()
		defer worker.mu.Unlock()
		return slices.ContainsFunc(worker.servers, func(s *server) bool { return worker.lane(0).redirected[s] > told+comeFor })
	})
}

// Alice's list lacks the two servers that Bob likes best.
func TestHoldersOfTwoListsHearEachOther(t *testing.T) {
	t.Parallel()
	cfg, _ := servers(t, 5, auth.Security{})
	older := cfg
	older.Servers = cfg.Servers[2:]
	a, b := dial(t, older), dial(t, cfg)
	toAlice, toBob := listen(t, a, alice), listen(t, b, bob)
	toAlice.Reach(t, b, alice, "from the new")
	toBob.Reach(t, a, bob, "from the old")
	toAlice.Reach(t, b, alice, "and once he has heard her")
}

func TestSendNeitherWaitsNorHoardsForAStoppedServer(t *testing.T) {
	t.Parallel()
	cfg, _ := servers(t, 1, auth.Security{})
	cfg, server := behindValve(t, cfg, 0)
	p := dial(t, cfg)
	in := listen(t, p, bob)

	server.frozen.Store(true) // until every Send has returned
	letter := make([]byte, 64<<10)
	for range 2000 {
		p.Send(alice, letter)
		p.mu.Lock()
		held := p.waiting.bytes + p.servers[0].line.unsure.bytes
		if s := p.servers[0].line.socket; s != nil {
			held += int(s.owed.Load())
		}
		p.mu.Unlock()
		if held > maxBacklog+2*keepBytes+4*len(letter) {
			t.Fatalf("holding %d bytes", held)
		}
	}
	server.frozen.Store(false)
	in.Reach(t, p, bob, "the stream is still whole")
}

// A worker's first and last letters are each sent once.
func TestLetterSentBetweenDialAndCloseArrives(t *testing.T) {
	cfg, _ := servers(t, 2, auth.Security{})
	in := listen(t, dial(t, cfg), bob)
	// The effort is brief, and a busy machine can outlast it, but not every time.
	mailboxtest.Until(t, "one arrives", func() bool {
		p := dial(t, cfg)
		p.Send(bob, []byte("only"))
		p.Close()
		return in.Count("only") > 0
	})
}

func TestHeldBackLetterReachesALaterListener(t *testing.T) {
	t.Parallel()
	cfg, _ := servers(t, 1, auth.Security{})
	cfg.Faults.HoldBack = 1
	from := dial(t, cfg)
	for range 100 {
		from.Send(bob, []byte("old"))
	}
	time.Sleep(100 * time.Millisecond)
	in := listen(t, dial(t, cfg), bob)
	mailboxtest.Until(t, "one arrives", func() bool { return in.Count("old") > 0 })
}

func TestStrangersNeitherSendNorHear(t *testing.T) {
	t.Parallel()
	cfg, _ := servers(t, 1, keyring.New(keyring.NewSecret(), true).Link("mail"))
	member := dial(t, cfg)
	in := listen(t, member, bob)
	for name, spoil := range map[string]func(*Config){
		"no token":     func(c *Config) { c.Security.Token = "" },
		"wrong token":  func(c *Config) { c.Security.Token = "guess" },
		"wrong CA":     func(c *Config) { c.Security.CA = keyring.New(keyring.NewSecret(), true).CA() },
		"other prefix": func(c *Config) { c.Prefix = "acme.test" },
	} {
		cfg := cfg
		spoil(&cfg.Config)
		stranger := dial(t, cfg)
		overheard := mailboxtest.Listen(stranger, alice)
		for range 10 {
			stranger.Send(bob, []byte(name))
			member.Send(alice, []byte("private"))
			time.Sleep(20 * time.Millisecond)
		}
		if in.Count(name) > 0 || overheard.Distinct() > 0 {
			t.Errorf("%s: got in", name)
		}
		stranger.Close()
	}
}

func TestNamesCannotSpeakNATS(t *testing.T) {
	cfg, _ := servers(t, 1, auth.Security{})
	p := dial(t, cfg)
	in := listen(t, p, bob)
	for _, name := range []string{"", "*", ">", "bob.0 x", "bob.0 3\r\nbad\r\nPUB x"} {
		p.Send(mailbox.Address{Name: name}, []byte("bad"))
	}
	if in.Reach(t, p, bob, "good"); in.Distinct() != 1 {
		t.Error("a letter with a bad name arrived")
	}
}

func TestDialRefusesWhatCannotWork(t *testing.T) {
	one := []Server{{URL: "127.0.0.1:1"}}
	for i, cfg := range []Config{
		{}, {Servers: []Server{{}}}, {Servers: one, Prefix: "a.*"}, {Servers: one, Prefix: "a."},
		{Servers: one, Faults: Faults{Loss: 1.5}}, {Servers: one, Security: auth.Security{CA: "junk"}},
	} {
		if _, err := Dial(cfg); err == nil {
			t.Errorf("configuration %d was accepted", i)
		}
	}
}

// BenchmarkRoundTrip is one letter each way, as between a leader and a follower.
func BenchmarkRoundTrip(b *testing.B) {
	cfg, _ := servers(b, 2, auth.Security{})
	leader, follower := dial(b, cfg), dial(b, cfg)
	answered := make(chan struct{}, 1)
	leader.Listen(alice, func([]byte) { answered <- struct{}{} })
	follower.Listen(bob, func(letter []byte) { follower.Send(alice, letter) })
	await(b, leader, 0, up)
	await(b, follower, 0, up)
	letter := make([]byte, 200)
	b.ReportAllocs()
	for b.Loop() {
		leader.Send(bob, letter)
		<-answered
	}
}

// A probe is late whenever the machines are short of cores. If that had every letter sent twice, they would stay so.
func TestALateProbeHasNobodyCopyItsLetters(t *testing.T) {
	t.Parallel()
	cfg, _ := servers(t, 3, auth.Security{})
	a, b := dial(t, cfg), dial(t, cfg)
	listen(t, a, alice)
	listen(t, b, bob).Reach(t, a, bob, "before")

	a.mu.Lock()
	a.servers[0].line.become(silent)
	_, m := a.lane(0).choose(a.now())
	a.mu.Unlock()
	b.mu.Lock()
	b.lane(0).heed(m, b.now())
	b.mu.Unlock()
	if by := ways(b); !slices.Equal(by, []int{1}) {
		t.Errorf("Bob sends each letter by the servers %v", by)
	}
}
