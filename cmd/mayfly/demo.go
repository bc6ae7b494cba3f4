package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/ferrybook/mayfly/client"
	"github.com/ferrybook/mayfly/internal/cluster"
)

// bookFirstSeat is `up --demo`: it sells one seat, and says how to book the next.
func bookFirstSeat(ctx context.Context, w io.Writer, info cluster.Info) error {
	const route, name = "route-1", "morning"
	token, curl := os.Getenv(cluster.EnvToken), "curl"
	if token != "" {
		curl += ` -H "Authorization: Bearer $` + cluster.EnvToken + `"`
	}
	if info.CA != "" {
		curl += " --cacert " + info.CA
		os.Setenv("SSL_CERT_FILE", info.CA)
	}
	api, err := client.New(client.Config{Gateways: []string{info.Listen}, Token: token})
	if err != nil {
		return err
	}
	defer api.Close()

	sailing := api.Route(route).Sailing(name)
	if _, err := sailing.Open(ctx, 500); err != nil && !errors.Is(err, client.ErrSailingExists) {
		return err
	}
	held, err := sailing.Hold(ctx, client.Hold{Count: 1, Customer: "ada"})
	if err != nil {
		return err
	}
	sold, err := sailing.Sell(ctx, held.Name)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(w, `
Sold seat %d on the %s sailing of %s to %s, at index %d. Book another:

  %s -H 'Idempotency-Key: %s' -d '{"count":1,"customer":"grace"}' %s/v1/routes/%s/sailings/%s/bookings

Run that twice and she still has one seat. Ctrl-C stops the cluster.
`, sold.Seats[0], name, route, sold.Customer, sold.Index, curl, strings.ToLower(rand.Text()[:8]), info.Listen, route, name)
	return err
}
