package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/keeper"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A keeper whose short letters reach the other keepers holds on to its groups, even if its answers reach no admin port.
// Nobody then speaks for those groups, so they are asked themselves.

const (
	// takeoverTime is more than the keepers need to share out the groups of one that has died.
	takeoverTime = 5 * time.Second
	// mostUnspoken bounds the reads of one check.
	mostUnspoken = 1000
)

// lacksAKeepersWord reports whether the keepers that answer have long had only some of the buckets. Sleepers have one keeper, and are not to be woken.
func (s *Server) lacksAKeepersWord(summaries []reply[keeper.Summary]) bool {
	buckets := 0
	for _, r := range summaries {
		buckets += r.value.Buckets
	}
	if buckets == 0 || buckets >= group.Buckets || s.sleepy.Load() {
		s.unspokenSince.Store(nil)
		return false
	}
	s.unspokenSince.CompareAndSwap(nil, new(time.Now()))
	since := s.unspokenSince.Load()
	return since != nil && time.Since(*since) >= takeoverTime
}

// unspoken is what the groups that no keeper reports have said.
type unspoken struct {
	serving []group.Group
	all     bool // that is all of them, and the others serve too
}

func (s *Server) gatherUnspoken(ctx context.Context) (u unspoken) {
	ctx, cancel := context.WithTimeout(ctx, patience/2)
	defer cancel()
	reported, _, _ := s.askKeepers(ctx, s.roll, "")
	groups := append(s.Catalog().Known(catalog.Pending, catalog.Live), s.Catalog().Group())
	groups = slices.DeleteFunc(groups, func(g group.Group) bool { r := reported[g.Number]; return r.Serving && r.ID == g.ID.String() })
	if len(groups) > mostUnspoken {
		return u
	}
	answered := make([]bool, len(groups))
	var reads sync.WaitGroup
	for i, g := range groups {
		if _, isDown := reported[g.Number]; !isDown {
			reads.Go(func() { // a page beyond the log's end is short, and takes a leader with its majority
				o, err := s.GroupClient.Do(ctx, g, mail.Request{Verb: mail.History, From: 1 << 62, Limit: 1})
				answered[i] = err == nil && o.Status == state.Decided
			})
		}
	}
	reads.Wait()
	for i, g := range groups {
		if answered[i] {
			u.serving = append(u.serving, g)
		}
	}
	u.all = len(u.serving) == len(groups)
	return u
}

// addTo describes the groups that serve.
func (u unspoken) addTo(routes map[group.Number]Route) {
	for _, g := range u.serving {
		if _, reported := routes[g.Number]; !reported {
			r := unstaffed(g)
			r.Serving, r.Trouble = true, ""
			for i := range r.Nodes {
				r.Nodes[i].Trouble = unreported
			}
			routes[g.Number] = r
		}
	}
}
