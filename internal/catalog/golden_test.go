package catalog

import (
	"maps"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
)

var pinnedEntry = Entry{
	Group: group.Group{ID: 0xb1b2b3b4b5b6b7b8, Name: "route-1", Number: 300, Shards: []int{7, 0, 130}, Machine: "ferrybook", Version: 6},
	Stage: Live, Revision: 1_800_000_000_000_005,
}

func TestFormatOfEntries(t *testing.T) {
	g := golden.Open(t, "entries")
	g.Unwritten("group.Group.Crew")
	machine := Deployment{Name: "ferrybook", Version: 6}
	sites := []site{{}, {host: 1}, {zone: 2, host: 2}, {host: 1, down: true}}
	golden.Format[creation]{Encode: creation.encode, Decode: decodeCreation}.
		Pin(g, "a creation", creation{replicas: 3, nodesPerWorker: 20, sites: sites, after: 9, machine: machine, seed: 77, names: []string{"a", "b"}})
	golden.Format[head]{Encode: head.encode, Decode: decodeHead}.
		Pin(g, "the head", head{revision: 4000, last: 300, crew: 15, shards: []int{2, 0, 1}, load: []int{200, 9, 8}})
	golden.Format[[]Deployment]{Encode: encodeDeployments, Decode: decodeDeployments}.Pin(g, "deployments", []Deployment{machine, {Name: "locks", Version: 1}})

	var stages []Entry
	for stage := Pending; stage <= Erased; stage++ {
		stages = append(stages, Entry{pinnedEntry.Group, stage, pinnedEntry.Revision})
	}
	golden.Format[[]Entry]{Encode: func(entries []Entry) []byte { return encodeEntries(entries...) }, Decode: decodeEntries}.
		Pin(g, "an entry at each stage", stages)

	golden.Format[[]Entry]{
		Encode: func(entries []Entry) []byte {
			var items golden.Table
			for _, it := range copyItems(entries) {
				items.Add(CopyPartition, it.Key, it.Value)
			}
			return items.Bytes()
		},
		Decode: func(sample []byte) ([]Entry, error) {
			var items []store.Item
			for _, row := range golden.ParseTable(sample) {
				items = append(items, store.Item{Key: []byte(row[1]), Value: []byte(row[2])})
			}
			return newest(items), nil
		},
	}.Pin(g, "a shard's copy", []Entry{pinnedEntry})
}

// The log has a digest of what each command wrote. So what a command does, down to the
// choice of shards, is as much a format as its bytes are.
func TestFormatOfWhatCommandsDo(t *testing.T) {
	g := golden.Open(t, "machine")
	machine := Deployment{Name: "ferrybook", Version: 6}
	first := group.Group{ID: newID(77, 1), Name: "a", Number: 1, Shards: []int{0}}
	plain := []site{{host: 0}, {host: 0}, {host: 2}, {host: 2}, {host: 4}, {host: 5}, {host: 6}}
	zoned := []site{{0, 0, false}, {0, 0, false}, {0, 2, true}, {0, 2, true}, {4, 4, false}, {4, 5, false}, {6, 6, false}, {6, 7, true}}
	commands := []struct {
		op   op
		body []byte
	}{
		{opCreate, creation{replicas: 3, nodesPerWorker: 2, sites: plain, machine: machine, seed: 77, names: []string{"a", "b", "c"}}.encode()[1:]},
		{opAdvance, encodeEntries(Entry{Group: first, Stage: Live})},
		{opReinstate, encodeEntries(pinnedEntry)},
		{opUpgrade, encodeDeployments([]Deployment{{Name: machine.Name, Version: 7}})},
		{opAdvance, encodeEntries(Entry{Group: first, Stage: Deleted})},
		{opCreate, creation{replicas: 5, nodesPerWorker: 2, sites: zoned, after: 400, machine: machine, seed: 78, names: []string{"a", "b", "d"}}.encode()[1:]},
		{opAdvance, encodeEntries(Entry{Group: first, Stage: Erased})},
	}

	d := newDirect()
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
	g.Pin("version 1", run.Bytes())
}
