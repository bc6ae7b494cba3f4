package main

import (
	"context"
	"fmt"
	"io"

	"github.com/jackc/pgx/v5"
)

// show prints a customer's bookings on every route, one JSON object a line.
func show(ctx context.Context, db *pgx.Conn, customer string, out io.Writer) error {
	rows, _ := db.Query(ctx, `
		SELECT json_build_object('route', route, 'sailing', sailing, 'timetable', timetable, 'booking', latest, 'history', history)::text
		FROM bookings LEFT JOIN sailings USING (route, sailing)
		WHERE customer = $1 ORDER BY route, sailing, booking`, []byte(customer))
	var line string
	_, err := pgx.ForEachRow(rows, []any{&line}, func() error {
		_, err := fmt.Fprintln(out, line)
		return err
	})
	return err
}
