package client

import (
	"context"
	"iter"
	"net/http"
	"net/url"
	"time"
	"unicode/utf8"
)

// A Home is the sailing that decides a journey, and at which every call on it is made.
type Home struct {
	Route   string `json:"route"`
	Sailing string `json:"sailing"`
}

// A Journey is bookings on several sailings, of any routes, which are held, sold and ended together.
// Its Place is in its home's log.
type Journey struct {
	Place
	Name       string `json:"journey"`
	State      State  `json:"state"`
	Legs       []Leg  `json:"legs"`
	Customer   string `json:"customer"`
	Details    string `json:"details"`
	ExpiresAt  Time   `json:"expires_at"`
	Replaces   string `json:"replaces,omitempty"` // the journey or booking of which it is a change
	ReplacedBy string `json:"replaced_by,omitempty"`
	Settled    bool   `json:"settled"` // every leg has confirmed its state
	Broken     bool   `json:"broken"`  // it is sold, and a leg is lost. It can be changed or refunded
}

// A Leg is one booking of a journey.
type Leg struct {
	Route   string  `json:"route"`
	Sailing string  `json:"sailing"`
	Booking string  `json:"booking"`
	Seats   []int   `json:"seats"`
	Take    Amounts `json:"take,omitempty"`
	Lost    bool    `json:"lost"` // as when its sailing is cancelled
}

// A Wish is one leg to be held: Seats, or the Count lowest-numbered free ones. With Take it needs neither.
//
// In a change it may instead Keep the old journey's leg with a number, from 1. Seats and Take then stay if
// they are nil, and otherwise are what the leg is to be left with.
type Wish struct {
	Route   string  `json:"route,omitempty"`
	Sailing string  `json:"sailing,omitempty"`
	Seats   []int   `json:"seats,omitzero"`
	Count   int     `json:"count,omitempty"`
	Take    Amounts `json:"take,omitzero"`
	Keep    int     `json:"keep,omitempty"`
}

// A Trip asks for a journey.
type Trip struct {
	Legs     []Wish        `json:"legs"`
	Customer string        `json:"customer"`
	Details  string        `json:"details,omitempty"`
	TTL      time.Duration `json:"-"` // zero means ten minutes
}

func (s Sailing) holdTrip(ctx context.Context, path string, t Trip, options []Option) (Journey, error) {
	if !utf8.ValidString(t.Customer) || !utf8.ValidString(t.Details) {
		return Journey{}, invalid("customer and details must be UTF-8")
	}
	body := struct {
		Trip
		lasting
	}{t, lastingFor(t.TTL)}
	return write[Journey](ctx, s, http.MethodPost, path, body, options)
}

// HoldJourney takes all of 2 to 8 legs or nothing, until the journey is sold, is released or expires.
// The sailing becomes its home, and must be a leg's: choose the one that sails last.
// If a leg cannot be had, the error is [ErrLegRefused], and its [Problem] says which and why.
func (s Sailing) HoldJourney(ctx context.Context, t Trip, options ...Option) (Journey, error) {
	return s.holdTrip(ctx, "/journeys", t, options)
}

// SellJourney turns a held journey into a sold one. If that is a change, it refunds what it replaces, but for the legs that it keeps.
// [ErrJourneyBroken] is the one refusal that has taken effect: read the journey.
func (s Sailing) SellJourney(ctx context.Context, journey string, options ...Option) (Journey, error) {
	return write[Journey](ctx, s, http.MethodPost, journeyPath(journey)+"/sell", nil, options)
}

// ReleaseJourney frees a held journey's legs.
func (s Sailing) ReleaseJourney(ctx context.Context, journey string, options ...Option) (Journey, error) {
	return write[Journey](ctx, s, http.MethodPost, journeyPath(journey)+"/release", nil, options)
}

// RefundJourney frees a sold journey's legs.
func (s Sailing) RefundJourney(ctx context.Context, journey string, options ...Option) (Journey, error) {
	return write[Journey](ctx, s, http.MethodPost, journeyPath(journey)+"/refund", nil, options)
}

// ExtendJourney makes a held journey last at least ttl from now. Zero means ten minutes.
func (s Sailing) ExtendJourney(ctx context.Context, journey string, ttl time.Duration, options ...Option) (Journey, error) {
	return write[Journey](ctx, s, http.MethodPost, journeyPath(journey)+"/extend", lastingFor(ttl), options)
}

// ChangeJourney holds a new journey, with the same home, that is to replace a sold one. The old one is untouched until the new one is sold.
func (s Sailing) ChangeJourney(ctx context.Context, journey string, t Trip, options ...Option) (Journey, error) {
	return s.holdTrip(ctx, journeyPath(journey)+"/change", t, options)
}

// ChangeBooking is ChangeJourney for one of the sailing's sold bookings, which is leg 1.
func (s Sailing) ChangeBooking(ctx context.Context, booking string, t Trip, options ...Option) (Journey, error) {
	return s.holdTrip(ctx, bookingPath(booking)+"/change", t, options)
}

// Detach makes one of the sailing's legs an ordinary booking. It fails with [ErrInJourney] unless
// the leg's home has been retired or deleted, or has forgotten it.
func (s Sailing) Detach(ctx context.Context, booking string, options ...Option) (Booking, error) {
	return write[Booking](ctx, s, http.MethodPost, bookingPath(booking)+"/detach", nil, options)
}

// Journey reads a journey whose home the sailing is.
func (s Sailing) Journey(ctx context.Context, name string) (Journey, error) {
	return read[Journey](ctx, s.client, s.path+journeyPath(name))
}

// A JourneyFilter picks journeys. The zero JourneyFilter picks all.
type JourneyFilter struct{ Broken bool }

// Journeys yields those whose home the sailing is, newest first. An error is the last thing yielded.
func (s Sailing) Journeys(ctx context.Context, f JourneyFilter) iter.Seq2[Journey, error] {
	type page struct {
		Journeys []Journey `json:"journeys"`
		Next     string    `json:"next"`
	}
	broken := ""
	if f.Broken {
		broken = "true"
	}
	return func(yield func(Journey, error) bool) {
		for next := ""; ; {
			p, err := read[page](ctx, s.client, s.path+"/journeys"+query("broken", broken, "from", next))
			if !yieldAll(yield, p.Journeys, err) || p.Next == "" {
				return
			}
			next = p.Next
		}
	}
}

func journeyPath(name string) string { return "/journeys/" + url.PathEscape(name) }
