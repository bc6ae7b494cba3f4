package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/daemon/trust"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/quorum"
	"github.com/ferrybook/mayfly/internal/records"
)

// A Trust says which disks are trusted until their shards restart, and what for. It answers TrustPath.
type Trust struct {
	Trusted []string `json:"trusted"` // shards
	Without []string `json:"without"` // likewise
	// Routes names those that go on without them. The list of routes is shown as "$catalog". While that waits, there may be more.
	Routes []string `json:"routes"`
	// Stuck names those that have too few records left to go on.
	Stuck []string `json:"stuck,omitempty"`
	Risk  string   `json:"risk"`

	most quorum.Trust
}

var risks = map[quorum.Trust]string{
	quorum.InPairs: "If two of these disks have gone back unnoticed" + whatIsLost,
	quorum.Alone:   "If even one of these disks has gone back unnoticed" + whatIsLost,
}

const whatIsLost = ", as after a revert to a snapshot or a failover to a copy that lags, acknowledged writes may be lost for good, and seats sold twice."

// add takes in one round's plan.
func (t *Trust) add(p trust.Plan) {
	t.Routes, t.Stuck = nil, nil
	for _, g := range p.Stuck {
		t.Stuck = append(t.Stuck, g.Name)
	}
	for _, g := range p.GoOn {
		t.Routes = append(t.Routes, g.Name)
	}
	for number := range p.Warrants {
		t.Trusted = append(t.Trusted, topology.ID(topology.Store, number))
	}
	t.Without = append(t.Without, shardIDs(p.Without)...)
	for _, names := range []*[]string{&t.Trusted, &t.Without} {
		slices.SortFunc(*names, func(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) })
		*names = slices.Compact(*names)
	}
	t.most = max(t.most, p.Trust)
	t.Risk = risks[t.most]
}

func shardIDs(numbers []int) (ids []string) {
	for _, n := range numbers {
		ids = append(ids, topology.ID(topology.Store, n))
	}
	return ids
}

// whyStuck says what a group lacks.
func (c rollCall) whyStuck(g group.Group) string {
	inv := c.Inventories[slices.IndexFunc(c.Inventories, func(inv records.Inventory) bool { return inv.Group.ID == g.ID })]
	var lacks []string
	for i, r := range inv.Records {
		number := g.Shards[i]
		id := topology.ID(topology.Store, number)
		switch vigil, waits := c.Vigils[number]; {
		case waits && slices.ContainsFunc(vigil.Shards, func(seed int) bool { return !c.Absent[seed] }):
			lacks = append(lacks, id+" waits for the `up` of a seed whose shard still answers")
		case waits && vigil.Lost:
			lacks = append(lacks, id+" is empty or behind")
		case waits:
		case r.New():
			lacks = append(lacks, fmt.Sprintf("its record on %s has yet to come from %s", id, topology.ID(topology.Store, r.Replaces.Shard)))
		case c.Absent[number] || r.Condition == records.Unreachable:
			lacks = append(lacks, id+" is silent or full")
		case r.Condition != records.Intact:
			lacks = append(lacks, fmt.Sprintf("its record on %s is %s", id, r.Condition))
		}
	}
	return fmt.Sprintf("%s needs %d of its %d records whole, and %s. Bring those back, or see \"Recover from lost disks\" in the manual", g.Name, g.Quorum(), g.Size(), strings.Join(lacks, ", "))
}

const mendAwaited = "start the machines that are down, with their disks, and make room on a disk that is full. To go on without them, see `mayfly trust-disks` " +
	"(\"A restart beside a dead or full shard\" in the runbook)"

// blameAwaited adds the shards for which restarted ones wait, at their gates or in their rejoins.
func (o *Outage) blameAwaited(down []Route, servers serverStates) {
	awaited := map[int]bool{}
	for _, r := range down {
		for _, number := range r.shards {
			if r.waits && !servers.works(number) {
				awaited[number] = true
			}
		}
	}
	for _, s := range servers[topology.Store] {
		if s.vigil != nil {
			delete(awaited, s.Number)
			for _, number := range s.vigil.Shards {
				awaited[number] = true
			}
		}
	}
	if len(awaited) > 0 {
		o.Causes = append(o.Causes, "shards have restarted, and cannot show that their disks are not old ones without "+shardNames(awaited))
		o.addRemedy(mendAwaited)
	}
}
