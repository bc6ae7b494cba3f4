package bench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// A Target is a running cluster.
type Target struct {
	Admin    string   // host:port
	Gateways []string // all that the admin port lists, by default
	Routes   int      // route-1 to route-N; all that there are, by default

	AdminSecurity, BookingSecurity auth.Security

	Fleet *spawn.Fleet // the cluster's machines, if this process started several

	IdleAfter time.Duration // its --idle-after, if that is known

	cluster *spawn.Cluster // if this process started it
	admin   *httpjson.Client
}

// Connect fills in the defaults.
func (t *Target) Connect(ctx context.Context) (err error) {
	if t.admin, err = httpjson.NewClient(t.AdminSecurity); err != nil {
		return err
	}
	t.admin = t.admin.Wary()
	if t.Routes == 0 {
		if t.Routes, err = t.countRoutes(ctx); err != nil {
			return err
		}
	}
	if len(t.Gateways) == 0 {
		if t.Gateways, err = t.findGateways(ctx); err != nil {
			return err
		}
	}
	return t.checkClear(ctx)
}

// checkClear fails if the load would send its token in the clear to a gateway that speaks TLS.
func (t *Target) checkClear(ctx context.Context) error {
	if t.BookingSecurity.Token == "" || t.BookingSecurity.CA != "" {
		return nil
	}
	anyone, _ := httpjson.NewClient(auth.Security{}) // only an authority could be wrong
	defer anyone.Close()
	for _, address := range t.Gateways {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		p, refused := errors.AsType[*httpjson.Problem](anyone.Get(ctx, address, "/v1/", nil))
		if cancel(); refused && p.Status == 400 {
			return fmt.Errorf("the gateway at %s speaks TLS: give --ca the ca.pem in the cluster's data folder", address)
		}
	}
	return nil
}

func routeName(n int) string { return fmt.Sprintf("route-%d", n) }

func (t *Target) countRoutes(ctx context.Context) (n int, err error) {
	routes, err := t.View(ctx)
	exists := map[string]bool{}
	for _, r := range routes {
		exists[r.Route] = true
	}
	for exists[routeName(n+1)] {
		n++
	}
	if err == nil && n == 0 {
		err = errors.New("the cluster has no route-1")
	}
	return n, err
}

func (t *Target) findGateways(ctx context.Context) (addresses []string, err error) {
	gateways, err := t.Processes(ctx, admin.KindGateway)
	for _, g := range gateways {
		if host, port, _ := net.SplitHostPort(g.Address); host == "" || net.ParseIP(host).IsUnspecified() {
			g.Address = net.JoinHostPort(g.Host, port)
		}
		addresses = append(addresses, g.Address)
	}
	if err == nil && len(addresses) == 0 {
		err = errors.New("the cluster has no gateway")
	}
	return addresses, err
}

// Ask makes one call of the admin API. Either of in and out may be nil.
func (t *Target) Ask(ctx context.Context, method, path string, in, out any) error {
	ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	if err := t.admin.Do(ctx, method, t.Admin, path, in, out); err != nil {
		return fmt.Errorf("admin port: %s %s: %w", method, path, err)
	}
	return nil
}

// Safety puts a question to the cluster. The answer may take as long as a scrub.
func (t *Target) Safety(ctx context.Context, q admin.Question) (answer admin.Safety, err error) {
	err = t.admin.Do(ctx, "POST", t.Admin, admin.SafetyPath, q, &answer)
	return answer, err
}

// View returns the routes and their nodes, and then any groups of streams.
func (t *Target) View(ctx context.Context) ([]admin.Route, error) {
	var view admin.Routes
	err := t.Ask(ctx, "GET", "/v1/routes", nil, &view)
	return append(view.Routes, view.StreamGroups...), err
}

// viewAwake is View without the routes that sleep, which may be far more.
func (t *Target) viewAwake(ctx context.Context) ([]admin.Route, error) {
	if t.IdleAfter == 0 {
		return t.View(ctx)
	}
	var view admin.Routes
	err := t.Ask(ctx, "GET", fmt.Sprint("/v1/routes?limit=", catalog.MaxRoutes), nil, &view)
	return view.Routes, err
}

// Processes returns the processes of one kind.
func (t *Target) Processes(ctx context.Context, kind string) (found []admin.Process, err error) {
	var all admin.Processes
	err = t.Ask(ctx, "GET", "/v1/processes", nil, &all)
	for _, p := range all.Processes {
		if p.Kind == kind {
			found = append(found, p)
		}
	}
	return found, err
}

// Totals returns what the cluster has used and done so far.
func (t *Target) Totals(ctx context.Context) (totals admin.Totals, err error) {
	err = t.Ask(ctx, "GET", "/v1/totals", nil, &totals)
	return totals, err
}

// Signal signals processes together, and returns those that it reached.
func (t *Target) Signal(ctx context.Context, signal admin.Signal, ids ...string) ([]string, error) {
	var done admin.Signalled
	err := t.Ask(ctx, "POST", "/v1/signals", admin.Signals{IDs: ids, Signal: signal}, &done)
	return done.Signalled, err
}

// Own returns the target for a cluster that this process started.
func Own(ctx context.Context, c *spawn.Cluster) (*Target, error) {
	t := &Target{Admin: c.Admin, cluster: c}
	if err := t.Secure(c.CA()); err != nil {
		return nil, err
	}
	return t, t.Connect(ctx)
}

// OwnFleet is Own for a cluster of many machines.
func OwnFleet(ctx context.Context, f *spawn.Fleet) (*Target, error) {
	t, err := Own(ctx, f.Front())
	if err == nil {
		t.Fleet = f
	}
	return t, err
}

// Secure gives the target the environment's tokens, and an authority to trust.
func (t *Target) Secure(ca string) error {
	var admin, booking error
	t.AdminSecurity, admin = auth.FromEnv("MAYFLY_ADMIN_TOKEN")
	t.BookingSecurity, booking = auth.FromEnv("MAYFLY_TOKEN")
	t.AdminSecurity.CA, t.BookingSecurity.CA = ca, ca
	return errors.Join(admin, booking)
}

// SlowDown multiplies the delay of a store shard's calls.
func (t *Target) SlowDown(ctx context.Context, shard string, factor float64) error {
	return t.Ask(ctx, "PUT", "/v1/processes/"+shard+"/slowdown", map[string]float64{"factor": factor}, nil)
}

// Rediscover finds the gateways again, after the cluster was restarted.
func (l *Load) Rediscover(ctx context.Context) error {
	addresses, err := l.target.findGateways(ctx)
	if err == nil {
		l.pool.Point(addresses)
		l.rediscovered.Store(&addresses)
	}
	return err
}

// IsLocal reports whether the admin port is on this machine.
func (t *Target) IsLocal() bool {
	host, _, _ := net.SplitHostPort(t.Admin)
	return auth.Loopback(host)
}
