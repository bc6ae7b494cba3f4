package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A Search asks which sailings of up to 100 routes are selling, and have room. Only Routes is required.
type Search struct {
	Routes []string
	// They depart from From up to but not at To. If either is set, no sailing without a departure is found.
	From, To time.Time
	Count    int // of seats
	Take     Amounts
}

// An Offer is a sailing that a search has found. Its Place is in its own route's log.
type Offer struct {
	Route   string `json:"route"`
	Sailing string `json:"sailing"`
	Place
	DepartsAt *Time           `json:"departs_at,omitempty"`
	Seats     int             `json:"seats"`
	Free      int             `json:"free"`
	Pools     map[string]Pool `json:"pools,omitempty"`
}

// Availability is what a search has found.
type Availability struct {
	Sailings []Offer `json:"sailings"` // by departure, route and name, with the undated last
	// Unavailable names the routes that did not answer in time. Some or all of their sailings are missing.
	Unavailable []string `json:"unavailable,omitempty"`
}

// Search returns all the pages of a search.
func (c *Client) Search(ctx context.Context, s Search) (Availability, error) {
	type page struct {
		Availability
		Next string `json:"next"`
	}
	var take []string
	for _, pool := range slices.Sorted(maps.Keys(s.Take)) {
		take = append(take, fmt.Sprint(pool, ":", s.Take[pool]))
	}
	if slices.ContainsFunc(slices.Concat(s.Routes, take), func(name string) bool { return strings.Contains(name, ",") }) {
		return Availability{}, invalid("no route or pool has a comma in its name")
	}
	var all Availability
	for _, routes := range batches(s.Routes) {
		for next := ""; ; {
			p, err := read[page](ctx, c, "/v1/availability"+query("routes", strings.Join(routes, ","), "from", millis(s.From), "to", millis(s.To),
				"count", strconv.Itoa(s.Count), "take", strings.Join(take, ","), "cursor", next))
			if err != nil {
				return Availability{}, err
			}
			all.Sailings, all.Unavailable = append(all.Sailings, p.Sailings...), append(all.Unavailable, p.Unavailable...)
			if next = p.Next; next == "" {
				break
			}
		}
	}
	slices.SortStableFunc(all.Sailings, func(a, b Offer) int { return cmp.Compare(a.departure(), b.departure()) })
	slices.Sort(all.Unavailable)
	all.Unavailable = slices.Compact(all.Unavailable)
	return all, nil
}

// batches returns the routes in order, and in two halves if their names would not leave enough of a request's 8 KiB.
func batches(routes []string) [][]string {
	routes = slices.Compact(slices.Sorted(slices.Values(routes)))
	if half := len(routes) / 2; half > 0 && len(strings.Join(routes, ",")) > 4<<10 {
		return [][]string{routes[:half], routes[half:]}
	}
	return [][]string{routes}
}

func (o Offer) departure() Time { return *cmp.Or(o.DepartsAt, new(Time(math.MaxInt64))) }

func millis(t time.Time) string {
	if t.IsZero() {
		return ""
	}
	return strconv.FormatInt(t.UnixMilli(), 10)
}
