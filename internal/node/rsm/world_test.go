package rsm_test

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/rsm"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

var (
	ctx        = context.Background()
	errUnknown = errors.New("no answer")
)

const epoch = 1_800_000_000_000

// A world is one group's shards on simulated time. It is a store.Shards whose
// calls are slow, and may fail, land late or land twice.
type world struct {
	testing.TB
	loop   *loop.Loop
	rand   *rand.Rand
	group  group.Group
	shards []*memstore.Store
	nodes  []*node

	flaky       float64 // the share of calls that get no answer
	page        int     // the most bytes that a read asks for, if not 0
	steady      bool    // no call is slow, so none is repeated
	hung        map[int]bool
	reads       map[string]int // if not nil, counts them by their first keys
	scale       int
	bundled     int // see lsm.Config.BundleFrom
	cache       int
	sharedCache *lsm.Cache // if not nil, in place of one for each node
	retention   time.Duration
	life        time.Duration // see lsm.Config
	machine     state.Machine
	bulk        bool
	newest      uint32 // its version
}

// A node is as much of one as a State and a Shelf need.
type node struct {
	*world
	self   group.Node
	stored state.Root // what its record points at
	meter  mail.Meter

	access *record.Access
	shelf  *lsm.Shelf
	state  *rsm.State
	woken  bool
	lost   error
	made   func(state.Root)
}

func newWorld(t testing.TB, seed uint64, size int, configure func(*world)) *world {
	w := &world{TB: t, loop: loop.New(seed), rand: rand.New(rand.NewPCG(seed, 1)),
		hung: map[int]bool{}, cache: 32 << 20, machine: script{}, newest: 1}
	w.loop.Turn(0, epoch)
	configure(w)
	w.group = group.Group{Name: "g", Shards: []int{0, 1, 2, 3, 4}[:size]}
	for _, self := range w.group.Nodes() {
		w.shards = append(w.shards, memstore.New())
		w.nodes = append(w.nodes, &node{world: w, self: self})
	}
	for _, n := range w.nodes {
		n.restart()
	}
	return w
}

// delay is half of a call that takes 10 ms at the median.
func (w *world) delay() time.Duration {
	if w.steady {
		return time.Millisecond
	}
	return time.Duration(5e6 * math.Exp(w.rand.NormFloat64()))
}

func (w *world) call(shard int, effect func() error, done func(error)) {
	if w.hung[shard] || w.rand.Float64() < w.flaky {
		if !w.hung[shard] {
			w.loop.After(time.Duration(w.rand.Int64N(int64(3*time.Second))), func() { _ = effect() })
		}
		w.loop.After(time.Duration(w.rand.Int64N(int64(store.Timeout))), func() { done(errUnknown) })
		return
	}
	w.loop.After(w.delay(), func() {
		err := effect()
		w.loop.After(w.delay(), func() { done(err) })
	})
}

func (w *world) Claim(int, store.Bid, func(store.Claim, error)) { panic("only a node claims") }

func (w *world) Write(shard int, c store.Claim, b store.Batch, done func(error)) {
	w.call(shard, func() error { return w.shards[shard].Write(ctx, c, b) }, done)
}

func (w *world) Read(shard int, q store.Query, done func(store.Page, error)) {
	var p store.Page
	if w.reads != nil {
		w.reads[string(q.From)]++
	}
	if w.page > 0 {
		q.MaxBytes = w.page
	}
	if w.flaky > 0 && w.rand.IntN(4) == 0 {
		q.MaxBytes = 1 + w.rand.IntN(2000) // a store may cut any page short
	}
	w.call(shard, func() (err error) {
		p, err = w.shards[shard].Read(ctx, q)
		return err
	}, func(err error) { done(p, err) })
}

func (w *world) turn(at time.Duration) { w.loop.Turn(at, epoch+at.Milliseconds()) }

// await runs the world until ready reports true.
func (w *world) await(what string, ready func() bool) {
	w.Helper()
	deadline := w.loop.Now() + time.Hour
	for w.turn(w.loop.Now()); !ready(); {
		at, ok := w.loop.Next()
		if !ok || at > deadline {
			w.Fatalf("stuck waiting for %s", what)
		}
		w.turn(at)
	}
}

func (w *world) sleep(d time.Duration) {
	over := false
	w.loop.After(d, func() { over = true })
	w.await("a timer", func() bool { return over })
}

// items returns all that a node's partition holds.
func (n *node) items() (items []store.Item) {
	q := store.Query{Partition: n.group.Partition(n.self)}
	for {
		p, _ := n.shards[n.self-1].Read(ctx, q)
		if items = append(items, p.Items...); !p.More {
			return items
		}
		q.From = store.After(items[len(items)-1].Key)
	}
}

func (n *node) size() int { return store.Page{Items: n.items()}.Size() }

// tamper writes to the node's partition behind its back.
func (n *node) tamper(b store.Batch) {
	if err := n.shards[n.self-1].Write(ctx, n.access.Claim, b); err != nil {
		n.Fatal(err)
	}
}

// restart replaces the node's worker.
func (n *node) restart() {
	bid := store.Bid{Partition: n.group.Partition(n.self), Incarnation: 1, Token: 1}
	if n.access != nil {
		n.access.Loop.Close()
		bid.Incarnation = n.access.Claim.Incarnation + 1
	}
	claim, err := n.shards[n.self-1].Claim(ctx, bid)
	if err != nil {
		n.Fatal(err)
	}
	n.access = &record.Access{
		Loop: n.loop.Child(), Shards: n.world, Logger: slog.New(slog.DiscardHandler), Group: n.group,
		Self: n.self, Claim: claim, Meter: &n.meter, Fenced: func(err error) { n.Fatal(err) },
	}
	n.state, n.lost = nil, nil
	n.shelf = lsm.NewShelf(lsm.Config{
		Record: n.access, Cache: cmp.Or(n.sharedCache, lsm.NewCache(n.cache)), Scale: n.scale, BundleFrom: n.bundled, Life: n.life,
		Lost: func(err error) { n.lost = err }, Reclaim: n.restart,
	}, n.stored)
	var tidy func()
	tidy = func() {
		n.shelf.Tidy()
		n.access.Loop.After(time.Second, tidy)
	}
	n.access.Loop.After(time.Second, tidy)
}

func (n *node) store(root state.Root) {
	n.stored = root
	n.shelf.Stored(root)
}

// lead opens the node's State on its stored root.
func (n *node) lead() {
	feed, _ := n.machine.(state.Feeding)
	correspondent, _ := n.machine.(state.Correspondent)
	n.state = rsm.Open(rsm.Config{
		Shelf: n.shelf, Release: state.Release{Machine: n.machine, Name: "m", Oldest: 1, Newest: n.newest, Bulk: n.bulk, Feed: feed, Correspondent: correspondent}, Version: 1,
		Retention: n.retention,
		Wake:      func() { n.woken = true },
		Checkpointed: func(root state.Root) {
			if n.store(root); n.made != nil {
				n.made(root)
			}
		},
	}, n.stored)
}

// retry repeats a call after each Wake, and only then, until it does not miss.
func (n *node) retry(what string, call func() bool) {
	n.Helper()
	for !call() {
		n.woken = false
		if n.await(what, func() bool { return n.woken || n.lost != nil }); n.lost != nil {
			n.Fatal(n.lost)
		}
	}
}

// propose makes the next entry of b's commands, waiting for each one's fetches. It
// returns the entry and its outcomes.
func (n *node) propose(b state.Batch) (entry state.Batch, outcomes []state.Outcome) {
	n.Helper()
	defer n.state.Maintain(n.loop.Wall())
	n.history(math.MaxUint64, 1) // for the manifest
	draft := n.state.Draft(b.Stamp, max(b.Version, 1))
	for _, c := range b.Commands {
		n.retry("a command", func() bool {
			defer n.state.Maintain(n.loop.Wall())
			o, ok := draft.Add(c)
			if ok {
				outcomes = append(outcomes, o)
			}
			return ok
		})
	}
	entry = draft.Close(1)
	n.complete(entry, outcomes)
	return entry, outcomes
}

// complete adds their quotations to the outcomes of an entry that has no failed command.
func (n *node) complete(b state.Batch, outcomes []state.Outcome) {
	n.Helper()
	for i, o := range outcomes {
		if o.Quote == 0 {
			continue
		}
		n.retry("a quotation", func() (ok bool) {
			outcomes[i], ok = n.state.Complete(b.Commands[i].Scope, o)
			return ok
		})
	}
}

// replay applies the next entry again, and returns its outcomes.
func (n *node) replay(b state.Batch) (outcomes []state.Outcome, err error) {
	n.Helper()
	n.retry("an entry", func() (done bool) {
		done, err = n.state.Replay(1, b, func(o state.Outcome) { outcomes = append(outcomes, o) })
		if err == nil {
			n.state.Maintain(n.loop.Wall())
		}
		return done || err != nil
	})
	return outcomes, err
}

func (n *node) do(scope, id, body string) state.Outcome {
	n.Helper()
	c := state.Command{Scope: scope, ID: id, Body: []byte(body)}
	_, outcomes := n.propose(state.Batch{Stamp: n.loop.Wall(), Commands: []state.Command{c}})
	return outcomes[0]
}

func (n *node) query(scope string, query []byte) (o state.Outcome) {
	n.Helper()
	n.retry("a query", func() (ok bool) {
		o, _, ok = n.state.Query(scope, query)
		return ok
	})
	return o
}

func (n *node) history(from uint64, limit int) (o state.Outcome) {
	n.Helper()
	n.retry("the history", func() (ok bool) {
		o, ok = n.state.History(from, limit)
		return ok
	})
	return o
}

// settle checkpoints everything, and finishes every merge.
func (n *node) settle() {
	n.Helper()
	if !n.trySettle() {
		n.Fatal(errReclaimed)
	}
}

// trySettle is settle, but reports false if the node claims again first.
func (n *node) trySettle() bool {
	n.Helper()
	n.await("a checkpoint", func() bool {
		if n.state == nil {
			return true
		}
		n.state.Flush()
		n.state.Maintain(n.loop.Wall())
		return !n.state.Busy() && n.state.Warm()
	})
	return n.state != nil
}

// copy copies a peer's stored root.
func (n *node) copy(from *node) (err error) {
	n.Helper()
	root, shelf, over := from.stored, n.shelf, false
	shelf.Copy(root, from.self, func(e error) { err, over = e, true })
	n.await("a copy", func() bool { return over || n.shelf != shelf })
	if !over {
		return errReclaimed
	}
	if err == nil {
		n.store(root)
	}
	return err
}

var errReclaimed = errors.New("the node claimed again")
