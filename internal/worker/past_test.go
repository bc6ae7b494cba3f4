package worker_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/worker"
	"github.com/ferrybook/mayfly/store"
)

// BenchmarkOldBookings times refunds and reads of old bookings, in simulated time. Its routes, load and caches are a
// hundredth of the peak's, after ten minutes, and its leaders are new. An iteration is a second. See journal/decisions/long-run.md.
func BenchmarkOldBookings(b *testing.B) {
	const routes, perSailing, cache = 20, 230, 56 << 20 / 25 * 4 / 5
	type booking struct {
		route         int
		sailing, name string
	}
	c := newCrewWith(b, routes, true, worker.Config{Cache: cache, Clock: 1})
	var past []booking
	waits, made := map[string][]time.Duration{}, make([]int, routes)
	ask := func(kind string, at booking, command ledger.Command) {
		r := mail.Request{Verb: mail.Read, Command: state.Command{Scope: at.sailing, Body: command.Encode()}}
		if command.Op.Writes() {
			r.Verb, r.ID = mail.Write, fmt.Sprintf("%016x%016x", c.rand.Uint64(), c.rand.Uint64())
		}
		began := c.loop.Now()
		c.groupClient.Do(c.groups[at.route], r, func(o state.Outcome, err error) {
			a, _ := ledger.DecodeAnswer(command, o.Index, o.At, o.Answer)
			if waits[kind] = append(waits[kind], c.loop.Now()-began); err != nil || a.Code == ledger.NoSuchBooking {
				b.Fatal(kind, err, a.Code)
			}
			if command.Op == ledger.Hold && a.Code == ledger.OK {
				past = append(past, booking{at.route, at.sailing, a.Booking.Name})
			}
		})
	}
	book := func() {
		x := c.rand.Float64()
		route := int(x * x * routes)
		command := ledger.Command{Op: ledger.Hold, Count: 2, Customer: "customer", TTL: 500}
		for range int(min(c.rand.ExpFloat64()*16, 64)) {
			command.Details += fmt.Sprintf("%016x", c.rand.Uint64())
		}
		if made[route]%perSailing == 0 {
			command = ledger.Command{Op: ledger.Open, Capacity: 2 * perSailing}
		}
		ask("hold", booking{route: route, sailing: fmt.Sprint("bench-0123456789-", made[route]/perSailing)}, command)
		made[route]++
	}
	second := func() {
		for i := range 200 {
			book()
			if old := past[c.rand.IntN(len(past))]; i%20 == 0 {
				ask("refund", old, ledger.Command{Op: ledger.Refund, Booking: old.name})
			} else if i%10 == 5 {
				ask("read", old, ledger.Command{Op: ledger.ReadBooking, Booking: old.name})
			}
			c.pass(5 * time.Millisecond)
		}
	}
	for len(past) < 130_000 {
		for range 50 {
			book()
		}
		c.pass(10 * time.Millisecond)
	}
	for range 10 {
		second()
	}
	c.changeLeaders(second)

	clear(waits)
	reads, bytes := c.readCalls, c.readBytes
	for b.Loop() {
		second()
	}
	old := float64(len(waits["refund"]) + len(waits["read"]))
	b.ReportMetric(float64(c.readCalls-reads)/old, "fetches/call")
	b.ReportMetric(float64(c.readBytes-bytes)/old, "B/call")
	for kind, all := range waits {
		slices.Sort(all)
		for _, p := range []int{50, 90, 99} {
			b.ReportMetric(float64(all[len(all)*p/100].Milliseconds()), fmt.Sprintf("%s-p%d-ms", kind, p))
		}
	}
}

// changeLeaders has each group's leader hand over and leave.
func (c *crew) changeLeaders(wait func()) {
	keeper := c.groups[0].Crew.Keeper().Name
	c.listeners[keeper] = c.countLeaders
	c.pass(2 * health.Tick)
	delete(c.listeners, keeper)
	for _, g := range c.groups {
		ask := &mail.HandoverRequest{Invocation: "a successor", Upto: map[group.ID]store.Incarnation{g.ID: 11}}
		c.loop.After(0, func() { mail.NewOutbox(c.loop, c).Send(g.Slot(c.leader[g.ID]).Address(), ask) })
		wait()
	}
}
