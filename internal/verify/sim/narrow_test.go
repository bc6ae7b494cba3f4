package sim

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
	"github.com/ferrybook/mayfly/store"
)

// A narrowLink loses the long letters, store calls and answers that leave or reach one host.
// As with TCP, what follows on the same connection is lost too, until that is given up.
type narrowLink struct {
	w     *world
	host  *host
	stuck map[socket]time.Duration // until when
}

// A socket is a process's connection to a shard, or with none to its mailbox.
type socket struct {
	*process
	*shard
}

func (n narrowLink) loses(s socket, bytes int) bool {
	const mtu = 1280
	if bytes > mtu && n.stuck[s] <= n.w.now {
		n.stuck[s] = n.w.now + store.Timeout
	}
	return n.stuck[s] > n.w.now
}

func (n narrowLink) carry(l letter) {
	lostAt := func(p *process) bool { return p.host == n.host && n.loses(socket{p, nil}, len(l.bytes)) }
	if lostAt(l.from) {
		return
	}
	n.w.after(ms, func() {
		for _, to := range n.w.listeners[l.to.Name] {
			if !lostAt(to) {
				to.receive(l)
			}
		}
	})
}

func (n narrowLink) dial(c *call) {
	if (c.from.host == n.host) != (c.shard.host == n.host) {
		s, land := socket{c.from, c.shard}, c.land
		timeOut := func() { c.answer(c.failure(errTimeout), store.Timeout) }
		if n.loses(s, c.sent) {
			timeOut()
			return
		}
		c.land = func() func() {
			reply := land()
			if n.loses(s, c.read) {
				timeOut()
			}
			return reply
		}
	}
	n.w.director = nil // from here on it goes the usual way
	n.w.dial(c)
	n.w.director = n
}

// Five machines have a shard and a launcher each. Six routes take three long holds a second each.
func TestOneMachineThatLosesLongPacketsStopsNoRoute(t *testing.T) {
	t.Parallel()
	losesAll := func(w *world, bad *host) { w.cuts = []*cut{{bad.place, ^bad.place}, {^bad.place, bad.place}} }
	for _, seed := range []uint64{0, 1, 2, 12} {
		if err := besideABadMachine(t, seed, seed >= 12, time.Hour, losesAll); err != nil {
			t.Errorf("seed %d, if the machine loses all its packets: %v", seed, err)
		}
	}
	for seed := range uint64(16) { // it turns on where the workers land
		if err := besideABadMachine(t, seed, seed >= 12, time.Hour, losesLong); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// Bug ZH2. It takes a new worker on the bad machine, so short lives bring it out. About one seed in 17 is then late.
func TestNoWriteIsEverLateBesideAMachineThatLosesLongPackets(t *testing.T) {
	t.Parallel()
	var err error
	for seed := uint64(0); err == nil && seed < 1000; seed++ {
		if err = besideABadMachine(t, seed, false, 15*time.Second, losesLong); err != nil {
			err = fmt.Errorf("seed %d: %w", seed, err)
		}
	}
	knownissue.Expect(t, "ZH2", "a write waited", err)
}

func losesLong(w *world, bad *host) { w.director = narrowLink{w, bad, map[socket]time.Duration{}} }

// besideABadMachine has six routes take writes for forty seconds after a fault of one machine, and reports one that was late.
func besideABadMachine(t *testing.T, seed uint64, catalog bool, lifetime time.Duration, fault func(w *world, bad *host)) error {
	opt := options()
	if *traced {
		opt.Trace = os.Stdout
	}
	w := newWorld(newDice(seed), plan{
		sizes: slices.Repeat([]int{5}, 6), nodesPerWorker: 6, keepers: 1, scale: 1, retention: time.Hour, wary: true, catalog: catalog,
		lifetime: lifetime, coldStart: 200 * ms, storeDelay: delay.Latency{P50: 10 * ms, P99: 80 * ms}, mailDelay: ms,
	}, opt)
	w.launchers = w.launchers[:len(w.shards)]
	for i, l := range w.launchers {
		w.shards[i].host = l.host
	}
	w.startKeeper(0, w.newHost("keeper1"))
	if catalog { // without one its launches fail, and every host has a score
		w.useCatalog()
		w.recoverCatalog()
	}
	var longest time.Duration
	var all []*operation
	callAll := func(c ledger.Command) {
		for _, r := range w.routes {
			op := r.operation("s1", c)
			all = append(all, op)
			w.begin(op, w.gateways[0], func() { longest = max(longest, w.now-op.beganAt) })
		}
	}
	callAll(open)
	w.runFor(recovery, nil)
	bad := w.shards[0].host
	sound := slices.DeleteFunc(slices.Clone(w.workers), func(k *instance) bool { return k.host == bad })
	fault(w, bad)
	for range 120 {
		callAll(w.longHold())
		w.runFor(time.Second/3, nil)
	}
	replaced := len(slices.DeleteFunc(sound, func(k *instance) bool { return !k.dead }))
	w.director, w.cuts = nil, nil
	w.await(patience, all)
	if f := w.finish().Failure; f != nil {
		t.Fatal(verdict(f))
	}
	if longest > recovery || slices.ContainsFunc(all, func(op *operation) bool { return !op.answered }) {
		return fmt.Errorf("a write waited %v, and %d workers on sound machines were replaced", longest, replaced)
	}
	return nil
}
