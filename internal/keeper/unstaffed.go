package keeper

import (
	"maps"
	"slices"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/store"
)

// After its shards restart, a group needs a new term in every record. At full launchers it may have workers only for
// a majority. The keeper then stores the term in the other records, which is all that their workers were needed for.

// standInFor is how long a crew makes do with that. If it still does not serve, it needs those workers after all.
const standInFor = 5 * health.Tick

// checkUnstaffed is called at each tick.
func (k *Keeper) checkUnstaffed() {
	if !k.shortage.lasts(k.loop.Now()) || !k.judges() {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(k.crews)) {
		if c := k.crews[id]; !c.standingIn && c.suspect() {
			c.standingIn = true
			k.standIn(c, slices.Clone(c.groups))
		}
	}
}

// standIn does so for some of a crew's groups, a few at a time.
func (k *Keeper) standIn(c *crew, groups []*crewGroup) {
	const atOnce = 16
	groups = slices.DeleteFunc(groups, func(g *crewGroup) bool { return len(k.unstaffed(c, g)) == 0 })
	if len(groups) == 0 || !k.judges() {
		c.standingIn = false
		return
	}
	batch, p := groups[:min(len(groups), atOnce)], records.Provisioner{Loop: c.bucket.loop, Shards: k.opt.Shards}
	waiting := len(batch)
	for _, g := range batch {
		at := g.Group
		claimed := func(n group.Node, counter store.Incarnation) {
			if at.Record(n) == g.Record(n) {
				g.nodes[n-1].counter = max(g.nodes[n-1].counter, counter)
			}
		}
		p.RaiseTerms(at, k.unstaffed(c, g), claimed, func(done []group.Node) {
			g.stoodIn = 0
			for _, n := range done {
				g.stoodIn.Put(int(n-1), true)
			}
			if waiting--; waiting == 0 {
				k.standIn(c, groups[len(batch):])
			}
		})
	}
}

// unstaffed returns the nodes that have no place, if their group is down and has a majority of workers that wait to rejoin.
func (k *Keeper) unstaffed(c *crew, g *crewGroup) (nodes []group.Node) {
	staffed, suspect := 0, false
	for i, id := range g.Nodes() {
		switch n, s := &g.nodes[i], &c.slots[i]; {
		case k.shards.Shard(g.Shard(id)).Dead():
		case n.reachesShard():
			staffed, suspect = staffed+1, suspect || n.report.Suspect
		case s.keptOut(k.loop.Now(), health.Stall):
			nodes = append(nodes, id)
		}
	}
	if !suspect || staffed < g.Quorum() || !g.down() {
		return nil
	}
	return nodes
}
