package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/verify/solo"
)

func newReturn(t *testing.T) (f *fleet, home, away ledger.Place) {
	f = newFleet(t)
	return f, f.open("home", "s", 4), f.open("away", "s", 4)
}

// take takes the first step of a paused fleet that a route has towards another, or any.
func (f *fleet) take(from, to string, loseReply bool) {
	f.t.Helper()
	steps := f.Steps()
	i := slices.IndexFunc(steps, func(s solo.Step) bool { return s.Group == from && s.To.Group == to })
	if i < 0 || !f.Take(steps[i], loseReply) {
		f.t.Fatalf("%s has nothing for %s among %+v", from, to, steps)
	}
}

func (f *fleet) resume() {
	f.Paused = false
	f.Run()
}

func TestACancellationReachesEveryJourneyOfAFullSailing(t *testing.T) {
	const journeys = 150 // more than one command may tell
	f := newFleet(t)
	home, away := f.open("home", "s", journeys+1), f.open("away", "s", journeys+1)
	for seat := range journeys {
		f.sold(wish(home, seat+1), wish(away, seat+1))
	}
	held := f.expect(home, holdJourney(time.Hour, wish(home, journeys+1), wish(away, journeys+1)), ledger.OK).Report.Journeys[0]
	f.expect(away, ledger.Command{Op: ledger.Cancel}, ledger.OK)
	f.expect(away, ledger.Command{Op: ledger.Retire}, ledger.OK)
	broken, _ := f.read(home, ledger.Command{Op: ledger.ListJourneys, Count: ledger.MaxListed, OnlyBroken: true})
	if n, held := len(broken.Report.Journeys), f.journey(home, held.Name); n != journeys || held.State != ledger.Released {
		t.Fatalf("a journey has not followed the cancellation: %d are broken, and the held one is %v", n, held.State)
	}
	if b := f.leg(held.Legs[0]); b.State != ledger.Released {
		t.Errorf("the held journey's other leg is %v", b.State)
	}
}

func TestASetbackOfAFullSailingIsMended(t *testing.T) {
	const journeys = 150
	for _, back := range []string{"home", "away"} {
		f := newFleet(t)
		home, away := f.open("home", "s", journeys), f.open("away", "s", journeys)
		empty := f.Backup(back)
		for seat := range journeys {
			f.sold(wish(home, seat+1), wish(away, seat+1))
		}
		f.Restore(empty)
		a, _ := f.read(away, ledger.Command{Op: ledger.ListBookings, Count: ledger.MaxListed, State: ledger.Sold})
		if len(a.Bookings) != journeys || slices.ContainsFunc(a.Bookings, func(b ledger.Booking) bool { return b.InJourney() != (back == "away") }) {
			t.Errorf("after a setback of %s, %d legs are sold, or some have the wrong tie", back, len(a.Bookings))
		}
	}
}

// The timer that tells the homes may be behind a client's next command.
func TestACancelledSailingIsRetiredOnlyOnceItsHomesAreTold(t *testing.T) {
	f, home, away := newReturn(t)
	j := f.sold(wish(home, 1), wish(away, 1))
	retire := f.keyed(ledger.Command{Op: ledger.Retire})
	f.Group("away").WriteTogether(
		state.Command{Scope: "s", ID: "cancel", Body: ledger.Command{Op: ledger.Cancel}.Encode()},
		state.Command{Scope: "s", ID: retire.key, Body: retire.Encode()})
	f.Run()
	if j := f.journey(home, j.Name); !j.Broken() {
		t.Errorf("a journey has not followed the cancellation: %+v", j)
	}
	if a, answered := f.try(away, retire); !answered || a.Code != ledger.OK {
		t.Errorf("the retirement has waited, and ends with %v", a.Code)
	}
}

func TestALateReplyDoesNotUndoWordOfACancellation(t *testing.T) {
	f, home, away := newReturn(t)
	j := f.expect(home, holdJourney(time.Minute, wish(home, 1), wish(away, 1)), ledger.OK).Report.Journeys[0]
	f.Paused = true
	f.try(home, f.keyed(onJourney(ledger.SellJourney, j.Name)))
	f.take("home", "away", true)
	f.expect(away, ledger.Command{Op: ledger.Cancel}, ledger.OK)
	f.take("away", "home", false)
	if f.resume(); !new(f.journey(home, j.Name)).Broken() {
		t.Error("a journey has not followed the cancellation")
	}
}

func TestASaleThatRacesACancellationIsToldThatItsJourneyIsBroken(t *testing.T) {
	f, home, away := newReturn(t)
	j := f.expect(home, holdJourney(time.Minute, wish(home, 1), wish(away, 1)), ledger.OK).Report.Journeys[0]
	f.Paused = true
	f.expect(away, ledger.Command{Op: ledger.Cancel}, ledger.OK)
	sale := f.keyed(onJourney(ledger.SellJourney, j.Name))
	f.try(home, sale)
	f.resume()
	if a, _ := f.try(home, sale); a.Code != ledger.JourneyBroken || f.leg(j.Legs[1]).State != ledger.Released {
		t.Fatalf("the sale got %v, and its cancelled leg is %v", a.Code, f.leg(j.Legs[1]).State)
	}
	f.expect(home, onJourney(ledger.RefundJourney, j.Name), ledger.OK)
	f.expect(home, holdJourney(time.Minute, wish(home, 2), wish(away, 2)), ledger.LegRefused)
}

// Bug BN1. The sale is logged between the home's word of the cancellation and the timer that acts on it.
func TestNoJourneyIsSoldOnceItsLegsCancellationIsAnswered(t *testing.T) {
	for _, kept := range []bool{false, true} {
		f, home, away := newReturn(t)
		hold := holdJourney(time.Minute, wish(home, 1), wish(away, 1))
		if kept {
			hold = changeOf(home, f.sold(wish(home, 2), wish(away, 2)).Name, wish(home, 1), ledger.Wish{Keep: 2})
		}
		j := f.expect(home, hold, ledger.OK).Report.Journeys[0]
		f.Paused = true
		f.expect(away, ledger.Command{Op: ledger.Cancel}, ledger.OK)
		if a, _ := f.read(away, ledger.Command{Op: ledger.ReadUntold}); a.Code != ledger.HoldsLive {
			t.Fatal("the cancellation may be answered before its home knows")
		}
		word := f.Message(f.Steps()[0])
		sale := f.keyed(onJourney(ledger.SellJourney, j.Name))
		f.Group("home").WriteTogether(word, state.Command{Scope: "s", ID: sale.key, Body: sale.Encode()})
		f.resume()
		a, _ := f.try(home, sale)
		if j = f.journey(home, j.Name); a.Code != ledger.WrongState || j.State != ledger.Released || !j.Settled || f.leg(j.Legs[0]).State != ledger.Released {
			t.Errorf("the sale got %v, and has left %+v", a.Code, j)
		}
		if a, _ := f.read(away, ledger.Command{Op: ledger.ReadUntold}); a.Code != ledger.OK {
			t.Error("the cancellation is never answered")
		}
	}
}

// Bug BC10.
func TestAHeldChangeIsReleasedWithALegThatItKeeps(t *testing.T) {
	const changes = 150 // more than one command looks at
	f := newFleet(t)
	home, first, second, spare := f.open("home", "s", 4), f.open("away", "first", 4), f.open("away", "second", 4), f.open("away", "spare", changes+2)
	change := func(old string, keep int) string {
		return f.expect(home, changeOf(home, old, ledger.Wish{Keep: keep}, ledger.Wish{Place: spare, Count: 1}), ledger.OK).Report.Journeys[0].Name
	}
	cancel := func(p ledger.Place, name string, free int) {
		t.Helper()
		f.expect(p, ledger.Command{Op: ledger.Cancel}, ledger.OK)
		a, _ := f.read(spare, ledger.Command{Op: ledger.ReadSeats})
		if j := f.journey(home, name); j.State != ledger.Released || !j.Legs[0].Lost || a.Map.Free() != free {
			t.Errorf("a change outlives its kept leg on %v: it is %v, and %d seats are free", p, j.State, a.Map.Free())
		}
	}
	b := f.expect(home, ledger.Command{Op: ledger.Hold, Count: 1, Customer: "ada", TTL: 1000}, ledger.OK).Booking
	f.expect(home, ledger.Command{Op: ledger.Sell, Booking: b.Name}, ledger.OK)
	old := f.sold(wish(home, 2), wish(first, 1), wish(second, 1)).Name
	ofBooking, ofSecond, ofFirst := change(b.Name, 1), change(old, 3), change(old, 2)
	for range changes - 1 {
		change(old, 2)
	}
	cancel(first, ofFirst, changes)
	cancel(second, ofSecond, changes+1) // the old journey is broken already
	cancel(home, ofBooking, changes+2)
}

func TestALegOutlastsItsTimeWhileItsHomeIsDownAndIsFreedOnceThatIsDeleted(t *testing.T) {
	f, home, away := newReturn(t)
	sold := f.sold(wish(home, 2), wish(away, 2))
	j := f.expect(home, holdJourney(time.Second, wish(home, 1), wish(away, 1)), ledger.OK).Report.Journeys[0]
	f.Paused = true
	f.Advance(2 * time.Second)
	if b := f.leg(j.Legs[1]); b.State != ledger.Held {
		t.Fatalf("a leg has become %v by itself", b.State)
	}
	f.expect(away, ledger.Command{Op: ledger.Retire}, ledger.HoldsLive)
	f.Delete("home")
	f.resume()
	if f.Advance(4 * time.Second); f.leg(j.Legs[1]).State != ledger.Released {
		t.Error("a seat is held for ever")
	}
	f.expect(away, ledger.Command{Op: ledger.Refund, Booking: sold.Legs[1].Booking}, ledger.InJourney)
	f.expect(away, detach(sold.Legs[1].Booking), ledger.OK)
	if b := f.leg(sold.Legs[1]); b.State != ledger.Sold || b.InJourney() || b.Customer != "ada" {
		t.Errorf("a sold seat was freed unasked, or is still a leg: %+v", b)
	}
}

func TestAnotherRouteOfALegsNameIsAStranger(t *testing.T) {
	f, home, away := newReturn(t)
	f.Paused = true
	f.try(home, f.keyed(holdJourney(time.Second, wish(home, 1), wish(away, 1))))
	first := f.Steps()
	name := "j" + first[0].Name[1:len(first[0].Name)-2]
	f.take("home", "home", false)
	f.Restore(f.Backup("away")) // so that a second message is sent to whichever route has the name
	for range 3 {
		for _, s := range f.Steps() {
			if !s.IsMessage() {
				f.Take(s, false)
			}
		}
	}
	f.take("home", "away", false)
	f.Create("away")
	f.open("away", "s", 4)
	f.resume()
	j := f.journey(home, name)
	if f.Advance(time.Minute); j.State != ledger.Released || f.leg(j.Legs[1]).State == ledger.Held {
		t.Errorf("a stranger was taken for a leg: %+v, with %+v", j, f.leg(j.Legs[1]))
	}
}

func TestAHomeThatIsBehindLearnsOfAChangeBeforeItTakesALegBack(t *testing.T) {
	f, home, away := newReturn(t)
	j := f.sold(wish(home, 1), wish(away, 1, 2))
	unchanged := f.Backup("home")
	fewer := changeOf(home, j.Name, ledger.Wish{Keep: 1}, ledger.Wish{Keep: 2, Given: ledger.GivenSeats, Seats: []int{2}})
	change := f.expect(home, fewer, ledger.OK).Report.Journeys[0]
	unsold := f.Backup("home")
	f.expect(home, onJourney(ledger.SellJourney, change.Name), ledger.OK)

	if f.Restore(unsold); f.journey(home, change.Name).State != ledger.Sold || !slices.Equal(f.leg(j.Legs[1]).Seats, []int{2}) {
		t.Errorf("the sale of the change is forgotten: %+v", f.leg(j.Legs[1]))
	}
	if f.Restore(unchanged); new(f.journey(home, j.Name)).Broken() || !slices.Equal(f.leg(j.Legs[1]).Seats, []int{1, 2}) {
		t.Errorf("a change that the home has never heard of keeps its leg: %+v", f.leg(j.Legs[1]))
	}
}

func TestALegOfAForgottenChangeShowsThatItsJourneyWasSold(t *testing.T) {
	f, home, away := newReturn(t)
	j := f.expect(home, holdJourney(time.Minute, wish(home, 1), wish(away, 1)), ledger.OK).Report.Journeys[0]
	held := f.Backup("home")
	f.expect(home, onJourney(ledger.SellJourney, j.Name), ledger.OK)
	change := f.expect(home, changeOf(home, j.Name, ledger.Wish{Keep: 2}, wish(home, 2)), ledger.OK).Report.Journeys[0]
	f.expect(home, onJourney(ledger.SellJourney, change.Name), ledger.OK)
	if f.Restore(held); f.journey(home, j.Name).State != ledger.Sold || f.leg(j.Legs[1]).Tie.Journey != j.Name {
		t.Errorf("a leg is sold, and its journey is %v", f.journey(home, j.Name).State)
	}
}

// A count can get other seats in a history that a revert then brings back.
func TestAHeldLegThatCannotBeSoldAsItsHomeWantsIsReleased(t *testing.T) {
	f, home, away := newReturn(t)
	f.Paused = true
	hold := f.keyed(holdJourney(time.Minute, wish(home, 1), ledger.Wish{Place: away, Count: 1}))
	f.try(home, hold)
	unasked := f.Backup("away")
	f.expect(away, ledger.Command{Op: ledger.Hold, Seats: []int{1}, Customer: "rival", TTL: ledger.MaxTTL}, ledger.OK)
	f.take("home", "away", true)
	seat2 := f.Backup("away")
	f.Restore(unasked)
	f.resume()
	a, _ := f.try(home, hold)
	j := f.expect(home, onJourney(ledger.SellJourney, a.Report.Journeys[0].Name), ledger.OK).Report.Journeys[0]
	change := f.expect(home, changeOf(home, j.Name, ledger.Wish{Keep: 2}, wish(home, 2)), ledger.OK).Report.Journeys[0]
	f.expect(home, onJourney(ledger.SellJourney, change.Name), ledger.OK)
	f.Restore(seat2)
	if f.Advance(time.Hour); f.leg(j.Legs[1]).State != ledger.Released || !new(f.journey(home, change.Name)).Broken() {
		t.Errorf("a seat is held for ever, or its journey reads as whole: %+v", f.leg(j.Legs[1]))
	}
}

func TestALegThatHasSailedCanBeKept(t *testing.T) {
	f, home, away := newReturn(t)
	j := f.sold(wish(home, 1), wish(away, 1))
	f.expect(away, ledger.Command{Op: ledger.Retire}, ledger.OK)
	change := f.expect(home, changeOf(home, j.Name, wish(home, 2), ledger.Wish{Keep: 2}), ledger.OK).Report.Journeys[0]
	f.expect(home, onJourney(ledger.SellJourney, change.Name), ledger.OK)
	if j := f.journey(home, change.Name); j.Broken() || !j.Settled {
		t.Errorf("the change is %+v", j)
	}
	f.expect(home, onJourney(ledger.RefundJourney, change.Name), ledger.OK)
}

func TestAChangeIsNotSoldIfWhatItKeepsHasChanged(t *testing.T) {
	f, home, away := newReturn(t)
	b := f.expect(home, ledger.Command{Op: ledger.Hold, Seats: []int{1, 2}, Customer: "ada", TTL: 1000}, ledger.OK).Booking
	f.expect(home, ledger.Command{Op: ledger.Sell, Booking: b.Name}, ledger.OK)
	f.expect(home, changeOf(home, b.Name, ledger.Wish{Keep: 1, Given: ledger.GivenSeats, Seats: []int{3}}), ledger.LegRefused)
	change := f.expect(home, changeOf(home, b.Name, ledger.Wish{Keep: 1}, wish(away, 1)), ledger.OK).Report.Journeys[0]
	f.expect(home, ledger.Command{Op: ledger.Amend, Booking: b.Name, Given: ledger.GivenSeats, Seats: []int{1}}, ledger.OK)
	f.expect(home, onJourney(ledger.SellJourney, change.Name), ledger.Changed)

	j := f.sold(wish(home, 3), wish(away, 3))
	change = f.expect(home, changeOf(home, j.Name, wish(home, 4), ledger.Wish{Keep: 2}), ledger.OK).Report.Journeys[0]
	f.expect(away, ledger.Command{Op: ledger.Cancel}, ledger.OK)
	f.expect(home, onJourney(ledger.SellJourney, change.Name), ledger.WrongState)
	if old, spare := f.leg(j.Legs[0]), f.leg(change.Legs[0]); old.State != ledger.Sold || spare.State != ledger.Released {
		t.Errorf("the old leg is %v, and the new one %v", old.State, spare.State)
	}
}

func TestNoClientCanSendWhatAHomeDoes(t *testing.T) {
	f, home, away := newReturn(t)
	j := f.sold(wish(home, 1), wish(away, 1))
	forged := ledger.Command{Op: ledger.SetLeg, Booking: j.Legs[1].Booking, State: ledger.Refunded, Order: &ledger.Order{Journey: j.Name, First: j.Name}}
	if f.Write("away", state.Command{Scope: "s", ID: "forged", Body: forged.Encode()}); f.leg(j.Legs[1]).State != ledger.Sold {
		t.Error("a sold seat was freed unasked")
	}
}

// Bug ZJ3. In a new era a leg is asked again, and its seat has been freed since it refused.
func TestARefusedHoldKeepsNoSeatThoughItsLegIsAskedAgain(t *testing.T) {
	f, home, away := newReturn(t)
	rival := f.expect(away, ledger.Command{Op: ledger.Hold, Seats: []int{1}, Customer: "ben", TTL: 60_000}, ledger.OK).Booking
	f.Paused = true
	hold := f.keyed(holdJourney(time.Hour, wish(home, 1), wish(away, 1)))
	f.try(home, hold)
	f.take("home", "away", true)
	f.expect(away, ledger.Command{Op: ledger.Release, Booking: rival.Name}, ledger.OK)
	f.Restore(f.Backup("away"))
	for range 3 { // the era, its sweep, and the recheck
		f.take("home", "", false)
	}
	f.resume()
	a, _ := f.try(home, hold)
	if j := f.journey(home, a.Report.Journeys[0].Name); a.Code != ledger.LegRefused || j.State != ledger.Released || f.leg(j.Legs[0]).State.Occupies() || f.leg(j.Legs[1]).State.Occupies() {
		t.Errorf("the hold is answered %v, and leaves %+v", a.Code, j)
	}
}

// Bug ZJ7. The home is down from the sale until its leg has sailed. Only a setback could have taken the leg's hold away.
func TestALegThatSailsBeforeItsHomeHasHeardOfItsSaleIsNotLost(t *testing.T) {
	for _, setBack := range []bool{false, true} {
		f, home, away := newReturn(t)
		empty := f.Backup("away")
		j := f.expect(home, holdJourney(time.Minute, wish(home, 1), wish(away, 1)), ledger.OK).Report.Journeys[0]
		f.Paused = true
		f.try(home, f.keyed(onJourney(ledger.SellJourney, j.Name)))
		if f.take("home", "away", true); setBack {
			f.Restore(empty)
		}
		f.expect(away, ledger.Command{Op: ledger.Retire}, ledger.OK)
		if f.resume(); new(f.journey(home, j.Name)).Broken() != setBack {
			t.Errorf("if the leg was set back is %t, the journey is %+v", setBack, f.journey(home, j.Name))
		}
	}
}
