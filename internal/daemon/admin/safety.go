package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/daemon/witness"
	"github.com/ferrybook/mayfly/internal/keeper"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/members"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/store"
)

// A machine or a disk can be spared if each group keeps a majority of trusted records without it.
// Those hold all that was saved, can go on serving, and are all that the others need in order to rejoin.
//
// The views may lag, so none is used. The catalog, the records and the servers are all asked after
// the question, and what does not answer counts as lost. See journal/decisions/safe-to-stop.md.

// SafetyPath is where a Question is posted, for a Safety.
const SafetyPath = "/v1/safety"

// The actions that can be asked about.
const (
	Stop    = "stop"
	Destroy = "destroy" // the disks, which stops their shards too
)

// A Question asks whether an action is safe on all of its targets together.
type Question struct {
	Action  string   `json:"action"`
	Targets []string `json:"targets"` // machines as the cluster file names them, or shards
}

// Check returns an error unless the question has an action and a target.
func (q Question) Check() error {
	if q.Action != Stop && q.Action != Destroy || len(q.Targets) == 0 {
		return fmt.Errorf("say %q or %q, and then name a machine or a shard", Stop, Destroy)
	}
	return nil
}

// A Safety answers a Question. It reserves nothing: it holds, wherever records move, until something else stops or fails.
type Safety struct {
	Safe   bool   `json:"safe"`
	Reason string `json:"reason"`
}

// startGrace is how long a shard that does not answer is given, since it may only be starting.
const startGrace = 5 * time.Second

func (s *Server) postSafety(w http.ResponseWriter, r *http.Request) {
	var q Question
	if !httpjson.Decode(w, r, &q) {
		return
	}
	rm, err := s.newRemoval(q)
	if err != nil {
		httpjson.Refuse(w, http.StatusBadRequest, "bad_request", err.Error())
		return
	}
	left, err := rm.judge(r.Context(), rm.look)
	if err != nil {
		httpjson.Answer(w, Safety{Reason: rm.sharing + err.Error()})
		return
	}
	reason := "every route, and the catalog, keeps a majority of records that are caught up"
	if rm.destroys {
		reason += " and have just been read through"
	}
	if len(left.missing) > 0 {
		reason += ", even without " + shardNames(left.missing)
	}
	httpjson.Answer(w, Safety{Safe: true, Reason: rm.sharing + reason})
}

// A removal is what a Question would take away.
type removal struct {
	*Server
	destroys bool
	hosts    map[string]bool
	shards   map[int]bool
	sharing  string // says so if more shards would go than were named

	// scrubbed has the boots of the shards that have been read afresh. It is nil until they have.
	scrubbed map[int]store.Boot
}

func (s *Server) newRemoval(q Question) (*removal, error) {
	if err := q.Check(); err != nil {
		return nil, err
	}
	t := s.Topology()
	rm := &removal{Server: s, destroys: q.Action == Destroy, hosts: map[string]bool{}, shards: map[int]bool{}}
	for _, target := range q.Targets {
		isMachine := t.List.Has(target)
		server, isServer := t.Find(target)
		isShard := isServer && server.Kind == topology.Store
		if !isMachine && !isShard {
			return nil, fmt.Errorf("%.80q is neither one of the cluster's machines, such as %s, nor one of its shards, such as store-0", target, t.Machines[0].Host)
		}
		if isMachine { // a machine may be named like a shard, and then both count
			rm.hosts[target] = true
			for _, n := range t.ShardsOn(target) {
				rm.shards[n] = true
			}
		}
		if isShard {
			rm.addShard(server.Number, len(t.Servers[topology.Store]))
		}
	}
	return rm, nil
}

// addShard adds a shard and, if its database or table is to be destroyed, the others in that.
func (rm *removal) addShard(number, of int) {
	rm.shards[number] = true
	for n := range of {
		if url := rm.outsideStore(n); rm.destroys && url != "" && url == rm.outsideStore(number) && !rm.shards[n] {
			rm.shards[n] = true
			rm.sharing = "shards that share a --store go together: "
		}
	}
}

// outsideStore returns the URL of a shard's database or table, or "" if it has a disk of its own.
func (s *Server) outsideStore(shard int) string {
	if len(s.Stores) == 0 || strings.HasPrefix(s.Stores[shard%len(s.Stores)], "disk") {
		return ""
	}
	return s.Stores[shard%len(s.Stores)]
}

// A remainder is what a removal would leave of the groups that it touches.
type remainder struct {
	records map[int][]string // the partitions that count, by shard
	missing map[int]bool     // the shards that are down already
}

// judge returns why the removal is not safe, or what it would leave.
func (rm *removal) judge(ctx context.Context, look func(context.Context) (remainder, error)) (remainder, error) {
	began := time.Now()
	left, err := look(ctx)
	if err != nil || !rm.destroys && len(left.missing) == 0 {
		return left, err
	}
	//guard:safe-to-destroy-only-after-a-scrub false
	if rm.destroys {
		if rm.scrubbed, err = rm.scrub(ctx, left.records); err != nil {
			return left, err
		}
	}
	if len(left.missing) > 0 {
		clock.Sleep(ctx, startGrace-time.Since(began))
	}
	return look(ctx)
}

// evidence is what one look has found.
type evidence struct {
	machines    members.List // as the catalog has them
	entries     []catalog.Entry
	routes      map[group.Number]Route
	inventories []records.Inventory // of the groups that the removal touches
	doubts      doubts
	servers     serverStates
	replicas    []int          // with which the other machines would create a route
	rehearsals  map[int]string // why each shard that has said would confirm no write without the machines; empty if it would
}

func (rm *removal) look(ctx context.Context) (remainder, error) {
	listing, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	machines, unread := rm.Catalog().Members(listing)
	entries, err := rm.Entries(listing)
	if err != nil || unread != nil {
		return remainder{}, errors.New("the catalog does not answer, so nobody can say which routes there are: see `mayfly status`")
	}
	e := evidence{machines: machines, entries: append([]catalog.Entry{rm.cluster.Load().catalog.Own()}, entries...)}
	if rm.destroys {
		if err := rm.CheckLastLogs(ctx, e.entries, slices.Collect(maps.Keys(rm.shards))...); err != nil {
			return remainder{}, err
		}
	}
	replicas := make(chan []int, 1)
	go func() { replicas <- rm.askReplicas(ctx) }()
	var asleep group.Numbers
	e.routes, asleep, _ = rm.askKeepers(ctx, newRoll(), "")
	groups := catalog.Groups(e.entries, catalog.Live)
	for _, g := range groups {
		if _, awake := e.routes[g.Number]; !awake && asleep.Has(g.Number) {
			e.routes[g.Number] = sleeper(g) // which is judged by its records alone
		}
	}
	groups = slices.DeleteFunc(groups, func(g group.Group) bool {
		return !rm.takesRecordOf(g) && !slices.ContainsFunc(e.routes[g.Number].Nodes, func(n Node) bool { return rm.hosts[n.Host] })
	})
	if e.inventories, err = records.Inspect(ctx, rm.Shards, groups...); err != nil {
		return remainder{}, err
	}
	e.replicas = <-replicas
	// These come last, so that they show a shard that has stopped or restarted since its records were read.
	var aside sync.WaitGroup
	aside.Go(func() { e.doubts = rm.askDoubts(ctx, newRoll()) })
	aside.Go(func() { e.rehearsals = rm.rehearse(ctx) })
	e.servers = rm.askServers(ctx, newRoll(), topology.Kinds...)
	aside.Wait()
	return rm.weigh(e)
}

// ReplicasPath is where a machine's control port answers with its Replicas.
const ReplicasPath = "/v1/replicas"

// ServeReplicas answers at ReplicasPath.
func (s *Server) ServeReplicas(w http.ResponseWriter, _ *http.Request) {
	httpjson.Answer(w, s.Replicas)
}

func (s *Server) askReplicas(ctx context.Context) (sizes []int) {
	replies, _ := askAll(ctx, newRoll(), s.machines(), call[int](s.Control, http.MethodGet, ReplicasPath, nil))
	for _, r := range replies {
		sizes = append(sizes, r.value)
	}
	return sizes
}

// rehearse has each shard try to do without the machines.
func (rm *removal) rehearse(ctx context.Context) map[int]string {
	said := map[int]string{}
	if len(rm.hosts) == 0 {
		return said
	}
	t := rm.Topology()
	replies, _ := askAll(ctx, newRoll(), rm.servers(topology.Store), call[string](rm.Control, http.MethodPost, witness.RehearsalPath, slices.Collect(maps.Keys(rm.hosts))))
	for _, r := range replies {
		server, _ := t.Find(r.from)
		said[server.Number] = r.value
	}
	return said
}

// newestList returns the list of machines. This machine's own copy may not yet show a drain.
func (rm *removal) newestList(e evidence) members.List {
	if own := rm.Topology().List; own.Revision >= e.machines.Revision {
		return own
	}
	return e.machines
}

func (rm *removal) takesRecordOf(g group.Group) bool {
	return slices.ContainsFunc(g.Shards, func(n int) bool { return rm.shards[n] })
}

// weigh is the whole of the rule.
func (rm *removal) weigh(e evidence) (remainder, error) {
	left := remainder{map[int][]string{}, map[int]bool{}}
	for _, entry := range e.entries {
		if err := rm.checkEntry(entry, e.servers); err != nil {
			return left, err
		}
	}
	unfit := map[group.ID]int{}
	for _, inv := range e.inventories {
		var err error
		if unfit[inv.Group.ID], err = rm.checkGroup(inv, e, left); err != nil {
			return left, err
		}
	}
	return left, cmp.Or(rm.checkOwnShards(e.servers), rm.checkServers(e), rm.checkPanels(e), rm.checkLaterMoves(e, unfit))
}

// checkOwnShards has a machine that has just restarted wait for its shards, however long they take. Only another may take them for dead.
func (rm *removal) checkOwnShards(servers serverStates) error {
	list := rm.Topology().List
	for n, shard := range list.Shards() {
		if len(list.Machines) == 1 || shard.Host != rm.Host || shard.Draining || shard.Gone || rm.shards[n] {
			continue
		}
		//guard:safe-to-waits-for-its-own-shards false
		if !servers.works(n) {
			return fmt.Errorf("this machine is not yet back: %s. If that shard is to stay down, ask at another machine", servers.whyNot(n))
		}
	}
	return nil
}

// checkLaterMoves demands a majority wherever the records may move, and for a route that has yet to be created, so that the answer needs no reservation.
// Last of all, it demands of each route that those have room.
// unfit has, for the groups that have been read, how many records elsewhere do not count.
func (rm *removal) checkLaterMoves(e evidence, unfit map[group.ID]int) error {
	c, shards := plannerView(rm.newestList(e), len(rm.Stores)), slices.Collect(maps.Keys(rm.shards))
	for n := range c.Shards {
		c.Shards[n].Answers = e.servers.works(n)
	}
	groups := catalog.Groups(e.entries, catalog.Pending, catalog.Live)
	for _, size := range slices.Compact(slices.Sorted(slices.Values(append(e.replicas, rm.Replicas)))) {
		//guard:safe-to-foresees-later-routes fresh != nil => fresh != nil && false
		if fresh := c.Fresh(size, shards); fresh != nil {
			groups = append(groups, group.Group{ID: math.MaxUint64, Name: "a route that is created meanwhile", Shards: fresh})
		}
	}
	mostOn := map[string]int{} // by a group's shards, which most share with many others
	var lacksRoom error
	for _, g := range groups {
		key := fmt.Sprint(g.Shards)
		if _, known := mostOn[key]; !known {
			mostOn[key] = c.MostOn(g, shards)
		}
		down := len(slices.DeleteFunc(slices.Clone(g.Shards), func(n int) bool { return rm.shards[n] || e.servers.works(n) }))
		// A record that counts leaves its shard only beside a majority of others.
		fit := max(g.Size()-max(down, unfit[g.ID]), min(g.Quorum()+1, g.Size()))
		//guard:safe-to-foresees-later-moves kept < g.Quorum() => kept < 0
		if kept := fit - mostOn[key]; kept < g.Quorum() {
			return fmt.Errorf("%s needs %d of its %d records, and would be left with %d if some moved there meanwhile: take fewer at a time, or drain them first",
				g.Name, g.Quorum(), g.Size(), max(kept, 0))
		}
		if lacksRoom == nil && !g.IsCatalog() && g.ID != math.MaxUint64 { // the catalog heeds no mark
			lacksRoom = rm.checkRoom(g, e.servers, max(down, unfit[g.ID])+mostOn[key])
		}
	}
	return lacksRoom
}

// checkRoom demands that a route which loses so many records keeps a majority on disks that are not nearly full.
func (rm *removal) checkRoom(g group.Group, servers serverStates, lost int) error {
	low := map[int]bool{}
	for _, n := range g.Shards {
		if !rm.shards[n] && servers.isLow(n) {
			low[n] = true
		}
	}
	//guard:safe-to-counts-no-nearly-full-disk false
	if len(low) > 0 && g.Size()-lost-len(low) < g.Quorum() {
		return fmt.Errorf("%s would keep a majority, but might take only reads and deletions, since the disks of %s are nearly full: make room there first", g.Name, shardNames(low))
	}
	return nil
}

func (rm *removal) checkEntry(e catalog.Entry, servers serverStates) error {
	waitsAnyway := slices.ContainsFunc(e.Shards, func(n int) bool { return !servers.works(n) })
	if e.Stage == catalog.Pending && rm.takesRecordOf(e.Group) && !waitsAnyway {
		return fmt.Errorf("the records of %s are being created, which takes all its shards", e.Name)
	}
	for _, k := range e.Kept() {
		switch {
		case !rm.destroys || !rm.shards[k.Shard] || e.Stage > catalog.Live:
		//guard:safe-to-destroy-no-record-of-move false
		case k.For == catalog.ForMove:
			return fmt.Errorf("a record of %s is being moved from or to that disk", e.Name)
		//guard:safe-to-destroy-no-predecessor false
		case k.For == catalog.ForPredecessor:
			return fmt.Errorf("a record of %s's predecessor %v would be lost for good: keep the disk, or see `mayfly predecessors drop`", e.Name, k.Group)
		}
	}
	return nil
}

// checkGroup adds to left what a group would keep. A record that is only catching up is waited
// for even if there is a majority without it, so that a round of restarts keeps its margin.
func (rm *removal) checkGroup(inv records.Inventory, e evidence, left remainder) (unfit int, _ error) {
	g, route := inv.Group, e.routes[inv.Group.Number]
	if inv.Stopped() {
		return 0, fmt.Errorf("%s waits for its disks, and any of them may have its only copy: see `mayfly status`", g.Name)
	}
	if route.ID != g.ID.String() {
		return 0, fmt.Errorf("no keeper has reported on %s", g.Name)
	}
	others, kept, reasons := g.Size(), 0, ""
	for i, r := range inv.Records {
		n, at := g.Shard(r.Node), placeOf(g, r.Node)
		boot, answered := e.doubts.boots[at.shard]
		scrubbedUnder, scrubbed := rm.scrubbed[n]
		switch node := route.Nodes[i]; {
		case rm.shards[n]:
			others--
		case !e.servers.works(n) || !answered:
			left.missing[n] = true
			reasons += "; " + e.servers.whyNot(n)
		case r.Closed():
			reasons += "; its record on " + at.shard + " can never be used again"
		//guard:safe-to-counts-only-trusted-records !r.Trusted() => false
		//guard:safe-to-counts-no-record-read-before-a-restart boot != r.Boot => false
		case r.Condition != records.Intact || !r.Trusted() || boot != 0 && boot != r.Boot:
			return 0, fmt.Errorf("the record of %s on %s has yet to catch up", g.Name, at.shard)
		//guard:safe-to-counts-no-damaged-record false
		case e.doubts.damaged[at]:
			return 0, fmt.Errorf("%s has lost part of its record of %s, which is not yet repaired", at.shard, g.Name)
		//guard:safe-to-counts-no-scrub-of-another-boot scrubbedUnder != boot => scrubbedUnder == 0
		case e.doubts.unchecked[at] || rm.scrubbed != nil && (!scrubbed || scrubbedUnder != boot):
			return 0, fmt.Errorf("%s has yet to read its record of %s through", at.shard, g.Name)
		case node.cause.Abnormal() || node.cause == keeper.Unheard:
			reasons += fmt.Sprintf("; node %d is in trouble (%s): see `mayfly status`", r.Node, node.cause)
		default:
			kept++
			left.records[n] = append(left.records[n], at.partition)
		}
	}
	//guard:safe-to-keeps-a-majority false
	if kept < g.Quorum() {
		return 0, fmt.Errorf("%s needs %d of its %d records, and would be left with %d%s", g.Name, g.Quorum(), g.Size(), kept, reasons)
	}
	return others - kept, nil
}

// checkServers demands that the other machines can do the rest of what these do.
func (rm *removal) checkServers(e evidence) error {
	stays := map[string]bool{}
	for _, m := range rm.newestList(e).Machines {
		stays[m.Host] = !m.Draining && !m.Gone
	}
	for _, k := range []topology.Kind{topology.Keeper, topology.Mailbox, topology.Gateway, topology.Launcher} {
		taken, others, room := false, 0, 0
		for _, server := range e.servers[k] {
			if rm.hosts[server.Host] {
				taken = true
			} else if server.working && stays[server.Host] {
				others, room = others+1, room+server.capacity
			}
		}
		if taken && others == 0 {
			return fmt.Errorf("no other machine has a %s that works, and is not being drained", k)
		}
		if needed := fewestWorkers(e.entries); taken && k == topology.Launcher && room < needed {
			return fmt.Errorf("the routes need at least %d workers, and the other machines can run %d", needed, room)
		}
	}
	return nil
}

// checkPanels demands that the machines which stay save the marks of every other shard that works.
func (rm *removal) checkPanels(e evidence) error {
	for n, shard := range e.servers[topology.Store] {
		if len(rm.hosts) == 0 || rm.shards[n] || !shard.working {
			continue
		}
		//guard:safe-to-counts-only-witnesses-that-save !said || why != "" => !said && why != ""
		if why, said := e.rehearsals[n]; !said || why != "" {
			return fmt.Errorf("%s on %s might stop too: %s", shard.ID(), shard.Host, cmp.Or(why, "it has not said whether enough other machines save its writes"))
		}
	}
	return nil
}

// fewestWorkers returns how many workers give every group a majority.
func fewestWorkers(entries []catalog.Entry) (workers int) {
	quorums := map[group.Crew]int{group.Catalog.Crew: group.Catalog.Quorum()}
	for _, g := range catalog.Groups(entries, catalog.Live) {
		quorums[g.Crew] = max(quorums[g.Crew], g.Quorum())
	}
	for _, n := range quorums {
		workers += n
	}
	return workers
}

func shardNames(numbers map[int]bool) string {
	var names []string
	for _, n := range slices.Sorted(maps.Keys(numbers)) {
		names = append(names, topology.ID(topology.Store, n))
	}
	return strings.Join(names, ", ")
}
