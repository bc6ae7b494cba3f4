package admin

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/base/strict"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/keeper"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

// Most of a cluster's routes may be asleep. The view of the routes holds those only as numbers, and describes
// them one at a time to a caller who asks for all. So it does with a crowd that no keeper has reported on.

// shownByStatus is the most routes that `mayfly status` prints, and that a view describes without a keeper's word.
const shownByStatus = 5000

// StatusPath is the view that `mayfly status` prints.
var StatusPath = fmt.Sprint("/v1/routes?limit=", shownByStatus)

// leftOut is the routes that a view has not described.
type leftOut struct {
	list    *catalog.List
	numbers []group.Number // in order
	asleep  group.Numbers  // no keeper has reported on the rest
	sleepy  bool           // as in Config
	doubts  doubts
}

func (l leftOut) describe(n group.Number) Route {
	e := l.list.Get(n)
	if !l.asleep.Has(n) || e.Stage != catalog.Live {
		r := describeListed(e)
		if l.sleepy && e.Stage == catalog.Live {
			r.Trouble += ", or it sleeps and has yet to be tried"
		}
		return r
	}
	r := sleeper(e.Group)
	l.doubts.mark(r)
	return r
}

// sleeper describes a group that is asleep. It counts as serving, since its next call wakes it.
func sleeper(g group.Group) Route {
	r := unstaffed(g)
	r.Serving, r.Asleep, r.Trouble = true, true, ""
	for i, n := range g.Nodes() {
		r.Nodes[i].Role, r.Nodes[i].partition = Asleep, g.Partition(n)
	}
	return r
}

// restartedUnseen reports whether a shard has another boot than that for which a keeper counts sleepers as serving.
func restartedUnseen(shard int, boots map[string]store.Boot, summaries []reply[keeper.Summary]) bool {
	boot := boots[topology.ID(topology.Store, shard)]
	return boot != 0 && slices.ContainsFunc(summaries, func(r reply[keeper.Summary]) bool {
		return r.value.Asleep > 0 && shard < len(r.value.Boots) && r.value.Boots[shard] != boot
	})
}

func someSleep(summaries []reply[keeper.Summary]) bool {
	return slices.ContainsFunc(summaries, func(r reply[keeper.Summary]) bool { return r.value.Asleep > 0 })
}

// sleepersTroubles returns a sentence for each shard whose trouble no sleeper has a worker to report.
func (d doubts) sleepersTroubles(list *catalog.List, summaries []reply[keeper.Summary]) (troubles []string) {
	if !someSleep(summaries) {
		return nil
	}
	var used []int
	for c := range list.Cohorts(catalog.Live) {
		used = append(used, c.Shards()...)
	}
	slices.Sort(used)
	for _, n := range slices.Compact(used) {
		switch id := topology.ID(topology.Store, n); {
		case slices.Contains(d.silent, id):
			troubles = append(troubles, id+" does not answer, so its records of sleepers have yet to be checked")
		case restartedUnseen(n, d.boots, summaries):
			troubles = append(troubles, id+" has restarted, and its records of sleepers have yet to be checked")
		}
	}
	return troubles
}

// addAll takes in the routes that keepers have described, and accounts for the rest of the list.
func (v *Routes) addAll(routes map[group.Number]Route) {
	left, unheard := &v.leftOut, 0
	for n := range left.list.Existing {
		switch _, described := routes[n]; {
		case described:
		case !left.asleep.Has(n) && unheard < shownByStatus:
			routes[n], unheard = left.describe(n), unheard+1
		default:
			left.numbers = append(left.numbers, n)
			v.Counts.add(Route{Serving: left.asleep.Has(n), Asleep: left.asleep.Has(n)})
		}
	}
	for _, n := range slices.Sorted(maps.Keys(routes)) {
		v.add(routes[n])
	}
}

func (c *Counts) add(r Route) {
	c.Routes++
	if r.Serving {
		c.Serving++
	}
	if r.Asleep {
		c.Asleep++
	}
	if r.urgency() == troubled {
		c.Troubled++
	}
}

// The urgencies of routes, in the order in which they are shown if not all can be.
const (
	down = iota
	troubled
	well
)

func (r Route) urgency() int {
	switch {
	case !r.Serving:
		return down
	case slices.ContainsFunc(r.Nodes, func(n Node) bool { return n.Trouble != "" }), r.Messages.troubles() != nil:
		return troubled
	}
	return well
}

// Head returns the view with at most so many routes, and none that sleeps. It keeps first those that are down, and then those in trouble.
func (v Routes) Head(limit int) Routes {
	if len(v.Routes) > limit {
		v.Routes = slices.SortedStableFunc(slices.Values(v.Routes), func(a, b Route) int { return a.urgency() - b.urgency() })[:limit]
		slices.SortFunc(v.Routes, func(a, b Route) int { return cmp.Compare(a.number, b.number) })
	}
	return v
}

// all yields every route, in order of number.
func (v Routes) all(yield func(Route) bool) {
	for described, left := v.Routes, v.leftOut.numbers; len(described)+len(left) > 0; {
		var r Route
		if len(left) == 0 || len(described) > 0 && described[0].number < left[0] {
			r, described = described[0], described[1:]
		} else {
			r, left = v.leftOut.describe(left[0]), left[1:]
		}
		if !yield(r) {
			return
		}
	}
}

// standIns returns one route for all those that are left out and alike in their state and shards.
func (l leftOut) standIns() (routes []Route) {
	type likeness struct {
		asleep  bool
		stage   catalog.Stage
		machine string
		shards  [group.MaxNodes]int
		size    int
	}
	places := map[likeness]int{}
	for _, n := range l.numbers {
		e := l.list.Get(n)
		like := likeness{asleep: l.asleep.Has(n), stage: e.Stage, machine: e.Machine, size: e.Size()}
		copy(like.shards[:], e.Shards)
		if i, found := places[like]; found {
			routes[i].others++
		} else {
			places[like], routes = len(routes), append(routes, l.describe(n))
		}
	}
	return routes
}

func (s *Server) getRoutes(w http.ResponseWriter, r *http.Request) {
	query := strict.ParseQuery(r.URL.RawQuery)
	limit := query.Number("limit")
	if query.Err != nil {
		httpjson.Refuse(w, http.StatusBadRequest, "bad_request", query.Err.Error())
		return
	}
	switch view, err := s.routes.get(r.Context()); {
	case err != nil: // the caller has gone
	case query.Has("limit"):
		httpjson.Answer(w, view.Head(int(limit)))
	default:
		view.stream(w)
	}
}

// stream answers with every route, which may be 70 MB.
func (v Routes) stream(w http.ResponseWriter) {
	const opening = `{"routes":[`
	w.Header().Set("Content-Type", "application/json")
	out := bufio.NewWriterSize(w, 64<<10)
	defer out.Flush()
	out.WriteString(opening)
	comma := ""
	for r := range v.all {
		text, _ := json.Marshal(r) // which has only strings and numbers
		out.WriteString(comma)
		if _, err := out.Write(text); err != nil {
			return
		}
		comma = ","
	}
	v.Routes = []Route{}
	rest, _ := json.Marshal(v)
	out.Write(append(bytes.TrimPrefix(rest, []byte(opening)), '\n'))
}
