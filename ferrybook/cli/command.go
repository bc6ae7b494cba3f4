package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
)

// A counter is what the booking commands share: their flags, and once one runs,
// what its arguments name.
type counter struct {
	Printer
	config client.Config
	key    string

	api     *client.Client
	route   client.Route
	sailing client.Sailing
	booking string
}

// command completes cmd, whose Use names its arguments: ROUTE, and perhaps
// SAILING and a booking or a journey. One in brackets may be left out.
func (c *counter) command(cmd *cobra.Command, run func(ctx context.Context, args []string) error) *cobra.Command {
	wanted := strings.Fields(cmd.Use)[1:]
	gateways := strings.Split(cmp.Or(os.Getenv("MAYFLY_GATEWAY"), "127.0.0.1:8080"), ",")
	cmd.Flags().StringSliceVar(&c.config.Gateways, "gateway", gateways, "`URLs` of the booking API (MAYFLY_GATEWAY); its token is MAYFLY_TOKEN")
	cmd.Flags().DurationVar(&c.config.Patience, "timeout", 15*time.Second, "how long to keep trying")
	// --json is for scripts, and is off because people read the text more easily. It has no gain to measure, and no
	// journal entry.
	cmd.Flags().BoolVar(&c.JSON, "json", false, "print answers and refusals as JSON, one a line")
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if len(args) > len(wanted) || len(args) < len(wanted)-strings.Count(cmd.Use, "[") {
			return fmt.Errorf("%s takes %s. For example:\n%s", cmd.Name(), strings.Join(wanted, " "), cmd.Example)
		}
		return nil
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var once sync.Once
		c.config.Retrying = func(err error) { once.Do(func() { cmd.PrintErrf("mayfly: %v; retrying\n", err) }) }
		c.Out = cmd.OutOrStdout()
		if err := checkZone(); err != nil {
			return err
		}
		names, err := c.connect(args)
		if err != nil {
			return err
		}
		return c.Failure(run(cmd.Context(), args), names[0], names[1])
	}
	cmd.ValidArgsFunction = func(cmd *cobra.Command, args []string, prefix string) ([]string, cobra.ShellCompDirective) {
		if len(args) >= len(wanted) {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		return c.suggest(cmd.Context(), args, prefix), cobra.ShellCompDirectiveNoFileComp
	}
	return cmd
}

// write is command for one that writes.
func (c *counter) write(cmd *cobra.Command, run func(ctx context.Context, args []string, key ...client.Option) error) *cobra.Command {
	cmd.Flags().StringVar(&c.key, "key", "", "idempotency key: with the same one, the write takes effect once (default random)")
	return c.command(cmd, func(ctx context.Context, args []string) error {
		if cmd.Flags().Changed("key") {
			return run(ctx, args, client.WithKey(c.key))
		}
		return run(ctx, args)
	})
}

func (c *counter) connect(args []string) (names [3]string, err error) {
	security, err := auth.FromEnv("MAYFLY_TOKEN")
	if err != nil {
		return names, err
	}
	c.config.Token = security.Token
	api, err := client.New(c.config)
	if err != nil {
		return names, err
	}
	copy(names[:], args)
	c.api, c.route = api, api.Route(names[0])
	c.sailing, c.booking = c.route.Sailing(names[1]), names[2]
	return names, nil
}

// suggest completes the argument after args, if the cluster answers at once.
func (c *counter) suggest(ctx context.Context, args []string, prefix string) []string {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if _, err := c.connect(args); err != nil {
		return nil
	}
	switch len(args) {
	case 0:
		return routeNames(ctx, "127.0.0.1:8081")
	case 1:
		return Sailings(ctx, c.route, prefix)
	}
	return Bookings(ctx, c.route, args[1])
}

// routeNames asks the admin port in its usual place: the booking API has no list of routes.
// The user has not named that address, and anyone may listen there, so it is sent no token.
func routeNames(ctx context.Context, address string) (names []string) {
	api, err := httpjson.NewClient(auth.Security{})
	var list admin.Routes
	if err != nil || api.Get(ctx, address, "/v1/routes", &list) != nil {
		return nil
	}
	for _, r := range list.Routes {
		if catalog.ValidName(r.Route) {
			names = append(names, r.Route)
		}
	}
	return names
}
