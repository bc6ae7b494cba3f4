package main

import (
	"context"
	_ "embed"

	"github.com/jackc/pgx/v5"

	"github.com/ferrybook/mayfly/ferrybook/client"
)

//go:embed schema.sql
var schema string

func follow(ctx context.Context, db *pgx.Conn, api *client.Client) error {
	// A follower that was killed may still have a commit under way. Its session holds this lock until
	// that is over, so the positions that are read next are final. A second follower waits here too.
	if _, err := db.Exec(ctx, `SELECT pg_advisory_lock(hashtext('mybookings'))`); err != nil {
		return err
	}
	if _, err := db.Exec(ctx, schema); err != nil {
		return err
	}
	var after map[string]string
	if err := db.QueryRow(ctx, `SELECT json_object_agg(route, position) FROM routes`).Scan(&after); err != nil {
		return err
	}
	for update, err := range api.Follow(ctx, client.Feed{After: after}) {
		if err != nil {
			return err
		}
		// A batch is one transaction.
		if err := db.SendBatch(ctx, statements(update)).Close(); err != nil {
			return err
		}
	}
	return nil
}

// statements store an update's changes and its position.
func statements(u client.Update) *pgx.Batch {
	b := new(pgx.Batch)
	if u.Reset || u.Deleted {
		b.Queue(`DELETE FROM routes WHERE route = $1`, u.Route)
	}
	if u.Deleted {
		return b
	}
	b.Queue(`INSERT INTO routes VALUES ($1, $2) ON CONFLICT (route) DO UPDATE SET position = $2`, u.Route, u.Position)
	for _, c := range u.Changes {
		switch {
		case c.Booking != nil:
			b.Queue(`INSERT INTO bookings VALUES ($1, $2, $3, $4, $5, $6)
				ON CONFLICT (route, sailing, booking) DO UPDATE SET latest = $5, history = bookings.history || $6`,
				u.Route, c.Sailing, c.Booking.Name, []byte(c.Booking.Customer), c.Booking, []string{string(c.Booking.State)})
		case c.Timetable != nil:
			b.Queue(`INSERT INTO sailings VALUES ($1, $2, $3) ON CONFLICT (route, sailing) DO UPDATE SET timetable = $3`,
				u.Route, c.Sailing, c.Timetable)
		case c.Retired:
			b.Queue(`DELETE FROM bookings WHERE route = $1 AND sailing = $2`, u.Route, c.Sailing)
			b.Queue(`DELETE FROM sailings WHERE route = $1 AND sailing = $2`, u.Route, c.Sailing)
		}
	}
	return b
}
