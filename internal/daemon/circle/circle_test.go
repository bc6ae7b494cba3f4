package circle

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/topology"
)

func layOut(machines, shards, fronts, zones int) topology.Topology {
	var all []topology.Machine
	for i := range machines {
		m := topology.Machine{Host: fmt.Sprint("m", i), Roles: topology.Roles{Launchers: 1}}
		if zones > 0 {
			m.Zone = fmt.Sprint(i % zones)
		}
		if i < shards {
			m.Roles = topology.Roles{Shards: 1}
		} else if i < shards+fronts {
			m.Roles = topology.Roles{Gateways: 1}
		}
		all = append(all, m)
	}
	return topology.New(all)
}

func TestACircleDoesNotGrowWithTheCluster(t *testing.T) {
	for _, c := range []struct{ machines, shards, fronts, zones, mostSeats int }{
		{13, 5, 3, 0, 2}, {13, 13, 0, 0, 5}, {13, 12, 1, 0, 12}, {160, 32, 16, 0, 2}, {1000, 200, 30, 3, 12},
	} {
		all, sits := layOut(c.machines, c.shards, c.fronts, c.zones), map[string]int{}
		for _, m := range all.Machines[:c.shards] {
			own := Of(all, m.Host)
			if len(own.Members) > MaxMembers || len(own.Members)+len(own.Rest) != c.machines-1 || len(own.Seats) != 3 {
				t.Fatalf("%v: %s has a circle of %d, %d others and %d seats", c, m.Host, len(own.Members), len(own.Rest), len(own.Seats))
			}
			if seated := slices.Sorted(slices.Values(append(slices.Concat(own.Seats...), m.Host))); len(slices.Compact(seated)) != len(seated) {
				t.Fatalf("%v: %s has the seats %v", c, m.Host, own.Seats)
			}
			for _, seat := range own.Seats {
				first, _ := all.Machine(seat[0])
				if sits[first.Host]++; c.zones > 0 && first.Zone == m.Zone || sits[first.Host] > c.mostSeats {
					t.Fatalf("%v: %v sits for %v, and for %d in all", c, first, m, sits[first.Host])
				}
			}
		}
	}
}

func TestASmallClustersCircleIsEveryMachine(t *testing.T) {
	if c := Of(layOut(SmallCluster, 5, 3, 0), "m0"); len(c.Members) != SmallCluster-1 || c.Seats != nil {
		t.Errorf("its circle has %d machines, and the seats %v", len(c.Members), c.Seats)
	}
}

func TestACacheFollowsTheClusterFile(t *testing.T) {
	var cache Cache
	before, after := layOut(100, 5, 3, 0), layOut(101, 5, 3, 0)
	first := cache.Of(before, "m0")
	if cache.Of(before, "m0") != first || cache.Of(after, "m0").Digest == first.Digest {
		t.Error("it does not")
	}
}
