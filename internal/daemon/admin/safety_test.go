package admin

import (
	"context"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/base/rollcall"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/keeper"
	"github.com/ferrybook/mayfly/internal/keeper/disks"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/store"
)

// fiveWellMachines returns machines a to e, which have one server of each kind.
func fiveWellMachines() (topology.Topology, serverStates) {
	var machines []topology.Machine
	for _, host := range []string{"a", "b", "c", "d", "e"} {
		machines = append(machines, topology.Machine{Host: host, Roles: topology.Roles{Shards: 1, Mailboxes: 1, Launchers: 1, Keepers: 1, Gateways: 1}})
	}
	t, states := topology.New(machines), serverStates{}
	for k, servers := range t.Servers {
		for _, s := range servers {
			states[k] = append(states[k], serverState{Server: s, answered: true, working: true, capacity: 2})
		}
	}
	return t, states
}

func (states serverStates) fail(k topology.Kind, numbers ...int) {
	for _, n := range numbers {
		states[k][n].working = false
	}
}

func (states serverStates) fill(shards ...int) {
	for _, n := range shards {
		states[topology.Store][n].room = &shard.Room{Low: true, BeforeFull: 100 << 20}
	}
}

// wellRoute returns the evidence of one route whose records are all trusted under boot 7.
func wellRoute(servers serverStates) evidence {
	g := group.Group{Name: "r", ID: 9, Number: 1, Crew: 1, Shards: []int{0, 1, 2, 3, 4}}
	e := evidence{
		entries: []catalog.Entry{{Group: g, Stage: catalog.Live}}, servers: servers,
		routes:      map[group.Number]Route{1: unstaffed(g)},
		inventories: []records.Inventory{{Group: g}},
		doubts:      doubts{unchecked: map[shardPartition]bool{}, damaged: map[shardPartition]bool{}, boots: map[string]store.Boot{}},
	}
	e.rehearsals = map[int]string{}
	for n := range servers[topology.Store] {
		e.rehearsals[n] = ""
	}
	for _, n := range g.Nodes() {
		r := records.Record{Node: n, Condition: records.Intact}
		r.Boot, e.doubts.boots[placeOf(g, n).shard] = 7, 7
		r.Joined = r.Epoch()
		e.inventories[0].Records = append(e.inventories[0].Records, r)
	}
	return e
}

func TestWhatIsSafeToTakeAway(t *testing.T) {
	t.Parallel()
	second := func(e evidence) shardPartition { return placeOf(e.entries[0].Group, 2) }
	for name, test := range map[string]struct {
		change func(*removal, evidence)
		why    string // empty if it is safe
	}{
		"all is well":                          {func(*removal, evidence) {}, ""},
		"one is dead":                          {func(_ *removal, e evidence) { e.servers.fail(topology.Store, 1) }, ""},
		"its own is empty":                     {func(_ *removal, e evidence) { e.inventories[0].Records[0].Condition = records.Empty }, ""},
		"two are dead or full":                 {func(_ *removal, e evidence) { e.servers.fail(topology.Store, 1, 2) }, "left with 2"},
		"a record is suspect":                  {func(_ *removal, e evidence) { e.inventories[0].Records[1].Joined++ }, "yet to catch up"},
		"a record was not read":                {func(_ *removal, e evidence) { e.inventories[0].Records[1].Condition = records.Unreachable }, "yet to catch up"},
		"a shard has restarted since":          {func(rm *removal, e evidence) { e.doubts.boots["store-1"], rm.scrubbed[1] = 8, 8 }, "yet to catch up"},
		"a shard has lost a table":             {func(_ *removal, e evidence) { e.doubts.damaged[second(e)] = true }, "not yet repaired"},
		"a scrub has failed":                   {func(_ *removal, e evidence) { e.doubts.unchecked[second(e)] = true }, "yet to read"},
		"one restarted during the scrub":       {func(rm *removal, _ evidence) { rm.scrubbed[1] = 6 }, "yet to read"},
		"one came back during the scrub":       {func(rm *removal, _ evidence) { delete(rm.scrubbed, 1) }, "yet to read"},
		"no keeper speaks for it":              {func(_ *removal, e evidence) { clear(e.routes) }, "no keeper has reported"},
		"it is being created":                  {func(_ *removal, e evidence) { e.entries[0].Stage = catalog.Pending }, "being created"},
		"the other gateways are down":          {func(_ *removal, e evidence) { e.servers.fail(topology.Gateway, 1, 2, 3, 4) }, "a gateway"},
		"the other launchers have no room":     {func(_ *removal, e evidence) { e.servers.fail(topology.Launcher, 1, 2) }, "at least 6 workers"},
		"one is nearly full":                   {func(_ *removal, e evidence) { e.servers.fill(1) }, ""},
		"it is nearly full, and so is another": {func(_ *removal, e evidence) { e.servers.fill(0, 1) }, ""},
		"two are nearly full":                  {func(_ *removal, e evidence) { e.servers.fill(1, 2) }, "store-1, store-2 are nearly full"}, // bug BF4
		"one is nearly full, and one dead": {func(_ *removal, e evidence) {
			e.servers.fill(1)
			e.servers.fail(topology.Store, 2)
		}, "nearly full"},
		"a shard would lack witnesses":          {func(_ *removal, e evidence) { e.rehearsals[1] = "too few" }, "too few"}, // bugs BB4 and BF10
		"a shard has not said whether it would": {func(_ *removal, e evidence) { delete(e.rehearsals, 1) }, "has not said"},
		"a dead shard has not said": {func(_ *removal, e evidence) {
			delete(e.rehearsals, 1)
			e.servers.fail(topology.Store, 1)
		}, ""},
		"the machine that is asked has yet to start its shard": {func(rm *removal, e evidence) { // bug TC6
			rm.Host = "b"
			e.servers.fail(topology.Store, 1)
		}, "not yet back"},
		"it is asked about itself": {func(rm *removal, e evidence) {
			rm.Host = "a"
			e.servers.fail(topology.Store, 0)
		}, ""},
		"its creation waits for a dead one": {func(_ *removal, e evidence) {
			e.entries[0].Stage = catalog.Pending
			e.servers.fail(topology.Store, 1)
		}, ""},
		"it has a predecessor": {func(_ *removal, e evidence) {
			e.entries[0].Predecessors = []catalog.Predecessor{{Group: e.entries[0].Group}}
		}, "would be lost for good"},
		"it has a predecessor, and only stops": {func(rm *removal, e evidence) {
			rm.destroys, e.entries[0].Predecessors = false, []catalog.Predecessor{{Group: e.entries[0].Group}}
		}, ""},
		"it has the old record of a move": {func(_ *removal, e evidence) {
			moving := &e.entries[0]
			moving.Joining, moving.Leftovers = 1, []catalog.Leftover{{Group: moving.ID, Record: moving.Record(1)}}
		}, "is being moved"},
		"two nodes' workers crash": {func(_ *removal, e evidence) {
			e.routes[1].Nodes[1].cause, e.routes[1].Nodes[2].cause = keeper.Crashing, keeper.Crashing
		}, "left with 2"},
	} {
		top, servers := fiveWellMachines()
		rm, _ := New(Config{}, top).newRemoval(Question{Destroy, []string{"a"}})
		rm.scrubbed = map[int]store.Boot{1: 7, 2: 7, 3: 7, 4: 7}
		e := wellRoute(servers)
		test.change(rm, e)
		if _, err := rm.weigh(e); err == nil && test.why != "" {
			t.Errorf("%s: it is called safe", name)
		} else if err != nil && (test.why == "" || !strings.Contains(err.Error(), test.why)) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// Bug MV2. Only the catalog knows of the drain so far.
func TestNoServerOfADrainingMachineIsCountedOn(t *testing.T) {
	t.Parallel()
	for _, k := range []topology.Kind{topology.Keeper, topology.Mailbox, topology.Gateway} {
		top, servers := fiveWellMachines()
		rm, _ := New(Config{}, top).newRemoval(Question{Stop, []string{"a"}})
		newer, _ := fiveWellMachines()
		e := wellRoute(servers)
		e.servers.fail(k, 2, 3, 4)
		e.machines = newer.List
		e.machines.Revision++
		for _, e.machines.Machines[1].Draining = range []bool{false, true} {
			if _, err := rm.weigh(e); (err != nil) != e.machines.Machines[1].Draining {
				t.Errorf("the other %s is on %+v, and the objection is %v", k, e.machines.Machines[1], err)
			}
		}
	}
}

// Bugs BF5 and BF6. The shards are well, nearly full, full, silent, and on an outside store.
func TestTheRoomThatAShardIsTakenToHave(t *testing.T) {
	t.Parallel()
	top, _ := fiveWellMachines()
	for n, counters := range []*shard.Counters{
		{FreeBytes: new(int64(900)), Room: shard.Room{BeforeLow: 600, BeforeFull: 880}},
		{FreeBytes: new(int64(120)), Room: shard.Room{Low: true, BeforeFull: 100}},
		{FreeBytes: new(int64(5)), Room: shard.Room{Low: true}, Unwritable: true},
		nil,
		{},
	} {
		port := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if counters == nil {
				panic(http.ErrAbortHandler)
			}
			httpjson.Answer(w, counters)
		}))
		t.Cleanup(port.Close)
		top.Servers[topology.Store][n].Control = port.Listener.Addr().String()
	}
	control, _ := httpjson.NewClient(auth.Security{})
	states := New(Config{Control: control}, top).askServers(t.Context(), &rollcall.Roll{Timeout: time.Minute}, topology.Store)
	if got := states.roomForMoves(); !maps.Equal(got, map[int]int64{0: 600, 1: 0, 2: 0, 3: disks.NoWord}) {
		t.Errorf("moves may bring %v", got)
	}
	for n, fits := range []bool{true, true, false, false, true} {
		survey := []records.Inventory{{Group: group.Group{Shards: []int{n}}, Bytes: 1}}
		if err := disks.CheckRoom(survey, states.roomForSuccessors()); (err == nil) != fits {
			t.Errorf("a successor on shard %d: %v", n, err)
		}
	}
}

// Bugs MV12 and OP13.
func TestWhenARefillIsOver(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(evidence){
		"":                        func(e evidence) { e.inventories[0].Records[1].Condition = records.Empty },
		"its record is empty":     func(e evidence) { e.inventories[0].Records[0].Condition = records.Empty },
		"its record is suspect":   func(e evidence) { e.inventories[0].Records[0].Joined++ },
		"a table is lost":         func(e evidence) { e.doubts.damaged[placeOf(e.entries[0].Group, 1)] = true },
		"the shard has restarted": func(e evidence) { e.doubts.boots["store-0"]++ },
		"the shard is silent":     func(e evidence) { delete(e.doubts.boots, "store-0") },
	} {
		e := wellRoute(nil)
		change(e)
		if err := e.doubts.checkRefilled(0, e.inventories); (err == nil) != (name == "") {
			t.Errorf("%s: the objection is %v", name, err)
		}
	}
}

func TestNothingIsSafeWithoutTheCatalog(t *testing.T) {
	t.Parallel()
	rm, _ := newMockup(t, 2, 1).newRemoval(Question{Stop, []string{"m1"}})
	if _, err := rm.judge(t.Context(), rm.look); err == nil || !strings.Contains(err.Error(), "the catalog does not answer") {
		t.Error(err)
	}
}

// Bug Z24. Each disk finds its damage only at the end of a scrub.
func TestNoDiskIsSafeToDestroyUntilTheOthersScrubsHaveEnded(t *testing.T) {
	t.Parallel()
	top, servers := fiveWellMachines()
	e := wellRoute(servers)
	for n := range top.Servers[topology.Store] {
		var calls atomic.Int32 // since the scrub was asked for
		port := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			d := shard.Doubts{Boot: 7}
			if r.URL.Path == shard.ScrubPath || calls.Load() > 0 {
				if d.Scrubbing = calls.Add(1) < 4; !d.Scrubbing {
					d.Damaged = []string{e.entries[0].Partition(group.Node(n + 1))}
				}
			}
			httpjson.Answer(w, d)
		}))
		t.Cleanup(port.Close)
		top.Servers[topology.Store][n].Control = port.Listener.Addr().String()
	}
	control, _ := httpjson.NewClient(auth.Security{})
	rm, _ := New(Config{Control: control}, top).newRemoval(Question{Destroy, []string{"store-0"}})
	_, err := rm.judge(t.Context(), func(ctx context.Context) (remainder, error) {
		e.doubts = rm.askDoubts(ctx, newRoll())
		return rm.weigh(e)
	})
	if err == nil || !strings.Contains(err.Error(), "not yet repaired") {
		t.Errorf("every other copy is damaged, and the objection is %v", err)
	}
}
