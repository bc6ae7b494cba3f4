package members

import (
	"fmt"
	"strings"
	"testing"
)

func inZones(zones ...string) (specs []Spec) {
	for i, zone := range zones {
		specs = append(specs, Spec{Host: fmt.Sprint("db", i), Zone: zone, Roles: Roles{Shards: 1}})
	}
	return specs
}

// Bug PR4.
func TestAnotherSpellingMakesNoNewZoneOrMachine(t *testing.T) {
	for _, test := range []struct {
		host, zone string
		admitted   bool
	}{{"new", "north", true}, {"new", "east", true}, {"new", "west", true}, {"db4", "west", true}, {"new", "North", false}, {"new", "no rth", false}, {"DB1", "north", false}, {"db4", "South", false}} {
		l := First(inZones("north", "north", "south", "south", "west\r"), nil)
		if err := l.Admit(Spec{Host: test.host, Zone: test.zone, Roles: Roles{Shards: 1}}); (err == nil) != test.admitted {
			t.Errorf("%+v: %v", test, err)
		}
	}
}

// Bug OP7.
func TestARestoreOnNewMachinesKeepsZonesApart(t *testing.T) {
	zones := strings.Split("aabbccbca", "")
	specs := inZones(strings.Split("xxxyyyyzzz", "")...)
	shards := Restored(specs, strings.Split("ABCDEFGHI", ""), zones...).Shards()
	var hosts []string
	for n := range zones {
		for other := range n {
			if shards[n].Zone == shards[other].Zone && zones[n] != zones[other] {
				t.Fatalf("store-%d and store-%d are now in one zone", other, n)
			}
		}
		hosts = append(hosts, shards[n].Host)
	}
	if again := Restored(specs, hosts).Shards(); fmt.Sprint(again) != fmt.Sprint(shards) {
		t.Errorf("the restore deals %v, and `up` then %v", shards, again)
	}
}
