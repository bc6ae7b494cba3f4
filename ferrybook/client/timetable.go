package client

import (
	"context"
	"net/http"
	"unicode/utf8"
)

// Amounts has a number for each of some pools, by name. A pool is stock that is
// counted and not numbered, such as cabins, or centimetres of lane.
type Amounts map[string]int64

// A Pool is how much there is of one, and how much of that is neither held nor sold.
type Pool struct {
	Size int64 `json:"size"`
	Free int64 `json:"free"`
}

// A Timetable is what a sailing is opened with. Only Seats is required.
type Timetable struct {
	Seats     int     `json:"seats"`
	Pools     Amounts `json:"pools,omitempty"` // their sizes
	DepartsAt *Time   `json:"departs_at,omitempty"`
	Details   string  `json:"details,omitempty"`
}

// Schedule is [Sailing.Open] for a sailing with pools, a departure or details.
func (s Sailing) Schedule(ctx context.Context, t Timetable, options ...Option) (Place, error) {
	if !utf8.ValidString(t.Details) {
		return Place{}, errDetails()
	}
	return write[Place](ctx, s, http.MethodPut, "", t, options)
}

// An Alteration has what is to change in a sailing. What is nil stays.
type Alteration struct {
	Seats     *int    `json:"seats,omitzero"`
	Pools     Amounts `json:"pools,omitzero"` // the sizes of those to set or add
	DepartsAt *Time   `json:"departs_at,omitzero"`
	Details   *string `json:"details,omitzero"`
	Selling   *bool   `json:"selling,omitzero"`
}

// Alter changes the sailing, all or nothing. It takes nothing away that is held or sold: see [ErrInUse].
func (s Sailing) Alter(ctx context.Context, a Alteration, options ...Option) (Place, error) {
	if a.Details != nil && !utf8.ValidString(*a.Details) {
		return Place{}, errDetails()
	}
	return write[Place](ctx, s, http.MethodPatch, "", a, options)
}

// IfEmpty has the route refuse [Sailing.Cancel] or [Sailing.Retire] if anything is held or sold, and
// Retire also if the sailing is the home of a sold journey. No other write takes it.
func IfEmpty() Option {
	return func(r *request) { r.path += "?if_empty=true" }
}

// Cancel releases all the sailing's holds and refunds all its sales, in one step that cannot be undone.
func (s Sailing) Cancel(ctx context.Context, options ...Option) (Place, error) {
	return write[Place](ctx, s, http.MethodPost, "/cancel", nil, options)
}
