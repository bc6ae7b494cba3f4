package backup

import (
	"bytes"
	"slices"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/members"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/store"
)

// A record is what a dump has shown of one partition. The running cluster cannot say that: a
// record may have refilled since the dump's moment, and a read of its head shows no lost value.
type record struct {
	intactHead bool          // its newest value reads back, and does not say that the record is lost
	flawed     bool          // a value of its log or of a table is lost, spoilt or missing
	awaits     *group.Record // the one that it has yet to inherit from, in a move
	items      []store.Item  // only of the catalog's copy
}

// dumpRecords are those of one dump, by partition.
type dumpRecords map[string]record

// note takes in an item. A log's values come last, and in order.
func (all dumpRecords) note(partition string, it store.Item) {
	r := all[partition]
	r.flawed = r.flawed || string(it.Value) == store.LostValue
	if ofLog, intact := records.JudgeItem(partition, it); ofLog {
		r.intactHead, r.awaits = intact, records.Awaited(partition, it)
	}
	if partition == catalog.CopyPartition {
		r.items = append(r.items, store.Item{Key: bytes.Clone(it.Key), Value: bytes.Clone(it.Value)})
	}
	all[partition] = r
}

// listedIn returns the catalog and its entries, as the copies in some dumps have them.
func (m *Manifest) listedIn(dumps []dumpRecords) (own group.Group, _ []catalog.Entry) {
	var items []store.Item
	for _, d := range dumps {
		items = append(items, d[catalog.CopyPartition].items...)
	}
	return catalog.OwnInCopies(m.Cluster, items), catalog.InCopies(items)
}

// retireHealed counts a dead machine's shard as gone, if nothing needs it. A restore then needs no machine for it.
//
// The groups were listed after the dumps' moment, and much may have been healed in between. So the dumps have a say too.
func (m *Manifest) retireHealed(listed []members.Shard, groups []group.Group, dumps []dumpRecords) {
	_, entries := m.listedIn(dumps)
	for i := range entries {
		entries[i].Leftovers = nil // the copies hear late that a move has ended, and the records know better
	}
	//guard:backup-retires-no-shard-that-its-dumps-need entries => nil
	needed := catalog.Needed(entries)
	for _, d := range dumps {
		for _, r := range d {
			if r.awaits != nil {
				needed[r.awaits.Shard]++
			}
		}
	}
	for n, s := range listed {
		used := needed[n] > 0 || slices.ContainsFunc(groups, func(g group.Group) bool { return slices.Contains(g.Shards, n) })
		switch {
		case !s.Dead || n >= len(m.Shards) || m.Shards[n].Host == "":
		case m.Shards[n].Down && !used:
			m.Shards[n].Host = ""
		case !m.Shards[n].Down && m.Shards[n].Dump == nil:
			m.Shards[n].Dead = true
		}
	}
}

// LeaveOutDead counts the shards that are Dead as gone, if the machines of a restore have no room for them, and returns
// those. The caller must see that the table's copy needs none of them.
func (m *Manifest) LeaveOutDead(hosts []string) (gone []int) {
	if hosts == nil || m.checkHosts(hosts) == nil {
		return nil
	}
	for n := range m.Shards {
		if s := &m.Shards[n]; s.Dead {
			s.Host, s.Down, gone = "", true, append(gone, n)
		}
	}
	return gone
}

// liveGroups returns the catalog and the routes that it lists.
func liveGroups(own group.Group, entries []catalog.Entry) []group.Group {
	return append([]group.Group{own}, catalog.Groups(entries, catalog.Live)...)
}

// noteStopped adds to m.Lost the groups that might not come back from the dumps.
func (m *Manifest) noteStopped(groups []group.Group, dumps []dumpRecords) {
	for _, g := range groups {
		if m.stopped(g, dumps) && !slices.Contains(m.Lost, g.Name) {
			m.Lost = append(m.Lost, g.Name)
		}
	}
}

// noteUnfinished adds to m.Lost the routes that are in a succession, and have a shard that is left out. That may
// hold the only good log, and a restored cluster would finish the succession without it, and ask nobody.
func (m *Manifest) noteUnfinished(entries []catalog.Entry) {
	isLeftOut := func(shard int) bool { return shard >= len(m.Shards) || m.Shards[shard].Down }
	for _, e := range entries {
		//guard:backup-of-a-succession-needs-all-its-shards e.Succeeding() => false
		if e.Succeeding() && slices.ContainsFunc(e.Shards, isLeftOut) && !slices.Contains(m.Lost, e.Name) {
			m.Lost = append(m.Lost, e.Name)
		}
	}
}

// stopped reports whether a group might wait for its disks after a restore. A lost table
// counts as a lost log does, since the peers may have lost the same one, or have other snapshots.
func (m *Manifest) stopped(g group.Group, dumps []dumpRecords) bool {
	lost := 0
	for _, n := range g.Nodes() {
		if g.Shard(n) >= len(m.Shards) {
			lost++
			continue
		}
		s, r := m.Shards[g.Shard(n)], dumps[g.Shard(n)][g.Partition(n)]
		//guard:backups-lost-values-count-against-it (!r.intactHead || r.flawed) => !r.intactHead
		if s.Down || s.Dump != nil && (!r.intactHead || r.flawed) {
			lost++
		}
	}
	return lost >= g.Quorum()
}
