// Mybookings copies the feed into PostgreSQL, each change exactly once, and answers "my bookings" from there.
//
//	export DATABASE_URL=postgres://localhost/shop
//	mybookings follow http://127.0.0.1:8080 [GATEWAY...]
//	mybookings show CUSTOMER
//
// It sends MAYFLY_TOKEN if that is set. Follow exits at an error, and may be killed at any
// time: start it again, and it goes on from what it has stored.
package main

import (
	"context"
	"errors"
	"log"
	"os"

	"github.com/jackc/pgx/v5"

	"github.com/ferrybook/mayfly/ferrybook/client"
)

func main() {
	if err := run(context.Background(), os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, args []string) error {
	url := os.Getenv("DATABASE_URL")
	if url == "" || !(len(args) >= 2 && args[0] == "follow" || len(args) == 2 && args[0] == "show") {
		return errors.New("set DATABASE_URL, and run `mybookings follow GATEWAY...` or `mybookings show CUSTOMER`")
	}
	db, err := pgx.Connect(ctx, url)
	if err != nil {
		return err
	}
	defer db.Close(ctx)
	if args[0] == "show" {
		return show(ctx, db, args[1], os.Stdout)
	}
	api, err := client.New(client.Config{Gateways: args[1:], Token: os.Getenv("MAYFLY_TOKEN"), Retrying: func(err error) { log.Print(err) }})
	if err != nil {
		return err
	}
	defer api.Close()
	return follow(ctx, db, api)
}
