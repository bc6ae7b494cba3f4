package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/base/text"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
)

func statusCommand() *cobra.Command {
	var port adminPort
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "status [ROUTE]",
		Short: "Show routes, leaders, terms, incarnations and worker ages",
		Long: `Show every route of a running cluster, or one route's nodes in detail. If a route
or the catalog cannot be served, it says why and what to do, and exits with 1.
Without --json, routes that sleep are only counted, and so are any beyond 5,000.
The admin port's token, if it has one, is taken from MAYFLY_ADMIN_TOKEN.`,
		Example: "  mayfly status\n  mayfly status route-1\n  mayfly status --admin keeper1:8081 --json",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var view admin.Table = new(admin.Routes)
			path, outagePath := "/v1/routes", admin.OutagePath
			if len(args) == 1 {
				view, path = new(admin.Route), path+"/"+url.PathEscape(args[0])
				outagePath += "?route=" + url.QueryEscape(args[0])
			} else if !asJSON {
				path = admin.StatusPath
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), 30*time.Second)
			defer cancel()
			outage, err := lastingOutage(ctx, &port, outagePath)
			if err != nil {
				return err
			}
			if err := port.call(ctx, http.MethodGet, path, nil, view); err != nil {
				return err
			}
			err = printView(cmd.OutOrStdout(), view, asJSON)
			if traffic := new(admin.Traffic); err == nil && len(args) == 0 && !asJSON {
				if err = port.call(ctx, http.MethodGet, admin.TrafficPath, nil, traffic); err == nil {
					err = traffic.WriteTable(cmd.OutOrStdout())
				}
			}
			if err == nil && outage.Down != "" {
				err = errors.New(outage.String())
			}
			return err
		},
	}
	port.addFlags(cmd)
	// --json is for scripts, and is off because people read the text more easily. It has no gain to measure, and no
	// journal entry.
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func printView(w io.Writer, view admin.Table, asJSON bool) error {
	if !asJSON {
		return view.WriteTable(w)
	}
	enc := text.NewJSONEncoder(w)
	enc.SetIndent("", "  ")
	return enc.Encode(view)
}

// lastingOutage gives an election the time to end, since some route is often in one.
func lastingOutage(ctx context.Context, port *adminPort, path string) (admin.Outage, error) {
	for end := time.Now().Add(2 * time.Second); ; clock.Sleep(ctx, 250*time.Millisecond) {
		var outage admin.Outage
		err := port.call(ctx, http.MethodGet, path, nil, &outage)
		if err != nil || outage.Down == "" || time.Now().After(end) {
			return outage, err
		}
	}
}

// An adminPort is how a command reaches a running cluster.
type adminPort struct{ addr, caFile string }

func (p *adminPort) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&p.addr, "admin", "127.0.0.1:8081", "`address` of the cluster's admin port")
	cmd.Flags().StringVar(&p.caFile, "ca", "", "use TLS, and trust this `file` (ca.pem in the cluster's folder)")
}

func (p *adminPort) call(ctx context.Context, method, path string, in, out any) error {
	security, err := auth.FromEnv("MAYFLY_ADMIN_TOKEN")
	if err != nil {
		return err
	}
	if p.caFile != "" {
		pem, err := text.ReadFile(p.caFile)
		if err != nil {
			return err
		}
		security.CA = string(pem)
	}
	client, err := httpjson.NewClient(security)
	if err != nil {
		return err
	}
	defer client.Close()
	if err := client.Wary().Do(ctx, method, p.addr, path, in, out); err != nil {
		return fmt.Errorf("ask the cluster at --admin %s: %w%s", p.addr, err, statusHint(err))
	}
	return nil
}

// statusHint says what to try after the admin port has refused a call.
func statusHint(err error) string {
	p, refused := errors.AsType[*httpjson.Problem](err)
	switch {
	case refused && p.Status == http.StatusUnauthorized:
		return "\nSet MAYFLY_ADMIN_TOKEN to the cluster's."
	case refused && p.Status == http.StatusBadRequest && p.Code == "": // how a TLS port answers plain HTTP
		return "\nIf it runs with --tls, give --ca the ca.pem in its data folder."
	case errors.As(err, new(net.Error)):
		return "\nStart `mayfly up` there, or give --admin another of the cluster's machines."
	}
	return ""
}
