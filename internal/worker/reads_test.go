package worker_test

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/worker"
)

type countingLedger struct {
	ledger.Ledger
	queries, commands *int
}

func (l countingLedger) Apply(tx state.Tx, command []byte) []byte {
	*l.commands++
	return l.Ledger.Apply(tx, command)
}

func (l countingLedger) Query(tx state.Tx, query []byte) []byte {
	*l.queries++
	return l.Ledger.Query(tx, query)
}

func TestLikeReadsOfOneStateAreEvaluatedOnce(t *testing.T) {
	t.Parallel()
	queries, commands := 0, 0
	c := newCrewBy(t, 2, true, worker.Config{}, func(_ *crew, cfg worker.Config) func([]byte) {
		cfg.Program, _ = state.NewProgram(countingLedger{queries: &queries, commands: &commands})
		return worker.Start(cfg).Deliver
	})
	var gateways []*groupclient.Core
	for range 6 {
		g := groupclient.New(c.loop, c)
		g.Linger, c.listeners[g.Address().Name], gateways = 0, g.Deliver, append(gateways, g)
	}
	write := func(sailing string, command ledger.Command) {
		r := mail.Request{Verb: mail.Write, Command: state.Command{Scope: sailing, ID: command.Op.String(), Body: command.Encode()}}
		c.groupClient.Do(c.groups[0], r, func(o state.Outcome, err error) {
			if err != nil || ledger.Code(o.Answer[0]) != ledger.OK {
				t.Errorf("%v is answered %+v, %v", command.Op, o, err)
			}
		})
	}
	answered, seats := 0, ledger.Command{Op: ledger.ReadSeats}
	read := func(after string, free map[string]int) {
		for i, g := range gateways {
			sailing := []string{"noon", "night"}[i%2]
			g.Do(c.groups[0], mail.Request{Verb: mail.Read, Command: state.Command{Scope: sailing, Body: seats.Encode()}}, func(o state.Outcome, _ error) {
				answered++
				if a, err := ledger.DecodeAnswer(seats, o.Index, o.At, o.Answer); err != nil || a.Map.Free() != free[sailing] {
					t.Errorf("a read is answered with %d free seats after %s: %v", a.Map.Free(), after, err)
				}
			})
		}
	}
	write("noon", ledger.Command{Op: ledger.Open, Capacity: 10})
	write("night", ledger.Command{Op: ledger.Open, Capacity: 20})
	c.pass(time.Second)
	read("the opening", map[string]int{"noon": 10, "night": 20}) // and each gateway finds the leader
	c.pass(time.Second)

	queries, commands = 0, 0
	read("a pause", map[string]int{"noon": 10, "night": 20})
	c.pass(time.Millisecond)
	write("noon", ledger.Command{Op: ledger.Hold, Count: 1, Customer: "c", TTL: ledger.DefaultTTL})
	for commands == 0 { // the first reads then still wait for their proof
		c.pass(time.Millisecond)
	}
	read("a hold", map[string]int{"noon": 9, "night": 20})
	c.pass(time.Second)
	if answered != 18 || queries != 4 {
		t.Errorf("%d reads are answered, and the last twelve have taken %d queries", answered, queries)
	}
}
