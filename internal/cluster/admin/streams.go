package admin

import (
	"errors"
	"net/http"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/streams"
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
