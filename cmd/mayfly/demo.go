package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/daemon"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
)

// bookFirstSeat is `up --demo`: it sells one seat, and says how to book the next.
func bookFirstSeat(ctx context.Context, w io.Writer, info daemon.Info) error {
	const route, name = "route-1", "morning"
	security, err := auth.FromEnv(daemon.EnvToken)
	if err != nil {
		return err
	}
	cfg, curl := client.Config{Gateways: []string{info.Listen}, Token: security.Token}, "curl -s"
	if cfg.Token != "" {
		curl += ` -H "Authorization: Bearer $` + daemon.EnvToken + `"`
	}
	if info.CA != "" {
		curl += " --cacert " + filepath.Join(info.Data, datadir.CAFile)
		trust, err := auth.Security{CA: info.CA}.ClientTLS()
		if err != nil {
			return err
		}
		cfg.HTTP = &http.Client{Transport: &http.Transport{TLSClientConfig: trust}}
	}
	api, err := client.New(cfg)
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
