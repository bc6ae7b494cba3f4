package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

// journeySamples takes some journeys through every op, and leaves one sold and broken.
func journeySamples(f *fleet, home, away ledger.Place) {
	car := ledger.Wish{Place: away, Count: 2, Take: amounts("cabins", 1)}
	first := f.expect(home, holdJourney(time.Minute, wish(home, 1), car), ledger.OK).Report.Journeys[0]
	f.expect(home, onJourney(ledger.ExtendJourney, first.Name), ledger.OK)
	f.expect(home, onJourney(ledger.SellJourney, first.Name), ledger.OK)
	f.expect(home, holdJourney(time.Minute, wish(home, 1), wish(away, 4)), ledger.LegRefused)
	f.expect(home, onJourney(ledger.ReleaseJourney, first.Name), ledger.WrongState)
	change := f.expect(home, changeOf(home, first.Name, ledger.Wish{Keep: 2, Given: ledger.GivenSeats, Seats: []int{2}}, wish(home, 2)), ledger.OK).Report.Journeys[0]
	f.expect(home, onJourney(ledger.SellJourney, change.Name), ledger.OK)
	f.expect(away, detach(first.Legs[1].Booking), ledger.InJourney)
	f.Paused = true
	f.try(home, f.keyed(holdJourney(time.Second, wish(home, 3), wish(away, 3))))
	f.take("home", "away", false)
	f.Advance(7 * time.Second)
	f.resume()
	f.Restore(f.Backup("away"))
	f.expect(home, ledger.Command{Op: ledger.Cancel}, ledger.OK)
}

// pin pins each route's history, with its messages and timers, and all that those have stored.
func (f *fleet) pin(g *golden.File, name string, places ...ledger.Place) {
	for _, p := range places {
		page, _ := state.DecodePage(f.Group(p.Route).History(1, 1000).Answer)
		var history golden.Table
		for _, d := range page.Decisions {
			c, _ := ledger.DecodeCommand(d.Body)
			a, _ := ledger.DecodeAnswer(c, d.Index, d.At, d.Answer)
			g.Cover(c)
			g.Cover(a)
			history.Add(c.Op, d.Body, d.Answer)
		}
		g.Pin(name+": the history of "+p.Route, history.Bytes())
	}
	g.Pin(name+": what is stored", f.stored(places...))
}

func pinJourneys(t *testing.T, g *golden.File) {
	f := newFleet(t)
	f.Version = 3
	home, away := f.open("home", "s", 4), f.open("away", "s", 4)
	journeySamples(f, home, away)
	commands := golden.Format[ledger.Command]{Encode: ledger.Command.Encode, Decode: ledger.DecodeCommand}
	f.pin(g, "journeys", home, away)

	list, _ := f.read(home, ledger.Command{Op: ledger.ListJourneys, Count: 2})
	for i, c := range []ledger.Command{
		{Op: ledger.ListJourneys, From: list.Report.Next, Count: 1},
		{Op: ledger.ListJourneys, Count: 1, OnlyBroken: true},
		readJourney(list.Report.Journeys[1].Name),
		readJourney(list.Report.Next), // which was refused
		readJourney("j1"),
		onJourney(ledger.RefundJourney, list.Report.Journeys[1].Name),
		{Op: ledger.Sweep, From: "b7", Order: &ledger.Order{Route: "away"}},
	} {
		name := fmt.Sprintf("journeys: %d, %v", i+1, c.Op)
		if commands.Pin(g, name, c); !c.Op.Writes() {
			a, _ := f.read(home, c)
			g.Cover(a)
			g.Pin(name+": its answer", a.Report.Encode())
		}
	}
	leg := list.Report.Journeys[1].Legs[0].Booking
	f.Delete("home")
	g.Pin("journeys: a leg's refusal", f.expect(away, ledger.Command{Op: ledger.Refund, Booking: leg}, ledger.InJourney).Encode(ledger.Command{Op: ledger.Refund}))
	a := f.expect(away, detach(leg), ledger.OK)
	g.Cover(a)
	g.Pin("journeys: a leg that is detached", a.Report.Encode())
}

// pinCancellations pins what version 4 does with a leg that is cancelled while a change keeps it.
func pinCancellations(t *testing.T, g *golden.File) {
	f := newFleet(t)
	f.Version = 4
	home, away := f.open("home", "s", 4), f.open("away", "s", 4)
	f.expect(home, changeOf(home, f.sold(wish(home, 1), wish(away, 1)).Name, wish(home, 2), ledger.Wish{Keep: 2}), ledger.OK)
	f.expect(away, ledger.Command{Op: ledger.Cancel}, ledger.OK)
	f.pin(g, "version 4, a cancellation", home, away)
	golden.Format[ledger.Command]{Encode: ledger.Command.Encode, Decode: ledger.DecodeCommand}.Pin(g, "version 4, read_held_legs", ledger.Command{Op: ledger.ReadHeldLegs, Booking: "j1"})
	golden.Format[ledger.Command]{Encode: ledger.Command.Encode, Decode: ledger.DecodeCommand}.Pin(g, "version 4, read_untold", ledger.Command{Op: ledger.ReadUntold})
}

// pinDetachments pins what a version does with a detach that its sailing's cancellation overtakes. Bug CC1.
func pinDetachments(t *testing.T, g *golden.File, version uint32) {
	f := newFleet(t)
	f.Version = version
	home, away := f.open("home", "s", 4), f.open("away", "s", 4)
	sold, refunded := f.sold(wish(home, 1), wish(away, 1)), f.sold(wish(home, 2), wish(away, 2))
	f.expect(home, onJourney(ledger.RefundJourney, refunded.Name), ledger.OK)
	f.expect(home, ledger.Command{Op: ledger.Retire}, ledger.OK)
	f.Paused = true
	f.try(away, f.keyed(detach(sold.Legs[1].Booking)))
	f.try(away, f.keyed(detach(refunded.Legs[1].Booking)))
	f.expect(away, ledger.Command{Op: ledger.Cancel}, ledger.OK)
	f.resume()
	f.pin(g, fmt.Sprintf("version %d, detaching", version), away)
}
