package bench

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/bench/httpclient"
	"github.com/ferrybook/mayfly/internal/verify/bench/workload"
)

// A Profile is a kind of day.
type Profile string

const (
	// Heavy has details of every size, a few large parties, popularity that shifts,
	// bursts, customers who retry a refusal at once, and a follower on every log.
	Heavy Profile = "heavy"
	// Light has small and even bookings, a steady rate, and customers who heed Retry-After.
	Light Profile = "light"
)

// Defaults returns the profile's values for the settings that can also be chosen one by one.
func (p Profile) Defaults() Workload {
	if p == Heavy {
		return Workload{Profile: Heavy, Zipf: 0.8, HTTP: httpclient.Either, Past: 100_000, Follow: true}
	}
	return Workload{Profile: Light, Zipf: 1, HTTP: 2}
}

// A Workload says what customers do, and how well the generator must play them.
type Workload struct {
	Profile       Profile       `json:"profile"` // light, if it is empty
	Seed          uint64        `json:"seed"`
	Rate          float64       `json:"rate"` // writes a second, over all parts
	ReadsPerWrite float64       `json:"reads_per_write"`
	Zipf          float64       `json:"zipf"`
	Details       int           `json:"details,omitempty"` // the size of every booking's, in place of the profile's
	RetireAfter   time.Duration `json:"retire_after,omitempty"`
	// Echoes is the share of writes that are sent again although nothing went
	// wrong, to test at-most-once. The copies are checked but not timed.
	Echoes float64 `json:"echoes"`
	// Orders is how many customers a second make the orders of a real day, beside the writes of Rate: see package
	// travel. With Rough they change, abandon and fight over far more, and sailings are cancelled.
	Orders float64 `json:"orders,omitempty"`
	Rough  bool    `json:"rough,omitempty"`
	// Follow gives every route a consumer of its log.
	Follow bool `json:"follow"`
	// Feed, unless it is 0, has a feed in so many parts take their place.
	Feed int `json:"feed,omitempty"`
	// GiveUp is how many refusals in a row make a customer give up. Zero is never.
	GiveUp int `json:"give_up,omitempty"`
	// RetryEvery, if set, is the pause after a refusal. RetryFor, if set, is for how long a customer who is only ever refused goes on.
	RetryEvery time.Duration `json:"retry_every,omitempty"`
	RetryFor   time.Duration `json:"retry_for,omitempty"`

	// Past is how many bytes of bookings each of the first PastRoutes routes is given,
	// through the API, before the load begins. If PastRoutes is zero, all are.
	Past       int  `json:"past"`
	PastRoutes int  `json:"past_routes,omitempty"`
	Revisit    bool `json:"revisit,omitempty"` // the sailings of earlier runs count as old ones
	// OldShare is the share of a route's reads, and of its new customers, that turn to its past.
	OldShare float64 `json:"old_share"`
	// OldRate is how many more calls a second go to each route that has a past, and
	// OldWrites the share of those that are writes.
	OldRate   float64 `json:"old_rate,omitempty"`
	OldWrites float64 `json:"old_writes,omitempty"`

	// Awake, unless 0, is how many of the first routes get the load. The next Sleepers get sailings
	// and a past, and are then left alone. The nth of those has an nth of SleeperPast.
	Awake       int `json:"awake,omitempty"`
	Sleepers    int `json:"sleepers,omitempty"`
	SleeperPast int `json:"sleeper_past,omitempty"`

	Connections int                `json:"connections"` // of HTTP/1.1
	HTTP        httpclient.Version `json:"http"`
	Part        Part               `json:"part"`
	// MaxLag is how late the generator may be with one try in a hundred. By default it
	// is a second, which will do for a run that tests promises and not speed.
	MaxLag time.Duration `json:"max_lag"`
	// Drain is how long waiting calls are still retried once the load has ended: 30 s by default.
	Drain time.Duration `json:"drain"`

	floods bool // so the day has no bursts, and the shops are Flooded
}

func (w Workload) withDefaults() Workload {
	w.Profile = cmp.Or(w.Profile, Light)
	w.MaxLag = cmp.Or(w.MaxLag, time.Second)
	w.Drain = cmp.Or(w.Drain, patience)
	return w
}

// Check returns an error if a value is out of range.
func (w Workload) Check() error {
	switch {
	case w.Profile != "" && w.Profile != Heavy && w.Profile != Light:
		return fmt.Errorf("the profile must be %s or %s", Heavy, Light)
	case !(w.Rate >= 0 && w.OldRate >= 0 && w.Orders >= 0 && w.Rate+w.OldRate+w.Orders > 0):
		return errors.New("the rate, the rate of old calls or that of orders must be positive, and none negative")
	case w.Orders > 0 && w.Part.Of > 1:
		return errors.New("orders span routes, and so need one generator")
	case !(w.ReadsPerWrite >= 0 && w.Zipf >= 0) || min(w.GiveUp, w.Past, w.PastRoutes, w.Awake, w.Sleepers, w.Feed) < 0 || min(w.MaxLag, w.RetryEvery, w.RetryFor) < 0:
		return errors.New("no count or exponent may be negative")
	case !isShare(w.OldShare) || !isShare(w.OldWrites) || !isShare(w.Echoes):
		return errors.New("a share must be between 0 and 1")
	case w.Details < 0 || w.Details > workload.MaxDetails:
		return fmt.Errorf("details take at most %d bytes", workload.MaxDetails)
	case w.HTTP < 0 || w.HTTP > 2:
		return errors.New("the HTTP version must be 1 or 2, or 0 for both")
	case w.Sleepers > 0 && (w.Awake == 0 || w.Part.Of > 1):
		return errors.New("sleepers need a number of routes that are awake, and one generator")
	case w.Connections < 4:
		return errors.New("there must be at least 4 connections")
	}
	return nil
}

func isShare(f float64) bool { return 0 <= f && f <= 1 }
