package worker_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/worker"
)

// kill ends some workers, and tells the rest as a keeper would.
func (c *crew) kill(dead ...group.Node) {
	g := c.groups[0]
	for _, n := range dead {
		c.lives[n].Close()
		for _, other := range g.Nodes() {
			c.Send(g.Slot(other).Address(), mail.Encode(&mail.Gone{Node: n}))
		}
	}
}

// BenchmarkColdLeaders kills one worker of a crew, whose routes, load and bandwidth are a tenth of the peak's after ten minutes.
// It times the new holds of the next second, in simulated time. See journal/decisions/slow-writes.md.
func BenchmarkColdLeaders(b *testing.B) {
	const perSailing, past = 230, 5000
	var waits []time.Duration
	for b.Loop() {
		c := newCrewWith(b, 50, true, worker.Config{Clock: 1, Orders: invocation.Orders{Bandwidth: record.DefaultBandwidth / 10}})
		routes, made, timed := c.groups, 0, false
		book := func() {
			nth, began := made/len(routes), c.loop.Now()
			command := ledger.Command{Op: ledger.Hold, Count: 2, Customer: "customer", TTL: 500}
			for range 8 {
				command.Details += fmt.Sprintf("%016x", c.rand.Uint64())
			}
			if nth%perSailing == 0 {
				command = ledger.Command{Op: ledger.Open, Capacity: 2 * perSailing}
			}
			r := mail.Request{Verb: mail.Write, Command: state.Command{Scope: fmt.Sprint("sailing-", nth/perSailing), ID: fmt.Sprintf("%032x", made), Body: command.Encode()}}
			c.groupClient.Do(routes[made%len(routes)], r, func(_ state.Outcome, err error) {
				if err != nil {
					b.Fatal(err)
				} else if timed {
					waits = append(waits, c.loop.Now()-began)
				}
			})
			made++
		}
		for made < past*len(routes) {
			book()
			c.pass(time.Millisecond)
		}
		c.pass(2 * health.Tick)
		timed = true
		c.kill(1)
		for range 1000 {
			book()
			c.pass(time.Millisecond)
		}
		c.pass(2 * health.Tick)
	}
	slices.Sort(waits)
	for _, limit := range []time.Duration{35 * time.Millisecond, 100 * time.Millisecond} {
		quick, _ := slices.BinarySearch(waits, limit+1)
		b.ReportMetric(float64(len(waits)-quick), fmt.Sprint("over-", limit))
	}
	b.ReportMetric(float64(slices.Max(waits).Milliseconds()), "max-ms")
}
