package catalog

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/google/btree"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store/memstore"
)

// A direct is a group client that runs the Machine itself, and the Tx that it uses.
type direct struct {
	state.Tx
	mu      sync.Mutex
	keys    *btree.BTreeG[string]
	values  map[string][]byte
	reads   int
	held    chan struct{} // if set, answers to reads wait for it
	err     error
	scope   string
	program state.Program
	now     int64
	cluster string
}

func newDirect() *direct {
	return &direct{keys: btree.NewOrderedG[string](16), values: map[string][]byte{}, program: state.Program{{Name: "m", Oldest: 1, Newest: 1}}}
}

func (d *direct) Scope() string                 { return d.scope }
func (d *direct) Get(key string) ([]byte, bool) { v, ok := d.values[key]; return v, ok }
func (d *direct) Put(key string, v []byte)      { d.keys.ReplaceOrInsert(key); d.values[key] = v }

func (d *direct) Delete(key string) { d.keys.Delete(key); delete(d.values, key) }
func (d *direct) Now() int64        { return d.now }

func (d *direct) Version() int { return int(group.CatalogOf(d.cluster).Version) }

func (d *direct) Scan(from string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		d.keys.AscendGreaterOrEqual(from, func(key string) bool { return yield(key, d.values[key]) })
	}
}

func (d *direct) Do(_ context.Context, _ group.Group, r mail.Request) (state.Outcome, error) {
	d.mu.Lock()
	o := state.Outcome{Status: state.Decided}
	d.scope = r.Scope
	if r.Verb == mail.Write {
		o.Answer = Machine{}.Apply(d, r.Body)
	} else {
		o.Answer = Machine{d.program}.Query(d, r.Body)
		d.reads++
	}
	held, err := d.held, d.err
	d.mu.Unlock()
	if held != nil {
		<-held
	}
	if len(r.Body) > state.MaxBody || len(o.Answer) > state.MaxAnswer {
		err = errors.New("too large")
	}
	return o, err
}

func names(format string, n int) (list []string) {
	for i := range n {
		list = append(list, fmt.Sprintf(format, i+1))
	}
	return list
}

func create(t *testing.T, c *Client, names []string, replicas int) []group.Group {
	t.Helper()
	if err := c.Create(t.Context(), "", names, replicas); err != nil {
		t.Fatal(err)
	}
	groups, err := c.List(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return groups
}

func TestCreatingAgainChangesNothing(t *testing.T) {
	d := newDirect()
	first := create(t, NewClient(d, Config{ShardHosts: names("host-%d", 5)}), []string{"a", "b", "a"}, 3)
	again := create(t, NewClient(d, Config{ShardHosts: names("host-%d", 9)}), []string{"c", "b"}, 5)
	if len(first) != 2 || len(again) != 3 || !reflect.DeepEqual(first, again[:2]) || again[2].Number != 3 || again[2].Size() != 5 {
		t.Errorf("first %v, then %v", first, again)
	}
}

func TestLongestNamesFitInCommandsAndPages(t *testing.T) {
	d := newDirect()
	d.program[0].Name = strings.Repeat("m", state.MaxName)
	c := NewClient(d, Config{ShardHosts: names("host-%d", 300)})
	if groups := create(t, c, names("%064d", 2*pageSize), 5); len(groups) != 2*pageSize {
		t.Errorf("%d groups", len(groups))
	}
}

func TestGroupsKeepTheirMachineWhateverProgramRuns(t *testing.T) {
	d := newDirect()
	c := NewClient(d, Config{ShardHosts: names("host-%d", 5)})
	add := func(machine, name string) Deployment {
		t.Helper()
		if err := c.Create(t.Context(), machine, []string{name}, 5); err != nil {
			t.Fatal(err)
		}
		g, _ := c.Lookup(t.Context(), name)
		return Deployment{g.Machine, g.Version}
	}
	got := []Deployment{add("", "first")}
	d.program = state.Program{{Name: "other", Oldest: 1, Newest: 7}, {Name: "m", Oldest: 1, Newest: 2}}
	got = append(got, add("", "tried"), add("other", "named"))
	for _, version := range []uint32{2, 1} {
		if err := c.Upgrade(t.Context(), Deployment{"m", version}); err != nil {
			t.Fatal(err)
		}
	}
	got = append(got, add("m", "upgraded"))
	if want := []Deployment{{"m", 1}, {"m", 1}, {"other", 7}, {"m", 2}}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	for machine, name := range map[string]string{"absent": "new", "other": "first"} {
		if err := c.Create(t.Context(), machine, []string{name}, 5); !errors.Is(err, ErrInvalid) {
			t.Errorf("%s for %s: %v", name, machine, err)
		}
	}
}

func TestPlacement(t *testing.T) {
	for _, c := range []struct{ hosts, each, mostOnAHost, leastSets int }{
		{1, 5, 5, 1}, {1, 8, 5, 50}, {3, 4, 2, 200}, {5, 2, 1, 30}, {20, 2, 1, 1900},
	} {
		hosts := slices.Repeat(names("host-%d", c.hosts), c.each)
		load, sets := make([]int, len(hosts)), map[string]bool{}
		for _, g := range create(t, NewClient(newDirect(), Config{ShardHosts: hosts}), names("route-%d", 2000), 5) {
			set, onHost := slices.Sorted(slices.Values(g.Shards)), map[string]int{}
			sets[fmt.Sprint(set)] = true
			for _, s := range g.Shards {
				load[s]++
				if onHost[hosts[s]]++; onHost[hosts[s]] > c.mostOnAHost || len(slices.Compact(set)) != 5 {
					t.Fatalf("%v: %v", c, g)
				}
			}
		}
		if spread := slices.Max(load) - slices.Min(load); spread > 2 || len(sets) < c.leastSets {
			t.Errorf("%v: load %v, %d sets", c, load, len(sets))
		}
		t.Logf("%v: %d to %d nodes a shard, %d sets of five", c, slices.Min(load), slices.Max(load), len(sets))
	}
}

// spread returns the most records that a group has in any one place.
func spread(g group.Group, places []string) (most int) {
	in := map[string]int{}
	for _, s := range g.Shards {
		in[places[s]]++
		most = max(most, in[places[s]])
	}
	return most
}

func TestNoZoneHasAMajority(t *testing.T) {
	for _, layout := range []string{"aabbc", "aaaaaaaaaabbc", "aaabbbccc", "aabbccddeeff"} {
		zones := strings.Split(layout, "")
		c := packed(t, newDirect(), Packing{Most: 4}, Config{ShardHosts: names("host-%d", len(zones)), ShardZones: zones})
		for round, replicas := range []int{5, 3, 5} { // so that some crews have groups of both sizes
			create(t, c, names(fmt.Sprint(round, "-%d"), 201), replicas)
		}
		load := make([]int, len(zones))
		for _, g := range c.Known(Pending) {
			if spread(g, zones) >= g.Quorum() {
				t.Fatalf("%s: %v", layout, g)
			}
			for _, s := range g.Shards {
				load[s]++
			}
		}
		t.Logf("%s: load %v", layout, load)
	}
}

func TestNewGroupsAvoidShardsThatAreDown(t *testing.T) {
	for _, tc := range []struct {
		hosts, zones string
		down         []int
		waits        int // records that each group must have on those
	}{
		{"abcdefg", "", []int{0, 5}, 0},
		{"aabbccddee", "", []int{2, 3}, 0},
		{"abcdefghi", "xxxyyyzzz", []int{0, 1, 4}, 0},
		{"abcde", "", []int{3}, 1},
		{"abcdefghi", "xxxyyyzzz", []int{0, 1, 2}, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			hosts, zones, shards := strings.Split(tc.hosts, ""), strings.Split(tc.zones, ""), memstore.NewShards(len(tc.hosts))
			c := packed(t, newDirect(), Packing{Most: 10}, Config{ShardHosts: hosts, ShardZones: zones, Shards: shards})
			create(t, c, []string{"before"}, 5)
			for _, s := range tc.down {
				shards[s].Store(nil)
			}
			for _, g := range create(t, c, names("route-%d", 100), 5)[1:] {
				waits := len(slices.DeleteFunc(slices.Clone(g.Shards), func(s int) bool { return !slices.Contains(tc.down, s) }))
				if waits != tc.waits || spread(g, hosts) > 2 || len(zones) > 0 && spread(g, zones) > 2 {
					t.Fatalf("%+v: %v", tc, g)
				}
			}
		})
	}
}

func TestCrewsShareShardsAndSplitTheBusiest(t *testing.T) {
	c := packed(t, newDirect(), Packing{Most: 100}, Config{ShardHosts: names("host-%d", 10)})
	create(t, c, []string{"lone"}, 1)
	groups := create(t, c, names("route-%d", 950), 5)
	for i, name := range names("route-%d", 20) {
		if g, err := c.Lookup(t.Context(), name); err != nil || g.Crew != group.Crew(i%10+2) {
			t.Errorf("%s: %v, %v", name, g, err)
		}
	}
	wantCrews(t, groups[1:], 10, 95, true)
}

func TestRefusals(t *testing.T) {
	c := NewClient(newDirect(), Config{ShardHosts: names("host-%d", 3)})
	for name, replicas := range map[string]int{"": 1, "a/b": 1, group.Catalog.Name: 1, strings.Repeat("x", 65): 1, "even": 2, "many": 5} {
		if err := c.Create(t.Context(), "", []string{"fine", name}, replicas); !errors.Is(err, ErrInvalid) {
			t.Errorf("%q with %d: %v", name, replicas, err)
		}
	}
	if _, err := c.Lookup(t.Context(), "fine"); !errors.Is(err, ErrNotFound) {
		t.Errorf("after the refusals: %v", err)
	}
}

func TestSilenceIsNotAbsence(t *testing.T) {
	d := newDirect()
	c := NewClient(d, Config{ShardHosts: names("host-%d", 5)})
	create(t, c, []string{"known"}, 5)
	d.err = errors.New("no answer")
	if _, err := c.Lookup(t.Context(), "other"); !errors.Is(err, d.err) {
		t.Errorf("an unknown name: %v", err)
	}
	if _, err := c.Lookup(t.Context(), "known"); err != nil {
		t.Errorf("a known name: %v", err)
	}
}

// A read was answered before a group was made, and the answer is still on its
// way. Lookups that begin now must not settle for it, but may share the next.
func TestMissesShareOnlyAFreshRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDirect()
		d.held = make(chan struct{})
		c := NewClient(d, Config{})
		go c.List(t.Context())
		synctest.Wait()
		Machine{}.Apply(d, creation{replicas: 1, nodesPerWorker: 1, sites: []site{{}}, machine: Deployment{"m", 1}, names: []string{"new"}}.encode())
		var lookups sync.WaitGroup
		for range 100 {
			lookups.Go(func() {
				if _, err := c.Lookup(t.Context(), "new"); err != nil {
					t.Error(err)
				}
			})
		}
		synctest.Wait()
		close(d.held)
		if lookups.Wait(); d.reads != 2 {
			t.Errorf("%d reads", d.reads)
		}
	})
}

func FuzzMachine(f *testing.F) {
	seed := creation{replicas: 3, nodesPerWorker: 2, sites: []site{{host: 0}, {host: 1}, {host: 1, down: true}, {zone: 3, host: 3}}, machine: Deployment{"m", 1}, names: []string{"a", "b", "c"}}.encode()
	f.Add(seed, head{last: 1, crew: 1, shards: []int{9}, load: []int{1}}.encode())
	f.Add(append([]byte{byte(opReinstate)}, encodeEntries(pinnedEntry)...), []byte{})
	f.Add(creation{replicas: 1, nodesPerWorker: 2, crews: 1, sites: []site{{}}, machine: Deployment{"m", 1}, names: []string{"a", "b", "c"}}.encode(), []byte{})
	f.Add(repacking{Packing{2, 1}, [][]mover{{{1, 0}}}}.encode(), []byte{})
	f.Add(step{op: opSucceed, number: 1, id: 1, from: 1, successor: 2}.encode(), []byte{})
	f.Add(append([]byte{byte(opReinstate)}, encodeEntries(pinnedSuccessor)...), []byte{})
	f.Fuzz(func(t *testing.T, input, stored []byte) {
		d := newDirect()
		d.Put(keyHead, stored)
		Machine{}.Apply(d, input)
		Machine{}.Apply(d, seed)
		Machine{}.Query(d, input)
		decodeEntries(input)
	})
}

// A race is a group client that lets a rival go first, once, just before a write.
type race struct {
	*direct
	rival func()
}

func (r *race) Do(ctx context.Context, g group.Group, request mail.Request) (state.Outcome, error) {
	if request.Verb == mail.Write && r.rival != nil {
		r.rival()
		r.rival = nil
	}
	return r.direct.Do(ctx, g, request)
}

// Bug Z5.
func TestTheLoserOfARaceForANameIsToldOfTheOtherMachine(t *testing.T) {
	d, cfg := newDirect(), Config{ShardHosts: names("host-%d", 5)}
	d.program = append(d.program, state.Release{Name: "other", Oldest: 1, Newest: 1})
	rival := func() { check(t, NewClient(d, cfg).Create(t.Context(), "other", []string{"g"}, 5)) }
	if err := NewClient(&race{d, rival}, cfg).Create(t.Context(), "m", []string{"g"}, 5); !errors.Is(err, ErrInvalid) {
		t.Errorf("the loser is told %v", err)
	}
}
