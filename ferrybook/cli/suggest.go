package cli

import (
	"context"
	"strings"

	"github.com/ferrybook/mayfly/ferrybook/client"
)

const (
	maxSuggestions = 1000
	lookBack       = 5000 // log entries
)

// Sailings suggests the sailings whose names start with prefix.
func Sailings(ctx context.Context, route client.Route, prefix string) (names []string) {
	for l, err := range route.Sailings(ctx, prefix) {
		if err != nil || !strings.HasPrefix(l.Name, prefix) || len(names) == maxSuggestions {
			break
		}
		names = append(names, l.Name)
	}
	return names
}

// Bookings suggests a sailing's recent bookings, each with a tab and its seats.
func Bookings(ctx context.Context, route client.Route, sailing string) (names []string) {
	now, err := route.Sailing(sailing).Seats(ctx)
	if err != nil {
		return nil
	}
	for e, err := range route.Log(ctx, now.Index-min(now.Index, lookBack)) {
		if err != nil || e.Index > now.Index {
			break
		}
		if e.Sailing == sailing && e.Op == "hold" && e.Code == "" {
			names = append(names, e.Booking+"\t"+seats(e.Seats))
		}
	}
	return names
}
