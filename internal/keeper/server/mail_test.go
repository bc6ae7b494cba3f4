package server

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/keeper"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/platform"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/mailbox"
	"github.com/ferrybook/mayfly/mailbox/mailboxtest"
	"github.com/ferrybook/mayfly/mailbox/mailserver"
	"github.com/ferrybook/mayfly/mailbox/natsbox"
	"github.com/ferrybook/mayfly/store"
)

// A keeper that restarts for a new mailbox server knows no worker yet, and gives a slot up
// if its roll call goes unanswered for a moment. So that letter must reach a worker which
// has never heard of the new server, whichever of the five that is.
func TestTheFirstRollCallReachesAWorkerWithTheOldListOfServers(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	var servers []natsbox.Server
	for range 5 {
		s, err := mailserver.Start(mailserver.Config{Listen: "127.0.0.1:0"})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(s.Close)
		servers = append(servers, natsbox.Server{URL: s.Addr()})
	}
	route := group.Group{Name: "route-1", ID: 1, Number: 1, Crew: 1, Shards: []int{0}}
	slot := route.Slot(1).Address()

	for added := range servers {
		t.Run(fmt.Sprint("server ", added, " is added"), func(t *testing.T) {
			worker := dialPost(t, slices.Delete(slices.Clone(servers), added, added+1)...)
			called := hearsBy(t, worker, slot, worker)

			p := &process{runner: loop.NewRunner(time.Millisecond), post: dialPost(t, servers...)}
			for i, s := range servers {
				hearsBy(t, p.post, mailbox.Address{Lane: mailbox.AnyLane, Name: fmt.Sprint("line-", i)}, dialPost(t, s))
			}
			p.runner.Post(func() {
				p.keeper = keeper.Start(keeper.Options{
					Name: "keeper-0", Loop: p.runner.Loop, Shards: silentShards{}, Listen: p.listen,
					Mail: &firstLetterOnly{Sender: p.post, to: slot}, Logger: slog.New(slog.DiscardHandler),
				})
				p.keeper.SetGroups([]group.Group{route})
			})
			ctx, stop := context.WithCancel(t.Context())
			stopped := make(chan struct{})
			go func() { p.runner.Run(ctx); close(stopped) }()
			defer func() { stop(); <-stopped }()

			mailboxtest.Until(t, "the worker has the roll call", called.Load)
		})
	}
}

func dialPost(t *testing.T, servers ...natsbox.Server) *natsbox.Post {
	p, err := natsbox.Dial(natsbox.Config{Servers: servers})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { p.Close() })
	return p
}

// hearsBy has a post listen, and waits until a sender's letters reach it. The result is set by any other letter.
func hearsBy(t *testing.T, p *natsbox.Post, at mailbox.Address, sender *natsbox.Post) (other *atomic.Bool) {
	const trial, idleLane = "trial", 1000
	var heard atomic.Bool
	other = new(atomic.Bool)
	p.Listen(at, func(letter []byte) {
		if string(letter) == trial {
			heard.Store(true)
		} else {
			other.Store(true)
		}
	})
	if at.Lane == mailbox.AnyLane {
		at.Lane = idleLane
	}
	mailboxtest.Until(t, "a letter arrives", func() bool {
		sender.Send(at, []byte(trial))
		return heard.Load()
	})
	return other
}

// firstLetterOnly drops all letters for one address but the first.
type firstLetterOnly struct {
	mailbox.Sender
	to   mailbox.Address
	sent bool
}

func (s *firstLetterOnly) Send(to mailbox.Address, letter []byte) {
	if to != s.to || !s.sent {
		s.Sender.Send(to, letter)
	}
	s.sent = s.sent || to == s.to
}

type silentShards struct{ store.Shards }

func (silentShards) Read(int, store.Query, func(store.Page, error)) {}

// Bug M7. Of four servers the keeper reaches one, which is a spare for some lane.
func TestAKeeperThatHasLostALanesServersHearsTheWorkersThatItStarts(t *testing.T) {
	var servers, broken []natsbox.Server
	for i := range 4 {
		s, err := mailserver.Start(mailserver.Config{Listen: "127.0.0.1:0"})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(s.Close)
		servers, broken = append(servers, natsbox.Server{URL: s.Addr()}), append(broken, natsbox.Server{URL: s.Addr()})
		if i > 0 {
			broken[i].URL = "tls://" + s.Addr() // which it does not speak
		}
	}
	post, launched := dialPost(t, broken...), make(launches, 1)
	reports := mailboxtest.Listen(post, mailbox.Address{Lane: mailbox.AnyLane, Name: "keeper"})
	common := new(atomic.Pointer[invocation.Payload])
	common.Store(new(invocation.Payload))
	platform := loopPlatform{payload: common, ctx: t.Context(), runner: loop.NewRunner(time.Millisecond), invoker: launched, post: post}

	var payload invocation.Payload
	mailboxtest.Until(t, "a worker is told of a spare", func() bool {
		for crew := range group.Crew(100) {
			slot := group.Slot{Crew: crew, Node: 1}
			post.Send(slot.Address(), []byte("a roll call"))
			platform.Launch("", invocation.Orders{Slot: slot}, func(error) {})
			if payload = <-launched; payload.Spares != nil {
				return true
			}
		}
		return false
	})
	worker, lane := dialPost(t, servers...), payload.Orders.Slot.Crew.Lane()
	worker.UseSpares(lane, payload.Spares)
	reports.Reach(t, worker, mailbox.Address{Lane: lane, Name: "keeper"}, "a report")
}

type launches chan invocation.Payload

func (l launches) Launch(_ context.Context, _ string, p invocation.Payload) error { l <- p; return nil }
func (launches) ListWorkers(context.Context, string) ([]platform.Process, error)  { return nil, nil }
