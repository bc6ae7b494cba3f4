package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/records"
)

// These two checks are of the machine that is asked, and need no token. See journal/decisions/kubernetes.md.
const (
	LivePath         = "/livez"
	MachineReadyPath = "/readyz/machine"
)

// Probe answers with the outcome of a check, whose errors anyone may read.
func Probe(word string, check func(context.Context) error) http.Handler {
	return strictly(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if why := check(r.Context()); why != nil {
			httpjson.Refuse(w, http.StatusServiceUnavailable, "not_"+word, why.Error())
			return
		}
		httpjson.Answer(w, map[string]bool{word: true})
	}))
}

// MachineReady returns nil if this machine has done all that it can do by itself: its gateways answer, and since
// it joined, each of its records has caught up, or waits for other machines. So a round of restarts that goes
// by it keeps every route's margin, and no outage takes away the gateways.
func (s *Server) MachineReady(ctx context.Context) error {
	verdict, err := s.gateways.get(ctx)
	if err != nil || verdict != nil || s.back.Load() {
		return errors.Join(err, verdict)
	}
	// A look at many records may outlast the probe that began it, and then answers the next.
	look := s.looks.DoChan("", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Minute)
		defer cancel()
		return nil, s.checkBack(ctx)
	})
	select {
	case outcome := <-look:
		return outcome.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *Server) checkOwnGateways(ctx context.Context) error {
	for _, server := range s.Topology().On(s.Host) {
		if server.Kind != topology.Gateway {
			continue
		}
		if _, err := s.askServer(ctx, server); err != nil {
			return errors.New("a gateway of this machine does not answer")
		}
	}
	return nil
}

// checkBack is the part of MachineReady that has to pass only once.
func (s *Server) checkBack(ctx context.Context) error {
	own := s.Topology().ShardsOn(s.Host)
	if len(own) == 0 {
		return nil
	}
	servers := s.askServers(ctx, s.roll, topology.Store)
	for _, n := range own {
		if n >= len(servers[topology.Store]) || !servers[topology.Store][n].answered {
			return errors.New("a shard of this machine does not answer")
		}
	}
	list := s.Catalog()
	if !servers.canStore(list.Group().Shards) {
		return nil // it waits for other machines
	}
	groups := []group.Group{list.Group()}
	listing, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	unlisted := list.Refresh(listing)
	if unlisted == nil {
		isElsewhere := func(g group.Group) bool {
			return !slices.ContainsFunc(own, func(n int) bool { return slices.Contains(g.Shards, n) })
		}
		groups = append(groups, slices.DeleteFunc(slices.Clone(list.Known(catalog.Live)), isElsewhere)...)
	}
	inventories, err := records.Inspect(ctx, s.Shards, groups...)
	if err != nil {
		return errors.New("this machine's records cannot be read")
	}
	if unlisted != nil {
		if hasTrustedMajority(inventories[0], servers) {
			return errNoList
		}
		return nil // the catalog waits for other machines
	}
	if n := lagging(inventories, own, servers); n > 0 {
		return fmt.Errorf("%d of this machine's records have yet to catch up", n)
	}
	s.back.Store(true)
	return nil
}

// lagging counts the records on some shards that have not caught up, although the rest of their group allows it.
func lagging(inventories []records.Inventory, shards []int, servers serverStates) (n int) {
	for _, inv := range inventories {
		for _, r := range inv.Records {
			if slices.Contains(shards, inv.Group.Shard(r.Node)) && !isCaughtUp(r) && !r.Closed() && hasTrustedMajority(inv, servers) {
				n++
			}
		}
	}
	return n
}

func isCaughtUp(r records.Record) bool { return r.Condition == records.Intact && r.Trusted() }

// hasTrustedMajority counts a record that a working shard has not shown, since that fault may be this machine's.
func hasTrustedMajority(inv records.Inventory, servers serverStates) bool {
	n := 0
	for _, r := range inv.Records {
		if isCaughtUp(r) || r.Condition == records.Unreachable && servers.works(inv.Group.Shard(r.Node)) {
			n++
		}
	}
	return n >= inv.Group.Quorum()
}
