package catalog

import (
	"errors"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/members"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

func withShard(host string) members.Spec {
	return members.Spec{Host: host, Roles: members.Roles{Shards: 1, Launchers: 1}}
}

func changeMembers(t *testing.T, c *Client, change func(*members.List) error) members.List {
	t.Helper()
	l, err := c.ChangeMembers(t.Context(), change)
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func listHosts(t *testing.T, c *Client, hosts []string) {
	var specs []members.Spec
	for _, host := range hosts {
		specs = append(specs, withShard(host))
	}
	changeMembers(t, c, func(l *members.List) error { *l = members.First(specs, nil); return nil })
}

func TestMachinesThatJoinAtOnceGetDifferentShards(t *testing.T) {
	d := newDirect()
	slow, quick := NewClient(d, Config{}), NewClient(d, Config{})
	listHosts(t, slow, names("host-%d", 5))
	var first members.List
	second := changeMembers(t, slow, func(l *members.List) error {
		first = changeMembers(t, quick, func(l *members.List) error { return l.Admit(withShard("quick")) })
		return l.Admit(withShard("slow"))
	})
	a, _ := first.Machine("quick")
	b, _ := second.Machine("slow")
	if n := a.Servers[members.Store][0]; n == b.Servers[members.Store][0] {
		t.Fatalf("both have store-%d", n)
	}
	if again := changeMembers(t, quick, func(l *members.List) error { return l.Admit(withShard("slow")) }); again.Revision != 3 {
		t.Errorf("two joins that were repeated have led to revision %d", again.Revision)
	}
}

func TestADrainingShardGetsNoRecord(t *testing.T) {
	c := NewClient(newDirect(), Config{ShardHosts: names("host-%d", 5)})
	listHosts(t, c, names("host-%d", 6))
	if _, err := c.Repack(t.Context(), Packing{Most: 100}); err != nil {
		t.Fatal(err)
	}
	drained := create(t, c, []string{"first"}, 5)[0].Shards[0] // whose crew has room
	changeMembers(t, c, func(l *members.List) error { return l.DrainShard(drained, true) })
	for _, g := range create(t, c, names("route-%d", 20), 5)[1:] {
		if slices.Contains(g.Shards, drained) {
			t.Fatalf("%s has a record on the draining store-%d", g.Name, drained)
		}
		if err := c.Advance(t.Context(), Live, g); err != nil {
			t.Fatal(err)
		}
		if err := c.BeginMove(t.Context(), Move{Entry{Group: g}, 1, drained}); !errors.Is(err, ErrClosed) {
			t.Fatalf("a move to it: %v", err)
		}
	}
}

func TestFiveThousandMachinesFitInTheCatalog(t *testing.T) {
	c := NewClient(newDirect(), Config{})
	listHosts(t, c, names("worker-%d.rack.example.internal", 5000))
	if l, err := c.Members(t.Context()); err != nil || len(l.Machines) != 5000 {
		t.Errorf("%d machines, %v", len(l.Machines), err)
	}
}

func TestFormatOfTheListOfMachines(t *testing.T) {
	g := golden.Open(t, "members")
	spec := members.Spec{Host: "db1", Zone: "north", Roles: members.Roles{Shards: 1, Mailboxes: 2, Launchers: 3, Keepers: 4, Gateways: 5}, Exact: true}
	golden.Format[members.List]{
		Encode: func(l members.List) []byte { return golden.Must(packMembers(l)).encode() },
		Decode: func(sample []byte) (members.List, error) { return golden.Must(decodeMembers(sample)).unpack() },
	}.Reads(g, "a list", members.List{ // another release of Go may deflate it differently
		Cluster: pinnedCluster, Revision: 7, Alone: true, Issued: map[members.Kind]int{members.Store: 2}, Draining: []int{1},
		Machines: []members.Machine{{Spec: spec, Servers: map[members.Kind][]int{members.Store: {1}}, Dead: true, Draining: true, Gone: true}},
		Catalog:  group.Placement{{Node: 1, Shard: 1, Born: 3}},
	})
}
