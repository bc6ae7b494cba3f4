package admin

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/keeper"
)

// unreported is the trouble of a route that no keeper speaks for.
const unreported = "no keeper has reported on it"

// nodeTrouble puts a node's cause into a sentence.
func nodeTrouble(n keeper.NodeView) string {
	shard := topology.ID(topology.Store, n.Shard)
	switch n.Cause {
	case keeper.Unheard:
		return "its reports no longer reach the keeper"
	case keeper.Trouble:
		return n.Trouble
	case keeper.ShardSilent:
		return shard + " does not answer its writes"
	case keeper.Crashing:
		return "its workers die as soon as they start, or never start (see the launchers' logs)"
	case keeper.NoLauncher:
		return "it has no worker, and no launcher answers"
	case keeper.NoWorker:
		return "it is waiting for a worker"
	case keeper.Suspect:
		return "its record on " + shard + " is suspect until it has caught up, which takes a majority of trusted records, or every shard"
	case keeper.Starting:
		return "its worker is reading its record"
	}
	return ""
}

// routeTrouble says why a group does not serve: first as a whole, and then node
// by node.
func routeTrouble(g keeper.GroupView) string {
	var whole string
	switch {
	case g.Serving:
		return ""
	case g.Cause == keeper.NoPlace:
		return "it waits for a place, since as many routes as may be awake are in use"
	case g.Cause == keeper.Unheard:
		whole = "no recent news (look at the mailbox servers, or NATS)"
	case g.Voters < g.Quorum():
		whole = fmt.Sprintf("no quorum: %d of %d nodes can vote", g.Voters, g.Size())
	case g.Cause == keeper.NoLeader:
		whole = "no leader, though a majority can vote (if this lasts, look at the mailbox servers)"
	case g.Leader == 0:
		whole = "no leader"
	case g.Cause == keeper.NoCommit:
		whole = fmt.Sprintf("node %d leads, but its writes do not commit", g.Leader)
	default:
		whole = fmt.Sprintf("node %d leads, but does not serve", g.Leader)
	}
	troubles := make([]string, len(g.Nodes))
	for i, n := range g.Nodes {
		troubles[i] = nodeTrouble(n)
	}
	clauses := append([]string{whole}, byNode(troubles)...)
	if waitsForEveryShard(g) {
		clauses = append(clauses, "if this lasts, make room on a shard that is full, and start one that is down: "+
			"with its disk, or empty if that is gone for good; or else see `mayfly trust-disks` (\"A restart beside a dead or full shard\" in the runbook)")
	}
	return strings.Join(clauses, "; ")
}

// waitsForEveryShard reports whether a majority of a group's nodes are up, and too many of those
// are suspects. A node that has a trouble of its own to tell knows better what to do.
func waitsForEveryShard(g keeper.GroupView) bool {
	suspects := 0
	for _, n := range g.Nodes {
		switch n.Cause {
		case keeper.Trouble, keeper.Unheard:
			return false
		case keeper.Suspect:
			suspects++
		}
	}
	return g.Voters < g.Quorum() && g.Voters+suspects >= g.Quorum()
}

// byNode takes each node's trouble, and returns a clause for each different one
// that names the nodes which have it.
func byNode(troubles []string) (clauses []string) {
	for i, trouble := range troubles {
		if trouble == "" || slices.Index(troubles, trouble) < i {
			continue
		}
		var nodes []string
		for j, other := range troubles {
			if other == trouble {
				nodes = append(nodes, strconv.Itoa(j+1))
			}
		}
		noun := "node "
		if len(nodes) > 1 {
			noun = "nodes "
		}
		clauses = append(clauses, noun+strings.Join(nodes, ", ")+": "+trouble)
	}
	return clauses
}

// troubles returns a line for each thing that is wrong: the catalog and the
// routes that do not serve first, and then the nodes of routes that do.
func (v Routes) troubles() (down, warnings []string) {
	if v.Trouble != "" {
		down = append(down, v.Trouble)
	}
	warnings = slices.Clone(v.ShardTroubles)
	if v.SweepTrouble != "" {
		warnings = append(warnings, v.SweepTrouble)
	}
	for _, r := range v.groups() {
		switch line := r.troubleLine(); {
		case line == "":
		case r.Serving:
			warnings = append(warnings, line)
		default:
			down = append(down, line)
		}
	}
	return down, warnings
}

// troubleLine says what is wrong with a route, or nothing if all is well.
func (r Route) troubleLine() string {
	if !r.Serving {
		return r.Route + " is not serving: " + r.Trouble
	}
	troubles := make([]string, len(r.Nodes))
	for i, n := range r.Nodes {
		troubles[i] = n.Trouble
	}
	clauses := append(byNode(troubles), r.Messages.troubles()...)
	if clauses == nil {
		return ""
	}
	return r.Route + " is serving, but " + strings.Join(clauses, "; ")
}
