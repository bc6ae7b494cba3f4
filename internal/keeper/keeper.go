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
// crew.go. Those that want a worker queue for the platform in order of need; see queue.go. A running
// worker is offered the nodes of groups that join its crew; see offer.go.
package keeper

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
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
	Name      string        // unique among the keepers, and best kept across restarts
	Host      string        // that it runs on, as a Launcher would name it
	ColdStart time.Duration // the platform's median
	Elastic   bool          // the platform has cores for any number of starts at once; see window.go
	Retention time.Duration // for the workers' orders
	Bandwidth float64       // likewise
	Riders    bool          // likewise
	// Cluster is the cluster's ID, which names its catalog.
	Cluster string
	// ShardZones is the zone of each shard, if the cluster has zones.
	ShardZones []string

	Loop     *loop.Loop
	Shards   store.Shards // answers on Loop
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

	groups []group.Group // in order of number, the catalog first
	listed bool          // the catalog has been read
	crews  map[group.Crew]*crew
	byID   map[group.ID]group.Group // the groups

	membership membership
	isolation  isolation
	cover      cover
	hearing    hearing
	queue      queue
	fleet      fleet
	shortage   shortage
	registry   registry
	shards     map[int]*prober // those that have been in doubt
	rollOrigin uint64          // of its roll calls' numbers, so that no other keeper's pass for them
	congestion health.Congestion
	relayed    int // requests, since the last tick
	totals     Totals
}

// Start starts a keeper. It staffs the catalog as soon as it has a launcher.
func Start(opt Options) *Keeper {
	catalog := group.CatalogOf(opt.Cluster)
	k := &Keeper{
		opt: opt, loop: opt.Loop, out: mail.NewOutbox(opt.Loop, opt.Mail),
		groups:     []group.Group{catalog},
		crews:      map[group.Crew]*crew{},
		byID:       map[group.ID]group.Group{catalog.ID: catalog},
		fleet:      fleet{byName: map[string]*launcherState{}, hosts: map[string]*hostState{}, tried: -time.Hour},
		cover:      cover{keepers: map[string]time.Duration{}, shards: map[int]time.Duration{}},
		hearing:    hearing{sought: map[group.Slot]time.Duration{}},
		shards:     map[int]*prober{},
		rollOrigin: opt.Loop.Rand().Uint64(),
	}
	k.isolation.addShards(catalog)
	k.isolation.heard = k.loop.Now()
	k.queue.timer = k.loop.NewTimer(k.kick)
	k.startMembership()
	return k
}

// SetGroups tells the keeper which groups may run. The list is in order of number.
// A group that has moved leaves one crew and joins another.
func (k *Keeper) SetGroups(groups []group.Group) {
	var moved []*crew
	groups = slices.Clone(groups)
	for i, g := range groups {
		switch known := k.byID[g.ID]; {
		case g.Generation() < known.Generation(): // a worker has told of it
			groups[i] = g.In(known.Placement())
		case g.Generation() > known.Generation():
			if c := k.place(g.ID, g.Placement()); c != nil {
				moved = append(moved, c)
			}
		}
	}
	k.resettle(moved)

	before, was := k.groups, k.byID
	k.groups, k.listed = slices.Concat(k.groups[:1], groups), true
	k.byID = make(map[group.ID]group.Group, len(k.groups))
	for _, g := range k.groups {
		k.byID[g.ID] = g
	}
	k.forget(without(before, k.byID))
	fresh := without(groups, was)
	for _, g := range fresh {
		k.isolation.addShards(g)
	}
	k.enrol(fresh)
}

// without returns the groups that are not among the others as they are.
func without(groups []group.Group, others map[group.ID]group.Group) (rest []group.Group) {
	for _, g := range groups {
		if other, ok := others[g.ID]; !ok || other.Moves != g.Moves {
			rest = append(rest, g)
		}
	}
	return rest
}

// enrol adds those of the groups that are in the keeper's buckets to their crews.
func (k *Keeper) enrol(groups []group.Group) {
	var grown []*crew
	for _, g := range groups {
		if c := k.crew(g.Crew); c != nil && c.byID[g.ID] == nil {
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
		case *mail.RegistryQuery:
			k.heardQuery(m)
		case *mail.Report:
			k.noteHeard(m.Slot)
			k.heardOf(m.Invocation)
			if s := k.slot(m.Slot); s != nil {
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
