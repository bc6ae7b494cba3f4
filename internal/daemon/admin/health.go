package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/keeper"
	"github.com/ferrybook/mayfly/internal/platform"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

func (s *Server) gatherSummaries(ctx context.Context) []reply[keeper.Summary] {
	// A paused keeper must not use up the patience of a view built on this one.
	ctx, cancel := context.WithTimeout(ctx, patience/2)
	defer cancel()
	summaries, _ := askAll(ctx, s.roll, s.servers(topology.Keeper), s.keepers.Summary)
	return summaries
}

var errNoList = errors.New("the list of routes cannot be read")

// checkReady returns nil if every route is known to be served. It is the one verdict on the cluster:
// /healthz, `mayfly status` and the live page pass only if it does.
func (s *Server) checkReady(ctx context.Context) error {
	_, err := s.checkServing(ctx)
	return err
}

// checkServing is checkReady, and also returns what the keepers said. One that does not answer
// matters only until the others have taken over its routes. But it takes half of a check's
// patience, so no check may ask twice.
func (s *Server) checkServing(ctx context.Context) ([]reply[keeper.Summary], error) {
	c := s.cluster.Load().catalog
	if err := c.Refresh(ctx); errors.Is(err, catalog.ErrUnfounded) {
		return nil, fmt.Errorf("%w: the log of its first shard's machine says what that waits for", catalog.ErrUnfounded)
	} else if err != nil {
		return nil, errNoList
	}
	if !s.made.Load() && len(c.Unused(s.Routes)) > 0 {
		return nil, errors.New("the routes are being created")
	}
	s.made.Store(true)
	groups := c.Listed().Count(catalog.Pending, catalog.Live)
	summaries, err := s.summaries.get(ctx)
	beats, serving, ready := 0, 0, err == nil
	for _, r := range summaries {
		beats, serving, ready = beats+r.value.Buckets, serving+r.value.Serving, ready && r.value.Ready
	}
	all := beats >= group.Buckets && serving >= groups
	if s.lacksAKeepersWord(summaries) && ready {
		u, _ := s.unspoken.get(ctx)
		all = u.all
	}
	if !ready || !all {
		err := fmt.Errorf("%d of %d routes are known to be serving", min(serving, groups), groups)
		if s.MaxRoutes > 0 && !s.sleepy.Load() && c.Listed().Routes() > s.MaxRoutes { // they were made with --idle-after, or on a larger machine
			err = fmt.Errorf("%w, and %w", err, TooManyRoutes(s.MaxRoutes))
		}
		return nil, err
	}
	return summaries, s.checkMeans(ctx, summaries)
}

// means is what the servers say of themselves.
type means struct {
	servers  serverStates
	boots    map[string]store.Boot // as in doubts; only where routes sleep
	programs programs              // likewise
}

func (s *Server) gatherMeans(ctx context.Context) (m means) {
	ctx, cancel := context.WithTimeout(ctx, 2*patience/5) // a silent keeper may have had half
	defer cancel()
	var aside sync.WaitGroup
	kinds := []topology.Kind{topology.Store, topology.Mailbox, topology.Gateway}
	if s.sleepy.Load() {
		kinds = append(kinds, topology.Launcher)
		aside.Go(func() { m.boots = s.askDoubts(ctx, s.roll).boots })
		aside.Go(func() { m.programs, _ = s.askPrograms(ctx, s.roll, (*platform.Client).Program) })
	}
	m.servers = s.askServers(ctx, s.roll, kinds...)
	aside.Wait()
	return m
}

// checkMeans looks for what no keeper can know: see diagnose.
func (s *Server) checkMeans(ctx context.Context, summaries []reply[keeper.Summary]) error {
	m, _ := s.means.get(context.WithoutCancel(ctx))
	if lacking := m.servers.lacking(); lacking != nil {
		return fmt.Errorf("no %s works", lacking[0])
	}
	if m.servers.lacks(topology.Launcher) && someSleep(summaries) {
		return errors.New("no launcher works, so no route that sleeps can be woken")
	}
	servers := serverStates{topology.Store: slices.Clone(m.servers[topology.Store])}
	for n := range servers[topology.Store] {
		if restartedUnseen(n, m.boots, summaries) {
			servers[topology.Store][n].working = false
		}
	}
	down := 0
	for c, groups := range s.Catalog().Listed().Cohorts(catalog.Live) {
		if !servers.canStore(c.Shards()) {
			down += groups
		}
	}
	switch {
	case down > 0:
		return fmt.Errorf("%d routes are not known to have most of their shards", down)
	case !m.servers.canStore(s.Catalog().Group().Shards):
		return errors.New("the catalog of routes lacks most of its shards")
	case someSleep(summaries) && len(m.programs) > 0:
		return s.checkPrograms(ctx, m.programs)
	}
	return nil
}

// probe is a command that the catalog refuses. Like any other, it is answered
// only once a majority has stored it, the first time and every time; and having
// one ID, it leaves one answer behind however often it is sent.
var probe = mail.Request{Verb: mail.Write, Command: state.Command{Scope: "health", ID: "probe"}}

// checkHealth returns nil if a write commits now, and every route's leader says
// that its own do. A command that makes a state machine panic stops no route, but it
// is a fault that no retry will mend, so it counts too.
func (s *Server) checkHealth(ctx context.Context) error {
	if _, err := s.GroupClient.Do(ctx, s.cluster.Load().catalog.Group(), probe); err != nil {
		return errors.New("a test write did not commit")
	}
	summaries, err := s.checkServing(ctx)
	for _, r := range summaries {
		if r.value.Panicking > 0 {
			return errors.New("a command has lately made a state machine panic")
		}
	}
	return err
}

// maxReasons is for how many routes /healthz says why they do not serve.
const maxReasons = 3

// reasonsFor returns what /healthz adds to a failure. Reasons name routes and
// may quote a request's ID, so only an administrator gets them.
func (s *Server) reasonsFor(security auth.Security) func(*http.Request) string {
	return func(r *http.Request) string {
		if !security.Gate().Admit(httpjson.Bearer(r)).Has(auth.Admin) || !httpjson.Authorized(security, r) {
			return ""
		}
		routes, _ := s.routes.get(r.Context())
		down, warnings := routes.troubles()
		if len(down) == 0 {
			down = warnings
		}
		if len(down) > maxReasons {
			down = append(down[:maxReasons], "`mayfly status` has the rest")
		}
		return strings.Join(append([]string{""}, down...), ". ")
	}
}
