package client

import (
	"fmt"
	"net/http"
	"time"

	"github.com/ferrybook/mayfly/internal/base/trail"
)

// A Code names a kind of refusal. It is what to give [errors.Is].
type Code string

func (c Code) Error() string { return string(c) }

// The refusals that a caller may want to tell apart.
const (
	ErrSailingExists  Code = "sailing_exists"
	ErrNoSuchSailing  Code = "no_such_sailing"
	ErrNoSuchBooking  Code = "no_such_booking"
	ErrSeatTaken      Code = "seat_taken"
	ErrNoSuchSeat     Code = "no_such_seat"
	ErrSoldOut        Code = "sold_out"
	ErrWrongState     Code = "wrong_state" // see Problem.State
	ErrHoldsLive      Code = "holds_live"
	ErrSailingRetired Code = "sailing_retired"
	ErrKeyReused      Code = "key_reused"
	ErrLogTrimmed     Code = "log_trimmed" // see Problem.First
	ErrNoSuchRoute    Code = "no_such_route"
	ErrBadRequest     Code = "bad_request"
	ErrUnauthorized   Code = "unauthorized"
	ErrForbidden      Code = "forbidden" // the token lacks the right

	ErrNoSuchPool       Code = "no_such_pool"
	ErrPoolShort        Code = "pool_short"
	ErrNotSelling       Code = "not_selling"
	ErrSailingCancelled Code = "sailing_cancelled"
	ErrInUse            Code = "in_use"
	ErrTooManyPools     Code = "too_many_pools"
	ErrTooManyHolds     Code = "too_many_holds"
	ErrNotDeparted      Code = "not_departed"
	ErrChanged          Code = "changed"
	ErrNothingLeft      Code = "nothing_left"

	ErrNoSuchJourney Code = "no_such_journey"
	ErrLegRefused    Code = "leg_refused"    // see Problem.Leg and Problem.Reason
	ErrJourneyBroken Code = "journey_broken" // the call has taken effect, but a leg could not follow
	ErrInJourney     Code = "in_journey"

	// These come only with [IfEmpty].
	ErrHasBookings     Code = "has_bookings"
	ErrHasJourneys     Code = "has_journeys"
	ErrTooManyJourneys Code = "too_many_journeys" // to tell whether one is sold
)

// ErrRewound means that a route has been restored from a backup, or its loss has been accepted. Writes may be undone, and no
// index is given out again. [Sailing.Watch] ends with it after either. [Route.Log] and [Route.Follow] go on if they
// find the last entry that they yielded, and otherwise end with it.
var ErrRewound = trail.ErrRewound

// A Problem is a refusal.
type Problem struct {
	Status int    `json:"status"`
	Code   Code   `json:"code"`
	Detail string `json:"detail"`
	// Index and At are set if the route decided the refusal.
	Index  uint64 `json:"index,omitempty"`
	At     Time   `json:"at,omitempty"`
	State  State  `json:"state,omitempty"`  // with ErrWrongState: the booking's or the journey's
	Leg    int    `json:"leg,omitempty"`    // with ErrLegRefused: the first that was, from 1
	Reason Code   `json:"reason,omitempty"` // and why
	First  uint64 `json:"first,omitempty"`  // with ErrLogTrimmed: where the log now starts

	retryAfter time.Duration
	next       uint64 // how far a call for the log has read, if it has got on
	header     *http.Header
}

func (p *Problem) Error() string {
	if p.Code == "" {
		return fmt.Sprintf("%d %s", p.Status, p.Detail)
	}
	return fmt.Sprintf("%s (%d %s)", p.Detail, p.Status, p.Code)
}

// Is reports whether target is the problem's Code.
func (p *Problem) Is(target error) bool { return target == p.Code }

// passing reports whether another try may get another answer.
func (p *Problem) passing() bool {
	return (p.Status == http.StatusTooManyRequests || p.Status >= 500) && p.next == 0
}

// settles reports whether the problem is the answer to every try with its key.
// A retired sailing has forgotten its keys, so it speaks for none of them.
func (p *Problem) settles() bool {
	return !p.passing() && p.Index > 0 && p.Code != ErrSailingRetired || p.Code == ErrKeyReused
}

// turnedAway reports whether a gateway refused this one try before it sent the
// route anything. Nothing else shows that a try had no effect: a gateway repeats
// what it sends, so even its first answer may be the route's second.
func (p *Problem) turnedAway() bool {
	switch p.Code {
	case ErrBadRequest, ErrUnauthorized, ErrForbidden, ErrNoSuchRoute, "foreign_origin", "not_found", "method_not_allowed", "body_too_large":
		return true
	}
	return false
}

// An UndecidedError means that a write may or may not take effect, or may have
// already. Repeating it [WithKey] is safe, however much later, and gets its one
// answer.
//
// A write that meets [ErrSailingRetired] always ends so, and then only the route's
// log can tell: look for Key.
type UndecidedError struct {
	Key string
	Err error
}

func (e *UndecidedError) Error() string {
	return fmt.Sprintf("the write with key %s may or may not take effect: %v", e.Key, e.Err)
}

func (e *UndecidedError) Unwrap() error { return e.Err }
