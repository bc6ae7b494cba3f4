// Package keeper keeps every node staffed: it listens to the workers, and asks
// the platform for a new one when one has died, fallen silent or grown old.
//
// Safety does not rest on the staffing, which stores nothing. The store's fence
// settles who runs a node, so the worst that a mistaken keeper can do is to
// evict a healthy worker. Three habits make that rare:
//
//   - It concludes nothing from silence until it has asked, and while it does
//     not hear its own letters, or is on the small side of a partition, it
//     concludes nothing at all.
//   - It fixes each bid before the launch, one above the partition's counter.
//     Launches that race, even from rival keepers, carry the same bid, and all
//     but one lose.
//   - It believes a worker's report whoever launched the worker.
//
// [Keeper] is a pure core, and package server connects one to the world. Every event
// ends in reconcile, which looks at one crew and decides what its slots want; see
// crew.go. Those that want a worker queue for the platform in the order of package plan; see queue.go. A running
// worker is offered the nodes of groups that join its crew; see offer.go.
package keeper

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/keeper/plan"
	"github.com/ferrybook/mayfly/internal/keeper/reach"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/platform"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/mailbox"
	"github.com/ferrybook/mayfly/store"
)

// A Platform starts workers. Each call ends in exactly one call of done, on the
// keeper's loop, in a later event, and within a second or two.
type Platform interface {
	// Launch asks a launcher for a worker. nil means that it has accepted, and
	// launch.ErrThrottled that it has not. After any other error the worker
	// may or may not start.
	Launch(launcher string, o invocation.Orders, done func(error))
	// ListWorkers asks a launcher for the workers that it is running. Only their IDs and slots are used.
	// A platform that cannot tell answers errors.ErrUnsupported.
	ListWorkers(launcher string, done func(workers []platform.Process, err error))
}

// A Launcher is one place where workers can be started.
type Launcher struct {
	Name string `json:"name"`           // unique; package server takes it for the launcher's address
	Host string `json:"host"`           // its host
	Zone string `json:"zone,omitempty"` // of that host, if the cluster has zones
	// Draining says that it gets no new worker, and that those which it has are to be replaced.
	Draining bool `json:"draining,omitempty"`
}

// Options are what a Keeper needs.
type Options struct {
	Name       string        // unique among the keepers, and best kept across restarts
	Host       string        // that it runs on, as a Launcher would name it
	ColdStart  time.Duration // the platform's median
	Elastic    bool          // the platform has cores for any number of starts at once; see window.go
	Retention  time.Duration // for the workers' orders
	Bandwidth  float64       // likewise
	Piggybacks bool          // likewise
	// Cluster is the cluster's ID, which names its catalog.
	Cluster string
	// ShardZones is the zone of each shard, if the cluster has zones.
	ShardZones []string

	// IdleAfter, unless 0, is how long a group may go without a call before it sleeps: see sleep.go. The rest count only with it.
	IdleAfter        time.Duration
	CrewSize         int     // the most groups in a dynamic crew
	CrewCalls        float64 // the calls a second at which a dynamic crew is split
	MostAwake        int     // groups; 0 for as many as a keeper can look after
	MostDynamicCrews int     // that the launchers have room for; 0 if that is not known

	Loop     *loop.Loop
	Shards   store.Shards      // answers on Loop
	Multi    store.MultiShards // likewise; may be nil
	Platform Platform
	Mail     mailbox.Sender
	// Listen has the letters for an address, on any lane, handed to Deliver.
	Listen func(mailbox.Address) (stop func())
	// Registry begins a linearizable read of the catalog, and gives done those of some groups that are live. It
	// calls done once, on Loop, in a later event, and within a second or two.
	Registry func(asked []group.ID, done func(live []group.Group, err error))
	Logger   *slog.Logger
}

// A Keeper staffs the crews in its buckets. All its methods must be called within
// a turn of its loop.
type Keeper struct {
	opt  Options
	loop *loop.Loop
	out  *mail.Outbox

	listed bool // the catalog has been read
	crews  map[group.Crew]*crew
	byID   map[group.ID]group.Group // the groups

	sleeps         bool          // idle groups do
	sleeplessUntil time.Duration // see agreeAfter
	idleGroups     *idleGroups   // nil unless they do, and this keeper has the dynamic crews

	membership membership
	isolation  isolation
	dawn       dawn
	cover      cover
	hearing    hearing
	queue      queue
	fleet      fleet
	shortage   shortage
	registry   registry
	directory  Directory
	shards     *reach.Table
	rollOrigin uint64 // of its roll calls' numbers, so that no other keeper's pass for them
	congestion health.Congestion
	relayed    int          // requests, since the last tick
	described  []plan.Group // kept for its memory; see describe
	totals     Totals
}

// Start starts a keeper. It staffs the catalog as soon as it has a launcher.
func Start(opt Options) *Keeper {
	catalog := group.CatalogOf(opt.Cluster)
	k := &Keeper{
		opt: opt, loop: opt.Loop, out: mail.NewOutbox(opt.Loop, opt.Mail),
		sleeps:     opt.IdleAfter > 0,
		crews:      map[group.Crew]*crew{},
		byID:       map[group.ID]group.Group{catalog.ID: catalog},
		fleet:      fleet{byName: map[string]*launcherState{}, hosts: map[string]*hostState{}, tried: -time.Hour},
		cover:      cover{keepers: map[string]time.Duration{}, shards: map[int]time.Duration{}},
		shortage:   shortage{wants: map[string][]mail.Want{}},
		hearing:    hearing{sought: map[group.Slot]time.Duration{}},
		dawn:       dawn{running: map[group.Slot]bool{}},
		rollOrigin: opt.Loop.Rand().Uint64(),
	}
	k.shards = reach.New(opt.Loop, opt.Shards, k.kick) // it may have thought itself isolated
	k.shards.Replace(nil, catalog.Shards)
	k.isolation.heard = k.loop.Now()
	k.queue.timer = k.loop.NewTimer(k.kick)
	k.startMembership()
	return k
}

// Reach returns the table of the shards that answer, which the steward shares.
func (k *Keeper) Reach() *reach.Table { return k.shards }

// SetGroups is UpdateGroups, given all the groups that may run.
func (k *Keeper) SetGroups(groups []group.Group) {
	gone := maps.Clone(k.byID)
	for _, g := range groups {
		delete(gone, g.ID)
	}
	delete(gone, group.CatalogOf(k.opt.Cluster).ID)
	k.UpdateGroups(groups, slices.Collect(maps.Keys(gone)))
}

// UpdateGroups tells the keeper of groups that may run, in order of number, and of those that no longer may.
// A group that has moved leaves one crew and joins another.
func (k *Keeper) UpdateGroups(changed []group.Group, gone []group.ID) {
	var placed []*crew
	for _, g := range changed {
		if c := k.place(g.ID, g.Placement()); c != nil {
			placed = append(placed, c)
		}
	}
	k.resettle(placed)

	var left []group.Group
	fresh := make([]group.Group, 0, len(changed))
	if !k.listed { // to grow the map by steps would stop a keeper with very many routes for long
		known := k.byID
		k.byID = make(map[group.ID]group.Group, len(changed))
		maps.Copy(k.byID, known)
	}
	leave := func(id group.ID) {
		if g := k.staffed(id); g != nil {
			left = append(left, g.Group)
		}
	}
	for _, id := range gone {
		leave(id)
		k.shards.Replace(k.byID[id].Shards, nil)
		if delete(k.byID, id); k.idleGroups != nil {
			k.endIdleGroup(id, 0)
			delete(k.idleGroups.rounds.unknowns, id)
		}
	}
	for _, g := range changed {
		known, listed := k.byID[g.ID]
		g = g.In(known.Placement()) // a worker may have told of a later one
		if !listed || known.Moves != g.Moves && !k.sleeps {
			leave(g.ID)
			fresh = append(fresh, g)
		}
		k.shards.Replace(known.Shards, g.Shards)
		k.byID[g.ID] = g
	}
	k.listed = true
	slices.SortFunc(left, byNumber)
	k.forget(left)
	k.enrol(fresh)
}

// enrolAll follows a change to which groups the keeper is to staff.
func (k *Keeper) enrolAll() {
	if k.sleeps {
		k.enrol([]group.Group{k.byID[group.CatalogOf(k.opt.Cluster).ID]})
	} else {
		k.enrol(slices.SortedFunc(maps.Values(k.byID), byNumber))
	}
}

// enrol adds those of the groups that are in the keeper's buckets to their crews. Where groups sleep, they begin asleep.
func (k *Keeper) enrol(groups []group.Group) {
	var grown []*crew
	for _, g := range groups {
		if k.sleeps && !g.IsCatalog() {
			if k.idleGroups != nil {
				k.idleGroups.rounds.enqueue(g.ID, inTurn)
				k.idleGroups.rounds.distrust(g.ID, everyRecord(g))
			}
		} else if c := k.crew(g.Crew); c != nil && c.byID[g.ID] == nil {
			c.add(g)
			grown = append(grown, c)
		}
	}
	k.resettle(grown)
}

// resettle follows a change to the groups of some crews, which may be listed many times.
func (k *Keeper) resettle(crews []*crew) {
	slices.SortFunc(crews, func(a, b *crew) int { return cmp.Compare(a.id, b.id) })
	for _, c := range slices.Compact(crews) {
		for i := range c.slots {
			c.slots[i].settle()
		}
		k.reconcile(c)
	}
}

// Deliver hands the keeper a letter from one of its mailboxes.
func (k *Keeper) Deliver(letter []byte) {
	messages, _ := mail.Decode(letter) // a damaged letter is a lost letter
	k.Receive(messages)
}

// Receive is Deliver for a letter that is already decoded.
func (k *Keeper) Receive(messages []mail.Message) {
	for _, m := range messages {
		switch m := m.(type) {
		case *mail.Alive:
			k.heardAlive(m)
		case *mail.Pulse:
			k.heardPulse(m)
		case *mail.Request:
			k.relayRequest(m)
		case *mail.Reply:
			k.relayReply(m)
		case *mail.Wake:
			k.heardWake(m)
		case *mail.RegistryQuery:
			k.heardQuery(m)
		case *mail.Lookup:
			k.heardLookup(m)
		case *mail.Report:
			k.dawn.heard = true
			k.tellEra(m)
			k.noteHeard(m.Slot)
			k.heardOf(m.Invocation)
			if s := k.slot(m.Slot); s != nil {
				k.followDynamicCrew(s.crew, m)
				k.followWorker(m)
				k.heardReport(s, m)
				k.reconcile(s.crew)
			}
		case *mail.Exit:
			k.heardOf(m.Invocation)
			if s := k.slot(m.Slot); s != nil {
				k.heardExit(s, m)
				k.reconcile(s.crew)
			}
		}
	}
}

// Staffs reports whether a crew is in one of this keeper's buckets, and not left to the others.
func (k *Keeper) Staffs(id group.Crew) bool {
	return k.membership.buckets[id.Bucket()].loop != nil && !k.hearing.abstaining
}

// crew returns nil for a crew that is in another keeper's bucket. Workers may be
// heard before their groups are listed, so a crew can be empty.
func (k *Keeper) crew(id group.Crew) *crew {
	b := &k.membership.buckets[id.Bucket()]
	if b.loop == nil {
		return nil
	}
	c := k.crews[id]
	if c == nil {
		c = newCrew(id, b)
		c.timer = b.loop.NewTimer(func() { k.reconcile(c) })
		k.crews[id] = c
		b.crews = append(b.crews, c)
	}
	return c
}

func (k *Keeper) slot(id group.Slot) *slot {
	if id.Node < 1 || id.Node > group.MaxNodes {
		return nil
	}
	c := k.crew(id.Crew)
	if c == nil {
		return nil
	}
	return &c.slots[id.Node-1]
}

// never is a time that does not come.
const never = time.Duration(1<<63 - 1)
