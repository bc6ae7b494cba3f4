package backup

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/keeper/provision"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

// A record is what a dump has shown of one partition. The running cluster cannot say that: a
// record may have refilled since the dump's moment, and a read of its head shows no lost value.
type record struct {
	intactHead bool // its newest value reads back, and does not say that the record is lost
	lostValue  bool // of its log, or of a table
}

// records are those of one dump, by partition.
type records map[string]record

// note takes in an item. A log's values come last, and in order.
func (all records) note(partition string, it store.Item) {
	r := all[partition]
	r.lostValue = r.lostValue || string(it.Value) == store.LostValue
	if ofLog, intact := provision.JudgeItem(partition, it); ofLog {
		r.intactHead = intact
	}
	all[partition] = r
}

// liveGroups returns the catalog and the routes that it lists.
func liveGroups(own group.Group, entries []catalog.Entry) []group.Group {
	return append([]group.Group{own}, catalog.Groups(entries, catalog.Live)...)
}

// noteStopped adds to m.Lost the groups that might not come back from the dumps.
func (m *Manifest) noteStopped(groups []group.Group, dumps []records) {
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
func (m *Manifest) stopped(g group.Group, dumps []records) bool {
	lost := 0
	for _, n := range g.Nodes() {
		if g.Shard(n) >= len(m.Shards) {
			lost++
			continue
		}
		s, r := m.Shards[g.Shard(n)], dumps[g.Shard(n)][g.Partition(n)]
		//guard:backups-lost-values-count-against-it (!r.intactHead || r.lostValue) => !r.intactHead
		if s.Down || s.Dump != nil && (!r.intactHead || r.lostValue) {
			lost++
		}
	}
	return lost >= g.Quorum()
}
