package catalog

import (
	"maps"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
)

var pinnedGroup = group.Group{ID: 0xb1b2b3b4b5b6b7b8, Name: "route-1", Number: 300, Shards: []int{7, 0, 130}, Machine: "ferrybook", Version: 6}

func TestFormatOfEntries(t *testing.T) {
	g := golden.Open(t, "entries")
	g.Unwritten("group.Group.Crew")
	machine := Deployment{Name: "ferrybook", Version: 6}
	golden.Format[creation]{Encode: creation.encode, Decode: decodeCreation}.
		Pin(g, "a creation", creation{replicas: 3, nodesPerWorker: 20, hosts: []int{0, 1, 2, 1}, machine: machine, seed: 77, names: []string{"a", "b"}})
	golden.Format[head]{Encode: head.encode, Decode: decodeHead}.Pin(g, "the head", head{last: 300, crew: 15, shards: []int{2, 0, 1}, load: []int{200, 9, 8}})
	golden.Format[[]Deployment]{Encode: encodeDeployments, Decode: decodeDeployments}.Pin(g, "deployments", []Deployment{machine, {Name: "locks", Version: 1}})
	golden.Format[[]entry]{
		Encode: func(entries []entry) []byte { return entries[0].encode() },
		Decode: func(sample []byte) ([]entry, error) { return decodeEntries(sample, 1) },
	}.Pin(g, "an entry", []entry{{Group: pinnedGroup, pending: true}})

	golden.Format[[]group.Group]{
		Encode: func(groups []group.Group) []byte {
			var items golden.Table
			for _, it := range copyItems(groups) {
				items.Add(CopyPartition, it.Key, it.Value)
			}
			return items.Bytes()
		},
		Decode: func(sample []byte) ([]group.Group, error) {
			var items []store.Item
			for _, row := range golden.ParseTable(sample) {
				items = append(items, store.Item{Key: []byte(row[1]), Value: []byte(row[2])})
			}
			return undisputed(items), nil
		},
	}.Pin(g, "a shard's copy", []group.Group{pinnedGroup})
}

// The log has a digest of what each command wrote. So what a command does, down to the
// choice of shards, is as much a format as its bytes are.
func TestFormatOfWhatCommandsDo(t *testing.T) {
	g := golden.Open(t, "machine")
	machine := Deployment{Name: "ferrybook", Version: 6}
	first := group.Group{ID: newID(0, 1), Name: "a", Number: 1, Shards: []int{1, 5, 3}, Machine: machine.Name, Version: machine.Version}
	commands := []struct {
		op   op
		body []byte
	}{
		{opCreate, creation{replicas: 3, nodesPerWorker: 2, hosts: []int{0, 0, 1, 1, 2, 3, 4}, machine: machine, names: []string{"a", "b", "c"}}.encode()[1:]},
		{opProvisioned, encodeEntries([]group.Group{first})},
		{opReinstate, encodeEntries([]group.Group{pinnedGroup})},
		{opUpgrade, encodeDeployments([]Deployment{{Name: machine.Name, Version: 7}})},
		{opCreate, creation{replicas: 5, nodesPerWorker: 2, hosts: []int{0, 0, 1, 1, 2, 3, 4, 5}, machine: machine, names: []string{"a", "d"}}.encode()[1:]},
	}

	d := newDirect()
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
