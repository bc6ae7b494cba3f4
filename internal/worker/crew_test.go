package worker_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/internal/worker"
	"github.com/ferrybook/mayfly/mailbox"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

// A crew is five shared workers and a group client on one loop, in simulated time, with no
// fault. It is their mail and their store.
type crew struct {
	loop        *loop.Loop
	rand        *rand.Rand
	disk        *memstore.Store
	listeners   map[string]func([]byte)
	groups      []group.Group
	leads       [group.MaxNodes + 1]int // groups, as each worker last reported
	leader      map[group.ID]group.Node // likewise
	groupClient *groupclient.Core
	lives       [group.MaxNodes + 1]*loop.Loop

	writeCalls int
	readCalls  int
	readBytes  int
	leap       time.Duration // of the wall clock
}

func newCrew(tb testing.TB, groups int) *crew { return newCrewOn(tb, groups, true) }

func newCrewOn(tb testing.TB, groups int, piggybacks bool) *crew {
	return newCrewWith(tb, groups, piggybacks, worker.Config{})
}

// newCrewWith gives the workers the Cache, the Clock and the Bandwidth of a configuration.
func newCrewWith(tb testing.TB, groups int, piggybacks bool, cfg worker.Config) *crew {
	return newCrewBy(tb, groups, piggybacks, cfg, func(_ *crew, cfg worker.Config) func([]byte) { return worker.Start(cfg).Deliver })
}

// newCrewBy leaves it to start how each worker is run.
func newCrewBy(tb testing.TB, groups int, piggybacks bool, cfg worker.Config, start func(*crew, worker.Config) (deliver func([]byte))) *crew {
	c := &crew{loop: loop.New(1), rand: rand.New(rand.NewPCG(1, 1)), disk: memstore.New(), listeners: map[string]func([]byte){}}
	c.leader = map[group.ID]group.Node{}
	program, err := state.NewProgram(ledger.Ledger{})
	if err != nil {
		tb.Fatal(err)
	}
	p := records.Provisioner{Loop: c.loop, Shards: c}
	for n := range group.Number(groups) {
		g := group.Group{ID: group.ID(n + 1), Name: fmt.Sprint("route-", n+1), Number: n + 1, Shards: []int{0, 1, 2, 3, 4}, Crew: 1, Machine: ledger.Name, Version: 1}
		c.groups = append(c.groups, g)
		p.Inspect(g, func(inv records.Inventory) { p.Create(inv, func(error) {}) })
	}
	c.pass(5 * time.Second)
	for _, n := range c.groups[0].Nodes() {
		slot, life := c.groups[0].Slot(n), c.loop.Child()
		var assignments []invocation.Assignment
		for _, g := range c.groups {
			assignments = append(assignments, invocation.Assignment{Group: g, Incarnation: 10})
		}
		deliver := start(c, worker.Config{
			Orders: invocation.Orders{Slot: slot, Assignments: assignments, Retention: time.Hour, Piggybacks: piggybacks, Bandwidth: cfg.Bandwidth}, Life: 1000 * time.Hour,
			Loop: life, Shards: c, Multi: c, Mail: c, Logger: slog.New(slog.DiscardHandler), Program: program, Cache: cfg.Cache, Clock: cfg.Clock,
		})
		c.listeners[slot.Address().Name], c.lives[n] = deliver, life
	}
	c.groupClient = groupclient.New(c.loop, c)
	c.listeners[c.groupClient.Address().Name] = c.groupClient.Deliver
	c.pass(5 * time.Second)
	return c
}

// pass takes a turn every millisecond, as a busy worker does.
func (c *crew) pass(d time.Duration) {
	for end := c.loop.Now() + d; c.loop.Now() < end; {
		now := c.loop.Now() + time.Millisecond
		c.loop.Turn(now, 1_800_000_000_000+(now+c.leap).Milliseconds())
	}
}

func (c *crew) Send(to mailbox.Address, letter []byte) {
	if to == c.groups[0].Crew.Keeper() {
		c.answerQueries(letter)
	}
	if deliver := c.listeners[to.Name]; deliver != nil {
		letter = bytes.Clone(letter)
		c.loop.After(time.Millisecond, func() { deliver(letter) })
	}
}

// answerQueries stands in for a registry in which every group is live.
func (c *crew) answerQueries(letter []byte) {
	messages, _ := mail.Decode(letter)
	for _, m := range messages {
		if q, ok := m.(*mail.RegistryQuery); ok {
			c.Send(q.Slot.Address(), mail.Encode(&mail.RegistryAnswer{Number: q.Number, Live: q.Groups}))
		}
	}
}

func (c *crew) call(f func()) {
	c.loop.After(delay.Latency{P50: 10 * time.Millisecond, P99: 80 * time.Millisecond}.Draw(c.rand), f)
}

func (c *crew) Claim(_ int, b store.Bid, done func(store.Claim, error)) {
	c.call(func() { done(c.disk.Claim(context.Background(), b)) })
}

func (c *crew) Write(_ int, claim store.Claim, b store.Batch, done func(error)) {
	c.WriteFrames(0, []*store.Frame{{Writes: []store.Write{{Claim: claim, Batch: b}}}}, func(all []store.Verdicts) { done(all[0].Of(0)) })
}

func (c *crew) Read(_ int, q store.Query, done func(store.Page, error)) {
	c.MultiRead(0, []store.Query{q}, func(results []store.Result) { done(results[0].Page, results[0].Err) })
}

func (c *crew) WriteFrames(_ int, frames []*store.Frame, done func([]store.Verdicts)) {
	c.writeCalls++
	c.call(func() {
		all := make([]store.Verdicts, len(frames))
		for i, f := range frames {
			if f.Sent == nil {
				for _, w := range f.Writes {
					w.Batch.Puts = slices.Clone(w.Batch.Puts) // the store keeps them
					for n, it := range w.Batch.Puts {
						w.Batch.Puts[n] = store.Item{Key: bytes.Clone(it.Key), Value: bytes.Clone(it.Value)}
					}
					all[i] = append(all[i], c.disk.Write(context.Background(), w.Claim, w.Batch))
				}
				f.Sent = all[i]
			}
			all[i] = f.Sent.(store.Verdicts)
		}
		done(all)
	})
}

func (c *crew) MultiRead(_ int, queries []store.Query, done func([]store.Result)) {
	c.call(func() {
		results := make([]store.Result, len(queries))
		for i, q := range queries {
			page, err := c.disk.Read(context.Background(), q)
			results[i] = store.Result{Page: q.Cut(page), Err: err}
			c.readCalls, c.readBytes = c.readCalls+1, c.readBytes+page.Size()
		}
		done(results)
	})
}

// trade offers so many bookings, 13 a millisecond, each with a read. Popular routes get more.
func (c *crew) trade(tb testing.TB, bookings int) {
	const perSailing = 400
	sold, waiting := make([]int, len(c.groups)), 0
	ask := func(route int, verb mail.Verb, command ledger.Command) {
		sailing := fmt.Sprint("sailing-", sold[route]/perSailing)
		r := mail.Request{Verb: verb, Command: state.Command{Scope: sailing, Body: command.Encode()}}
		if verb == mail.Write {
			r.ID = fmt.Sprintf("%016x%016x", c.rand.Uint64(), c.rand.Uint64())
		}
		waiting++
		c.groupClient.Do(c.groups[route], r, func(_ state.Outcome, err error) {
			waiting--
			if err != nil {
				tb.Fatal(err)
			}
		})
	}
	popular := func() int {
		x := c.rand.Float64()
		return int(x * x * x * float64(len(c.groups)))
	}
	for i := range bookings {
		route := popular()
		command := ledger.Command{Op: ledger.Hold, Count: 1, Customer: "customer", TTL: 5000}
		for range c.rand.IntN(16) {
			command.Details += fmt.Sprintf("%016x", c.rand.Uint64())
		}
		if sold[route]%perSailing == 0 {
			command = ledger.Command{Op: ledger.Open, Capacity: perSailing}
		}
		ask(route, mail.Write, command)
		sold[route]++
		ask(popular(), mail.Read, ledger.Command{Op: ledger.ReadSeats})
		if i%13 == 0 {
			c.pass(time.Millisecond)
		}
	}
	for waiting > 0 {
		c.pass(time.Millisecond)
	}
}

func TestACrewSharesItsCallsAndItsLeading(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	const groups, bookings = 100, 5000
	var c *crew
	// Where calls are cheap, each of five workers makes one a turn, and a turn has 13 bookings.
	for i, most := range []float64{0.3, 0.4} {
		c = newCrewOn(t, groups, i == 1)
		before := c.writeCalls
		c.trade(t, bookings)
		if each := float64(c.writeCalls-before) / bookings; each > most {
			t.Errorf("a booking takes %.2f store writes, and not %v at most", each, most)
		}
	}
	c.listeners[c.groups[0].Crew.Keeper().Name] = c.countLeaders
	c.pass(2 * health.Tick)
	if most := slices.Max(c.leads[:]); most == 0 || most > groups/3 {
		t.Errorf("the workers lead %v of %d groups", c.leads[1:], groups)
	}
}

// Every worker leads as many groups, and only the second one's get any traffic.
func TestAHandoverPassesOverABusyWorker(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	c := newCrew(t, 100)
	c.listeners[c.groups[0].Crew.Keeper().Name] = c.countLeaders
	c.pass(2 * health.Tick)
	leaving := c.ledBy(1)
	c.groups = c.ledBy(2)
	c.trade(t, 15_000)

	ask := &mail.HandoverRequest{Invocation: "a successor", Upto: map[group.ID]store.Incarnation{}}
	for _, g := range leaving {
		ask.Upto[g.ID] = 11
	}
	c.loop.After(0, func() { mail.NewOutbox(c.loop, c).Send(leaving[0].Slot(1).Address(), ask) })
	c.pass(3 * health.Tick)

	for _, g := range leaving {
		if c.leader[g.ID] <= 2 {
			t.Errorf("%s is led by worker %d", g.Name, c.leader[g.ID])
		}
	}
}

func (c *crew) ledBy(n group.Node) []group.Group {
	return slices.DeleteFunc(slices.Clone(c.groups), func(g group.Group) bool { return c.leader[g.ID] != n })
}

func (c *crew) countLeaders(letter []byte) {
	messages, _ := mail.Decode(letter)
	for _, m := range messages {
		report := m.(*mail.Report)
		following := func(n mail.NodeReport) bool { return n.Role != mail.Leader }
		leaders := slices.DeleteFunc(report.Nodes, following)
		c.leads[report.Slot.Node] = len(leaders)
		for _, n := range leaders {
			c.leader[n.Group] = report.Slot.Node
		}
	}
}

// The catalog has forgotten the group, and given its number to another.
func TestWorkersDoNotAnswerForAnotherGroupOfTheirNumber(t *testing.T) {
	c := newCrew(t, 1)
	heir := c.groups[0]
	heir.ID, heir.Name = 77, "another"
	open := mail.Request{Verb: mail.Write, Command: state.Command{Scope: "noon", ID: "open", Body: ledger.Command{Op: ledger.Open, Count: 1}.Encode()}}
	answered := map[string]bool{}
	for _, g := range []group.Group{c.groups[0], heir} {
		c.loop.After(0, func() {
			c.groupClient.Do(g, open, func(_ state.Outcome, err error) { answered[g.Name] = err == nil })
		})
		c.pass(2 * groupclient.Deadline)
	}
	if answered[heir.Name] || !answered["route-1"] {
		t.Errorf("answered: %v", answered)
	}
}
