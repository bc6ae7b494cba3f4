package topology

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/members"
)

const thousand = `
[settings]
routes = 2000
nats = ["a:4222", "b:4222"]

[[machines]]
hosts = ["store[01-10]"]
shards = 2

[[machines]]
hosts = ["store[01-02]", "10.0.0.[1-2]"]
keepers = 1
mailboxes = 1

[[machines]]
hosts = ["rack[1-4]-w[1-247]"]
launchers = 1
`

func TestAThousandMachinesInAFewLines(t *testing.T) {
	f, err := Parse([]byte(thousand))
	if err != nil {
		t.Fatal(err)
	}
	if len(f.Machines) != 1000 || f.Machines[0] != (Machine{Host: "store01", Roles: Roles{Shards: 2, Mailboxes: 1, Keepers: 1}}) {
		t.Errorf("%d machines, the first %+v", len(f.Machines), f.Machines[0])
	}
	if f.Settings["routes"][0] != "2000" || f.Settings["nats"][1] != "b:4222" {
		t.Errorf("settings: %v", f.Settings)
	}
	top := New(f.Machines)
	if err := top.Check(nil); err != nil {
		t.Error(err)
	}
	if got := top.Hosts(Store)[:5]; !slices.Equal(got, []string{"store01", "store02", "store03", "store04", "store05"}) {
		t.Errorf("the catalog's records are on %v", got)
	}
}

func TestTheExampleFileIsSound(t *testing.T) {
	text, err := os.ReadFile("../../../deploy/cluster.toml")
	if err != nil {
		t.Fatal(err)
	}
	f, err := Parse(text)
	if err := errors.Join(err, New(f.Machines).Check(nil)); err != nil {
		t.Error(err)
	}
	for _, kind := range []Kind{Keeper, Mailbox} {
		if hosts := slices.Compact(New(f.Machines).Hosts(kind)); len(hosts) < 3 {
			t.Errorf("the loss of two machines may leave no %s: they are on %v", kind, hosts)
		}
	}
}

func TestNoTwoServersOfAMachineShareAPort(t *testing.T) {
	n := MaxPerKind
	taken := map[int]bool{}
	New([]Machine{{Host: "a", Roles: Roles{Shards: n, Mailboxes: n, Launchers: n, Keepers: n, Gateways: n}}}).Locate(func(_ string, offset int) string {
		if taken[offset] || offset >= PortSpan {
			t.Fatalf("port %d is given twice, or out of the span", offset)
		}
		taken[offset] = true
		return ""
	})
}

func TestMistakesAreNamed(t *testing.T) {
	for _, tc := range []struct{ old, new, want string }{
		{"shards = 2", "shard = 2", `unknown key "machines.shard"`},
		{"shards = 2", `shards = "2"`, "line 8"},
		{"shards = 2", "shards = -2", "table 1: -2 store processes"},
		{"launchers = 1", "", "table 3: there is nothing to run"},
		{"[01-10]", "[10-01]", "runs backwards"},
		{"[01-10]", "[01-10", "not a host name"},
		{"[01-10]", "[1-999999999]", "more than 10000 machines"},
		{`"store[01-10]"`, `"a", "a"`, "names a twice"},
		{"[01-10]", "[01-04]", "shards: they are on 4 machines and must be on at least 5"},
		{"[1-247]", "1", "launchers: they are on 4 machines and must be on at least 5"},
		{"keepers = 1", "", "keepers: they are on 0 machines"},
	} {
		f, err := Parse([]byte(strings.Replace(thousand, tc.old, tc.new, 1)))
		if err == nil {
			err = New(f.Machines).Check(nil)
		}
		if err == nil || !strings.Contains(err.Error(), tc.want) {
			t.Errorf("with %q for %q: got %v, want %q", tc.new, tc.old, err, tc.want)
		}
	}
}

const zoned = `
[[machines]]
hosts = ["a[1-4]", "b[1-4]", "c[1-4]"]
shards = 2
launchers = 1

[[machines]]
hosts = ["a1", "b1"]
keepers = 1
mailboxes = 1

[[machines]]
hosts = ["a[1-4]"]
zone = "north"

[[machines]]
hosts = ["b[1-4]"]
zone = "south"

[[machines]]
hosts = ["c[1-4]"]
zone = "west"
`

func TestTheCatalogIsSpreadOverZones(t *testing.T) {
	f, err := Parse([]byte(zoned))
	top := New(f.Machines)
	if err := errors.Join(err, top.Check(nil)); err != nil {
		t.Fatal(err)
	}
	if got := top.Hosts(Store)[:5]; !slices.Equal(got, []string{"a1", "a2", "b1", "b2", "c1"}) {
		t.Errorf("the catalog's records are on %v", got)
	}
	grown := New(append(f.Machines, Machine{Host: "d1", Zone: "east", Roles: Roles{Shards: 1}}))
	if before, after := top.Hosts(Store), grown.Hosts(Store); !slices.Equal(before, after[:len(before)]) {
		t.Errorf("with a fourth zone, %v became %v", before, after)
	}
}

func TestZonesThatCannotBeLostAreRefused(t *testing.T) {
	for _, tc := range []struct{ old, new, want string }{
		{`"west"`, `"south"`, "shards: they must be on 5 machines of which no zone has more than 2"},
		{`"a1", "b1"`, `"a1", "a2"`, "keepers: they must be on 2 machines of which no zone has more than 1"},
		{`["c[1-4]"]`, `["c[1-3]"]`, "only one of a1 and c4 has a zone"},
		{`["c[1-4]"]`, `["c[1-4]", "a2"]`, `a2 is already in the zone "north"`},
		{`["c[1-4]"]`, `["c[1-5]"]`, "c5: there is nothing to run"},
	} {
		f, err := Parse([]byte(strings.Replace(zoned, tc.old, tc.new, 1)))
		if err == nil {
			err = New(f.Machines).Check(nil)
		}
		if err == nil || !strings.Contains(err.Error(), tc.want) {
			t.Errorf("with %q for %q: got %v, want %q", tc.new, tc.old, err, tc.want)
		}
	}
}

func TestShardsKeepTheirNumbers(t *testing.T) {
	shards := func(hosts string, each int) []string {
		var machines []Machine
		for _, host := range hosts {
			machines = append(machines, Machine{Host: string(host), Roles: Roles{Shards: each}})
		}
		return New(machines).Hosts(Store)
	}
	before, after := shards("abcdef", 2), shards("abcdefgh", 2)
	if !slices.Equal(before, after[:len(before)]) {
		t.Errorf("machines were added at the end, and %v became %v", before, after)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(thousand))
	f.Fuzz(func(t *testing.T, text []byte) {
		if file, err := Parse(text); err == nil && len(file.Machines) > maxMachines {
			t.Errorf("%d machines", len(file.Machines))
		}
	})
}

func TestOfTheDeadOnlyASeedIsWaitedFor(t *testing.T) {
	var specs []members.Spec
	for _, host := range "abcdefgh" {
		specs = append(specs, members.Spec{Host: string(host), Roles: Roles{Shards: 1, Launchers: 1, Mailboxes: 1}})
	}
	l := members.First(specs, nil)
	if err := l.Drain("h", true); err != nil {
		t.Fatal(err)
	}
	l.Remove("h")
	l.SetDead("a", true)
	l.SetDead("f", true)
	top := Of(l, "b")
	var hosts []string
	for _, m := range top.Machines {
		hosts = append(hosts, m.Host)
	}
	if strings.Join(hosts, "") != "abcdeg" {
		t.Errorf("the machines are %v", hosts)
	}
	for k, want := range map[Kind]string{Store: "a b c d e f g ", Launcher: "b c d e g", Mailbox: "b c d e g"} {
		if got := strings.Join(top.Hosts(k), " "); got != want {
			t.Errorf("%s: got %q, want %q", k, got, want)
		}
	}
}
