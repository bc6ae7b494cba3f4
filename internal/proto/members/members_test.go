package members

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// machines returns a list of m0 and so on. Each has a shard, the first five a launcher, and the first two the rest.
func machines(count int, retired ...int) List {
	var specs []Spec
	for i := range count {
		s := Spec{Host: fmt.Sprint("m", i), Roles: Roles{Shards: 1}}
		if i < 5 {
			s.Roles.Launchers = 1
		}
		if i < 2 {
			s.Roles.Mailboxes, s.Roles.Keepers = 1, 1
		}
		specs = append(specs, s)
	}
	return First(specs, retired)
}

func TestTheSeedsKeepWhatTheCatalogNeedsAsTheFirstOnesDie(t *testing.T) {
	l := machines(10)
	for i := range 5 {
		l.SetDead(fmt.Sprint("m", i), true)
		next := l.Catalog
		next[i] = group.Record{Node: group.Node(i + 1), Shard: 5 + i, Born: group.Generation(i + 1)}
		l.SetCatalog(&next)
		for _, need := range Needs {
			if !l.Meets(need) {
				t.Fatalf("after %d deaths there are too few %s: %+v", i+1, need.What, l.Machines)
			}
		}
	}
	for _, m := range l.Machines[5:] {
		if m.Runs().Keepers != 1 {
			t.Errorf("the seed %s runs %+v", m.Host, m.Runs())
		}
	}
}

func TestNoNumberIsGivenOutTwice(t *testing.T) {
	for seed := range uint64(200) {
		r, l := rand.New(rand.NewPCG(seed, 0)), machines(6)
		owners, lives := map[string]string{}, map[string]int{}
		for range 100 {
			host, before := fmt.Sprint("m", r.IntN(10)), l.Clone()
			var err error
			switch r.IntN(4) {
			case 0:
				err = l.Admit(Spec{Host: host, Roles: Roles{r.IntN(3), r.IntN(2), r.IntN(2), r.IntN(2), r.IntN(2)}})
				if err == nil && !before.Has(host) {
					lives[host]++
				}
			case 1:
				err = l.Drain(host, r.IntN(4) > 0)
			case 2:
				l.SetDead(host, r.IntN(2) > 0)
			case 3:
				l.Remove(host)
			}
			if err != nil && !reflect.DeepEqual(l, before) || l.Check() != nil {
				t.Fatalf("seed %d: after %v, %+v has become %+v", seed, err, before, l)
			}
			for _, m := range l.Machines {
				for k, numbers := range m.Servers {
					for _, n := range numbers {
						id, owner := ID(k, n), fmt.Sprint(m.Host, " in life ", lives[m.Host])
						if owners[id] != "" && owners[id] != owner {
							t.Fatalf("seed %d: %s has gone from %s to %s", seed, id, owners[id], owner)
						}
						owners[id] = owner
					}
				}
			}
		}
	}
}

func TestADrainThatCannotBeMetIsRefused(t *testing.T) {
	lone := First([]Spec{{Host: "lone", Roles: Roles{Shards: 6}}}, nil)
	five, six := machines(5), machines(6)
	six.SetDead("m5", true)
	if err := lone.DrainShard(2, true); err != nil {
		t.Error(err)
	}
	for want, err := range map[string]error{
		"would leave 4 shards on the cluster's machines,": five.Drain("m4", true),
		"that are not dead":     six.Drain("m4", true),
		"at least 5":            lone.DrainShard(3, true),
		"is not in the cluster": five.Drain("m9", true),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if err := six.Drain("m5", true); err != nil {
		t.Errorf("the dead machine: %v", err)
	}
}

func TestARestoredClusterLeavesOutTheNumbersThatItsOriginRetired(t *testing.T) {
	l := machines(6, 0, 2, 8)
	var hosts []string
	for _, s := range l.Shards() {
		hosts = append(hosts, s.Host)
	}
	if !slices.Equal(hosts, []string{"", "m0", "", "m1", "m2", "m3", "m4", "m5", ""}) {
		t.Errorf("the shards are on %q", hosts)
	}
	if got := group.Catalog.In(&l.Catalog).Shards; !slices.Equal(got, []int{1, 3, 4, 5, 6}) {
		t.Errorf("the catalog is on %v", got)
	}
}

func TestAMoveOfTheCatalogOverrulesAnyNumberOfChanges(t *testing.T) {
	if (Version{Generation: 1, Revision: 100}).After(Version{Generation: 2, Revision: 3}) {
		t.Error("the list of retired seeds overrules the cluster's")
	}
}

func TestEverySeedCanBeDrainedAtOnce(t *testing.T) {
	l := machines(10)
	for i := range 5 {
		if err := l.Drain(fmt.Sprint("m", i), true); err != nil {
			t.Fatal(err)
		}
	}
}
