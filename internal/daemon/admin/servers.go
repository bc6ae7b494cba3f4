package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/base/protocol"
	"github.com/ferrybook/mayfly/internal/base/rollcall"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/gateway"
	"github.com/ferrybook/mayfly/internal/platform"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/mailbox/mailserver"
)

// A serverState is what a server has just said of itself.
type serverState struct {
	topology.Server
	answered bool
	working  bool         // it can do its part
	trouble  string       // a sentence that begins with its ID, if anything is wrong
	remedy   string       // for that
	capacity int          // of a launcher
	full     bool         // of a shard's disk
	room     *shard.Room  // of a shard with a disk of its own
	vigil    *shard.Vigil // of a shard that waits for silent seeds
}

// serverStates has the servers of each kind that was asked, by number.
type serverStates map[topology.Kind][]serverState

// askServers asks every server of some kinds at once.
func (s *Server) askServers(ctx context.Context, roll *rollcall.Roll, kinds ...topology.Kind) serverStates {
	var (
		servers []topology.Server
		ids     []string
	)
	t := s.Topology()
	for _, k := range kinds {
		for _, server := range t.Servers[k] {
			servers, ids = append(servers, server), append(ids, server.ID())
		}
	}
	states := serverStates{}
	for i, r := range rollcall.Ask(ctx, roll, ids, func(ctx context.Context, i int) (serverState, error) { return s.askServer(ctx, servers[i]) }) {
		if r.Err != nil {
			r.Value = serverState{Server: servers[i]}
		}
		states[servers[i].Kind] = append(states[servers[i].Kind], r.Value)
	}
	for _, m := range t.List.Machines { // the map leaves out the gateways of dead machines, though they may be the only ones
		if numbers := m.Servers[topology.Gateway]; m.Dead && len(numbers) > 0 && len(t.Servers[topology.Gateway]) == 0 && slices.Contains(kinds, topology.Gateway) {
			states[topology.Gateway] = append(states[topology.Gateway], serverState{Server: topology.Server{Kind: topology.Gateway, Number: numbers[0], Host: m.Host}})
		}
	}
	return states
}

// askServer returns an error if the server does not answer.
func (s *Server) askServer(ctx context.Context, server topology.Server) (serverState, error) {
	state := serverState{Server: server, answered: true, working: !server.Gone()}
	if server.Gone() {
		return state, nil
	}
	var err error
	switch server.Kind {
	case topology.Store:
		var counters shard.Counters
		err = s.Control.Get(ctx, server.Control, shard.CountersPath, &counters)
		state.trouble, state.working = counters.Trouble, !counters.Unwritable
		if counters.FreeBytes != nil {
			state.room = &counters.Room
		}
		if counters.Unwritable {
			state.remedy, state.full = mendShards, counters.FreeBytes != nil
		}
	case topology.Launcher:
		var stats platform.Stats
		stats, err = platform.At(s.Control, server.Address).Stats(ctx)
		state.trouble, state.remedy, state.working, state.capacity = stats.Trouble, stats.Remedy, !stats.Unusable, stats.Capacity
	case topology.Mailbox:
		err = s.Control.Get(ctx, server.Control, mailserver.StatsPath, nil)
	case topology.Keeper:
		_, err = s.keepers.Summary(ctx, server.Control)
	case topology.Gateway:
		if err = s.Control.Get(ctx, server.Control, gateway.MailPath, &state.working); !state.working {
			state.trouble, state.remedy = "it reaches no mailbox server", "see that the gateway's machine can reach the mailbox servers' ports"
		}
	}
	switch problem, refused := errors.AsType[*httpjson.Problem](err); {
	case refused && problem.Code == shard.CodeStaysDown:
		state.trouble = server.ID() + " stays down: " + problem.Detail
		state.remedy = "give a shard that stays down the machines or the disk that it asks for, and never empty it (\"A shard stays down\" in the runbook)"
		if vigil := new(shard.Vigil); s.Control.Get(ctx, server.Control, shard.VigilPath, vigil) == nil {
			state.vigil = vigil
		}
	case refused || errors.As(err, new(*protocol.MismatchError)):
		state.trouble = fmt.Sprintf("%s on %s does not work with this machine: %v", server.ID(), server.Host, err)
		state.remedy = "give every machine the same release of `mayfly`, cluster file and secret"
	case err != nil:
		return serverState{}, err
	case state.trouble != "":
		state.trouble = server.ID() + ": " + state.trouble
	}
	state.working = state.working && err == nil
	return state, nil
}

// works reports whether a shard can take writes. One that this machine has yet to hear of cannot.
func (states serverStates) works(shard int) bool {
	return shard < len(states[topology.Store]) && states[topology.Store][shard].working
}

// roomOf is the one verdict on what a shard can be given. One that does not work has no room. It returns nil if there is no limit.
func (states serverStates) roomOf(n int) *shard.Room {
	if !states.works(n) {
		return &shard.Room{}
	}
	return states[topology.Store][n].room
}

// isLow reports whether a shard works, but a route that needs it for a majority takes no new data.
func (states serverStates) isLow(shard int) bool {
	room := states.roomOf(shard)
	return room != nil && room.Low
}

// whyNot says why a shard does not work.
func (states serverStates) whyNot(shard int) string {
	id := topology.ID(topology.Store, shard)
	if shard >= len(states[topology.Store]) {
		return id + " is not on this machine's list"
	}
	state := states[topology.Store][shard]
	if state.Gone() {
		return id + " has left the cluster"
	}
	return cmp.Or(state.trouble, id+" on "+state.Host+" does not answer")
}

// canStore reports whether a majority of a group's shards work.
func (states serverStates) canStore(shards []int) bool {
	working := 0
	for _, n := range shards {
		if states.works(n) {
			working++
		}
	}
	return working > len(shards)/2
}

// lacking returns the kinds that every call needs, and of which the cluster has servers, but none that works.
func (states serverStates) lacking() (kinds []topology.Kind) {
	for _, k := range []topology.Kind{topology.Keeper, topology.Mailbox, topology.Gateway} {
		if states.lacks(k) {
			kinds = append(kinds, k)
		}
	}
	return kinds
}

func (states serverStates) lacks(k topology.Kind) bool {
	return len(states[k]) > 0 && !slices.ContainsFunc(states[k], func(s serverState) bool { return s.working })
}
