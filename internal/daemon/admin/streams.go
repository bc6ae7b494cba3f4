package admin

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/streams"
	"github.com/ferrybook/mayfly/internal/streams/upkeep"
)

// CreateStreamGroups makes the groups of the streams, unless they exist. It is for gateways, at the first stream.
func (s *Server) CreateStreamGroups(w http.ResponseWriter, r *http.Request) {
	switch err := s.create(r.Context(), s.cluster.Load().catalog.Create, streams.Name, streams.GroupNames()); {
	case errors.Is(err, catalog.ErrFull):
		httpjson.Refuse(w, http.StatusConflict, "too_many_workers", err.Error()+": see --max-workers")
	case err != nil:
		httpjson.Refuse(w, http.StatusServiceUnavailable, "unavailable", err.Error())
	default:
		httpjson.Answer(w, struct{}{})
	}
}

// SweepsPath is where a machine says why its sweeps of the streams fail. The answer is empty if they do not.
const SweepsPath = "/v1/stream-sweeps"

// StreamSweeper returns a sweeper for a machine that has a keeper to run, and its handler of SweepsPath.
func (s *Server) StreamSweeper() (*upkeep.Sweeper, http.HandlerFunc) {
	sweeper := upkeep.Cluster{Catalog: s.Catalog(), GroupClient: s.GroupClient}.Sweeper()
	missing := sweeper.Idle
	var met sync.Map // by name. A group may have fallen asleep under version 1, whose chores do not wake it
	sweeper.Idle = func(ctx context.Context, name string) bool {
		if missing(ctx, name) {
			return true
		}
		if _, before := met.LoadOrStore(name, true); !before || !s.sleepy.Load() {
			return false
		}
		route, err := s.findRoute(ctx, name)
		return err == nil && route.Asleep
	}
	return sweeper, func(w http.ResponseWriter, _ *http.Request) {
		trouble := ""
		if err := sweeper.Trouble(); err != nil {
			trouble = err.Error()
		}
		httpjson.Answer(w, trouble)
	}
}

// askSweepers returns a sentence if some machine's sweeps fail.
func (s *Server) askSweepers(ctx context.Context) string {
	keepers := s.Topology().Hosts(topology.Keeper)
	machines := slices.DeleteFunc(s.machines(), func(p peer) bool { return !slices.Contains(keepers, p.name) })
	replies, _ := askAll(ctx, s.roll, machines, func(ctx context.Context, addr string) (trouble string, err error) {
		err = s.Control.Get(ctx, addr, SweepsPath, &trouble)
		return trouble, err
	})
	for _, r := range replies {
		if r.value != "" {
			return "the sweep that frees deleted streams is failing on " + r.from + ": " + r.value
		}
	}
	return ""
}

// add lists a group where it belongs.
func (v *Routes) add(r Route) {
	if group.BuiltIn(r.Route) {
		v.StreamGroups = append(v.StreamGroups, r)
	} else {
		v.Routes = append(v.Routes, r)
		v.Counts.add(r)
	}
}

// groups returns all that the view has described but the catalog.
func (v Routes) groups() []Route { return slices.Concat(v.Routes, v.StreamGroups) }

func countServing(routes []Route) (n int) {
	for _, r := range routes {
		if r.Serving {
			n++
		}
	}
	return n
}
