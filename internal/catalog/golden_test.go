package catalog

import (
	"maps"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
)

var pinnedEntry = Entry{
	Group: group.Group{ID: 0xb1b2b3b4b5b6b7b8, Name: "route-1", Number: 300, Shards: []int{7, 0, 130}, Machine: "ferrybook", Version: 6},
	Stage: Live, Revision: 1_800_000_000_000_005,
}

var pinnedSuccessor = Entry{
	Group: group.Group{ID: 0xc1c2c3c4c5c6c7c8, Name: "route-1", Number: 300, Shards: []int{7, 0, 130}, Machine: "ferrybook", Version: 6, Floor: 1 << 50, First: 3},
	Stage: Pending, Revision: 1_800_000_000_000_009,
	From: pinnedEntry.ID, Least: LogEnd{11, 800}, Source: &group.Source{Node: 2, Last: 900, LastTerm: 12, Term: 13, Digest: 0xd1d2d3d4d5d6d7d8},
	Predecessors: []Predecessor{
		{Group: pinnedEntry.Group, EndedAt: 1_800_000_000_000},
		{Group: group.Group{ID: 5, Name: "route-1", Number: 300, Shards: []int{1}, Machine: "ferrybook", Version: 7}, EndedAt: 1_800_000_000_001, Dropped: true},
	},
}

func TestFormatOfEntries(t *testing.T) {
	g := golden.Open(t, "entries")
	g.Unwritten("catalog.site.closed")
	machine := Deployment{Name: "ferrybook", Version: 6}
	sites := []site{{}, {host: 1}, {zone: 2, host: 2}, {host: 1, down: true}}
	golden.Format[creation]{Encode: creation.encode, Decode: decodeCreation}.
		Pin(g, "a creation", creation{replicas: 3, nodesPerWorker: 20, sites: sites, after: 9, machine: machine, seed: 77, names: []string{"a", "b"}})
	golden.Format[head]{Encode: head.encode, Decode: decodeHead}.
		Pin(g, "the head", head{revision: 4000, last: 300, crew: 15, shards: []int{2, 0, 1}, load: []int{200, 9, 8}})
	golden.Format[[]Deployment]{Encode: encodeDeployments, Decode: decodeDeployments}.Pin(g, "deployments", []Deployment{machine, {Name: "locks", Version: 1}})

	var stages []Entry
	for stage := Pending; stage <= Erased; stage++ {
		stages = append(stages, Entry{Group: pinnedEntry.Group, Stage: stage, Revision: pinnedEntry.Revision})
	}
	entries := golden.Format[[]Entry]{Encode: func(entries []Entry) []byte { return encodeEntries(entries...) }, Decode: decodeEntries}
	entries.Pin(g, "an entry at each stage", stages)
	entries.Pin(g, "a successor's entry", []Entry{pinnedSuccessor})
	golden.Format[creation]{Encode: creation.encode, Decode: decodeCreation}.
		Pin(g, "a creation of unused names", creation{replicas: 1, nodesPerWorker: 1, sites: sites, machine: machine, onlyNew: true, names: []string{"a"}})

	pruned := pinnedEntry
	pruned.Former = []group.ID{5, 6}
	entries.Pin(g, "an entry that has given up predecessors", []Entry{pruned})

	pruned.Era = 1 << 50
	entries.Pin(g, "an entry that was set back", []Entry{pruned})

	moved := pinnedEntry
	moved.Crew, moved.Moves = 200, 2
	entries.Pin(g, "an entry with its crew", []Entry{moved})
	golden.Format[creation]{Encode: creation.encode, Decode: decodeCreation}.
		Pin(g, "a creation over databases", creation{replicas: 3, nodesPerWorker: 20, crews: 4, databases: 3, sites: sites, machine: machine, seed: 77, names: []string{"a"}})
	golden.Format[creation]{Encode: creation.encode, Decode: decodeCreation}.
		Pin(g, "a creation in crews", creation{replicas: 3, nodesPerWorker: 20, crews: 4, sites: sites, after: 9, machine: machine, seed: 77, onlyNew: true, names: []string{"a"}})
	golden.Format[roster]{Encode: roster.encode, Decode: decodeRoster}.Pin(g, "a roster", roster{crew: 200, groups: 9, shards: []int{7, 0, 130}})
	golden.Format[repacking]{Encode: repacking.encode, Decode: decodeRepacking}.
		Pin(g, "a repacking", repacking{Packing{Most: 667, Crews: 3}, [][]mover{{{300, 2}, {4, 1}}, {{5, 0}}}})

	type decoded struct { // a Snapshot
		Catalog  group.ID
		Entries  []Entry
		Machines []Deployment
		Own      Entry
	}
	copies := golden.Format[decoded]{
		Encode: func(s decoded) []byte {
			var items golden.Table
			for _, it := range (Snapshot{s.Catalog, ListOf(s.Entries...), s.Machines, s.Own}).items() {
				items.Add(CopyPartition, it.Key, it.Value)
			}
			return items.Bytes()
		},
		Decode: func(sample []byte) (s decoded, _ error) {
			for _, row := range golden.ParseTable(sample) {
				part, err := openCopyItem(store.Item{Key: []byte(row[1]), Value: []byte(row[2])})
				if err != nil {
					return s, err
				}
				if len(part.Entries) > 0 && part.Entries[0].IsCatalog() {
					s.Own, part.Entries = part.Entries[0], part.Entries[1:]
				}
				s = decoded{max(s.Catalog, part.Catalog), append(s.Entries, part.Entries...), append(s.Machines, part.Machines...), s.Own}
			}
			return s, nil
		},
	}
	copies.Pin(g, "a shard's copy", decoded{Catalog: group.Catalog.ID, Entries: []Entry{pinnedEntry}})
	copies.Pin(g, "a copy that names its catalog", decoded{group.CatalogOf(pinnedCluster).ID, []Entry{pinnedSuccessor}, []Deployment{machine}, Entry{}})

	moving := pinnedSuccessor
	moving.Group, moving.Predecessors = moving.With(group.Record{Node: 2, Shard: 9, Born: 4}), slices.Clone(moving.Predecessors)
	moving.Planned, moving.Coming, moving.Joining = 6, group.Record{Node: 2, Shard: 11, Born: 5}, 3
	moving.Predecessors[0].Born[0], moving.Leftovers = 2, []Leftover{{8, group.Record{Node: 3, Shard: 12, Born: 1}}}
	entries.Pin(g, "an entry whose records move", []Entry{moving})
	moving.Rejoined = 2
	entries.Pin(g, "an entry whose node moves again", []Entry{moving})
	own := Entry{Group: group.CatalogOf(pinnedCluster).With(group.Record{Node: 2, Shard: 9, Born: 4}), Stage: Live, Revision: 7, Planned: 4}
	copies.Pin(g, "a copy of a catalog that has moved", decoded{Catalog: own.ID, Entries: []Entry{pinnedEntry}, Own: own})
}

const pinnedCluster = "abcdefghijklmnopqrst"

type pinnedCommand struct {
	op   op
	body []byte
}

// The log has a digest of what each command wrote. So what a command does, down to the
// choice of shards, is as much a format as its bytes are.
func TestFormatOfWhatCommandsDo(t *testing.T) {
	g := golden.Open(t, "machine")
	machine := Deployment{Name: "ferrybook", Version: 6}
	first := group.Group{ID: newID(77, 1), Name: "a", Number: 1, Shards: []int{0}}
	plain := []site{{host: 0}, {host: 0}, {host: 2}, {host: 2}, {host: 4}, {host: 5}, {host: 6}}
	in := func(zone, host int, down bool) site { return site{zone: zone, host: host, down: down} }
	zoned := []site{in(0, 0, false), in(0, 0, false), in(0, 2, true), in(0, 2, true), in(4, 4, false), in(4, 5, false), in(6, 6, false), in(6, 7, true)}
	commands := []pinnedCommand{
		{opCreate, creation{replicas: 3, nodesPerWorker: 2, sites: plain, machine: machine, seed: 77, names: []string{"a", "b", "c"}}.encode()[1:]},
		{opAdvance, encodeEntries(Entry{Group: first, Stage: Live})},
		{opReinstate, encodeEntries(pinnedEntry)},
		{opUpgrade, encodeDeployments([]Deployment{{Name: machine.Name, Version: 7}})},
		{opAdvance, encodeEntries(Entry{Group: first, Stage: Deleted})},
		{opCreate, creation{replicas: 5, nodesPerWorker: 2, sites: zoned, after: 400, machine: machine, seed: 78, names: []string{"a", "b", "d"}}.encode()[1:]},
		{opAdvance, encodeEntries(Entry{Group: first, Stage: Erased})},
	}
	pinRun(g, "version 1", "", commands)

	take := func(s step) pinnedCommand { return pinnedCommand{s.op, s.encode()[1:]} }
	at := func(stage Stage, id group.ID, floor uint64) pinnedCommand {
		e := Entry{Group: pinnedEntry.Group, Stage: stage}
		e.ID, e.Floor = id, floor
		return pinnedCommand{opAdvance, encodeEntries(e)}
	}
	var found codec.Writer
	found.Uint(1 << 50)
	found.Bytes(encodeDeployments([]Deployment{machine}))
	n, old := pinnedEntry.Number, pinnedEntry.ID
	commands = []pinnedCommand{
		at(Deleted, old, 0),
		{opImport, encodeEntries(pinnedEntry)},
		{opFound, found},
		take(step{op: opSucceed, number: n, id: old, from: old, least: pinnedSuccessor.Least, successor: 5}),
		take(step{op: opChoose, number: n, id: 5, source: *pinnedSuccessor.Source}),
		take(step{op: opChooseAgain, number: n, id: 5, successor: 6}),
		take(step{op: opChoose, number: n, id: 6}),
		at(Live, 6, 1),
		take(step{op: opUnlist, number: n, id: 5}),
		take(step{op: opDrop, number: n, id: old}),
	}
	pinRun(g, "a founding and a succession", pinnedCluster, commands)
	pinRun(g, "a deleted name", pinnedCluster, append(commands[1:3:3], at(Erased, old, 1<<51),
		pinnedCommand{opCreateNew, creation{replicas: 3, nodesPerWorker: 2, sites: plain, machine: machine, seed: 77, names: []string{"route-1", "b"}}.encode()[1:]}))

	pinRun(g, "a predecessor is given up", pinnedCluster, append(commands[1:8:8], take(step{op: opUnlistNoting, number: n, id: 5})))
	again := func(after group.Number) pinnedCommand {
		return pinnedCommand{opEnter, creation{replicas: 3, nodesPerWorker: 2, crews: 1, sites: plain, after: after, machine: machine, seed: uint64(after), names: []string{"route-1"}}.encode()[1:]}
	}
	pinRun(g, "a replaced successor is kept, and a creation is late", pinnedCluster, append(commands[1:3:3],
		take(step{op: opSucceedKeeping, number: n, id: old, from: old, least: pinnedSuccessor.Least, successor: 5}),
		take(step{op: opChoose, number: n, id: 5, source: *pinnedSuccessor.Source}),
		take(step{op: opChooseAgainKeeping, number: n, id: 5, successor: 6}),
		take(step{op: opDelete, number: n, id: old}),
		at(Deleted, 6, 1), again(n-1), again(n)))

	move := func(op op, number group.Number, r group.Record) pinnedCommand {
		var w codec.Writer
		moveStep{number, first.ID, r}.write(&w)
		return pinnedCommand{op, w}
	}
	pinRun(g, "moves", "", []pinnedCommand{
		{opEnter, creation{replicas: 3, nodesPerWorker: 2, crews: 1, sites: plain, machine: machine, seed: 77, names: []string{"a"}}.encode()[1:]},
		{opAdvance, encodeEntries(Entry{Group: first, Stage: Live})},
		move(opBeginMove, 1, group.Record{Node: 2, Shard: 8}),
		move(opCancelMove, 1, group.Record{Node: 2, Shard: 8, Born: 1}),
		move(opBeginMove, 1, group.Record{Node: 2, Shard: 9, Born: 1}),
		move(opSwitchMove, 1, group.Record{Node: 2, Shard: 9, Born: 2}),
		move(opFinishMove, 1, group.Record{Node: 2, Shard: 9, Born: 2}),
		move(opForget, 1, group.Record{Node: 2, Shard: 8, Born: 1}),
		move(opBeginMove, 0, group.Record{Node: 1, Shard: 8}),
		move(opSwitchMove, 0, group.Record{Node: 1, Shard: 8, Born: 1}),
	})
	pinRun(g, "a node moves again", "", []pinnedCommand{
		{opEnter, creation{replicas: 3, nodesPerWorker: 2, crews: 1, sites: plain, machine: machine, seed: 77, names: []string{"a"}}.encode()[1:]},
		{opAdvance, encodeEntries(Entry{Group: first, Stage: Live})},
		move(opBeginMove, 1, group.Record{Node: 2, Shard: 8}),
		move(opSwitchFrom, 1, group.Record{Node: 2, Shard: 8, Born: 1}),
		move(opFinishMove, 1, group.Record{Node: 2, Shard: 8, Born: 1}),
		move(opBeginMove, 1, group.Record{Node: 2, Shard: 9, Born: 1}),
		move(opSwitchFrom, 1, group.Record{Node: 2, Shard: 9, Born: 2}),
	})

	enter := func(crews int, sites []site, names ...string) pinnedCommand {
		return pinnedCommand{opEnter, creation{replicas: 3, nodesPerWorker: 2, crews: crews, sites: sites, machine: machine, seed: 77, names: names}.encode()[1:]}
	}
	pinRun(g, "machines", "", []pinnedCommand{
		enter(1, plain, "a"),
		{opMembers, storedMembers{1, []int{0, 2, 4}, []byte("list")}.encode()},
		{opMembers, storedMembers{1, nil, []byte("late")}.encode()},
		enter(1, plain, "b"),
		enter(1, plain[:5], "c"),
		move(opBeginMove, 1, group.Record{Node: 2, Shard: 2}),
	})
	pinRun(g, "a route is placed again", "", []pinnedCommand{
		enter(1, plain, "a"),
		take(step{op: opPlaceAgain, number: 1, id: first.ID, successor: 5, record: group.Record{Node: 2, Shard: 8}}),
		take(step{op: opPlaceAgain, number: 1, id: first.ID, successor: 6, record: group.Record{Node: 2, Shard: 9}}),
	})
	pinRun(g, "a successor is raised", "", []pinnedCommand{
		enter(1, plain, "a"),
		{opAdvance, encodeEntries(Entry{Group: first, Stage: Live})},
		{opUpgrade, encodeDeployments([]Deployment{{machine.Name, machine.Version + 1}})},
		take(step{op: opSucceedKeeping, number: 1, id: first.ID, from: first.ID, successor: 5}),
		take(step{op: opChooseRaising, number: 1, id: 5, source: *pinnedSuccessor.Source}),
	})
	succession := func(from, to group.ID) []pinnedCommand {
		successor := first
		successor.ID = to
		return []pinnedCommand{
			take(step{op: opSucceedKeeping, number: 1, id: from, from: from, successor: to}),
			take(step{op: opChooseRaising, number: 1, id: to, source: *pinnedSuccessor.Source}),
			{opAdvanceSuccessors, encodeEntries(Entry{Group: successor, Stage: Live})},
		}
	}
	pinRun(g, "successors begin eras", "", slices.Concat(
		[]pinnedCommand{enter(1, plain, "a"), {opAdvance, encodeEntries(Entry{Group: first, Stage: Live})}}, succession(first.ID, 5), succession(5, 6)))
	pinRun(g, "crews", "", []pinnedCommand{
		{opCreate, creation{replicas: 3, nodesPerWorker: 2, sites: plain, machine: machine, seed: 77, names: []string{"a", "b", "c"}}.encode()[1:]},
		{opRepack, repacking{Packing{Most: 2}, [][]mover{{{2, 0}, {1, 0}}, {{1, 0}}, {{3, 0}}}}.encode()[1:]},
		{opAdvance, encodeEntries(Entry{Group: first, Stage: Deleting})},
		enter(3, plain, "d", "e", "f"),
		enter(3, zoned, "g", "h"),
	})
	apart := func(databases int, sites []site, names ...string) pinnedCommand {
		return pinnedCommand{opEnterApart, creation{replicas: 3, nodesPerWorker: 3, crews: 1, databases: databases, sites: sites, machine: machine, seed: 77, names: names}.encode()[1:]}
	}
	pinRun(g, "records are kept apart", "", []pinnedCommand{apart(1, plain[:3], "a"), apart(1, plain, "b"), apart(3, plain, "c", "d"), apart(4, zoned, "e", "f", "g", "h")})
	within := func(name string) pinnedCommand {
		return pinnedCommand{opEnterWithin, bound{workers: 6}.encode(creation{replicas: 3, nodesPerWorker: 2, crews: 1, databases: 1, sites: plain, machine: machine, seed: 77, names: []string{name}})[1:]}
	}
	pinRun(g, "rivals take the room", "", []pinnedCommand{within("a"), within("b"), within("c"), within("d"), within("e"), within("a")})
	keyed := func(key string, inner []byte) pinnedCommand {
		return pinnedCommand{opOnce, once("delete", "a", key, inner)[1:]}
	}
	deletion := step{op: opDelete, number: 1, id: first.ID}.encode()
	pinRun(g, "keys", "", []pinnedCommand{keyed("early", nil), within("a"), keyed("early", deletion), keyed("k", deletion), keyed("k", nil)})
}

func pinRun(g *golden.File, name, cluster string, commands []pinnedCommand) {
	d := newDirect()
	d.cluster = cluster
	d.now = 1_700_000_000_000
	var run golden.Table
	for _, c := range commands {
		g.Cover(c.op)
		command := append([]byte{byte(c.op)}, c.body...)
		run.Add("command", scope, command, Machine{}.Apply(d, command))
	}
	for _, key := range slices.Sorted(maps.Keys(d.values)) {
		run.Add("stored", key, d.values[key])
	}
	for _, query := range [][]byte{{}, {3}} {
		run.Add("query", scope, query, Machine{}.Query(d, query))
	}
	run.Add("the scope that asks for the program", scopeProgram)
	g.Pin(name, run.Bytes())
}
