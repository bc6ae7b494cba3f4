package sim

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/node/rsm"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// A route is a group, with all that the checks know about it.
type route struct {
	group.Group
	market
	members []*member

	past    []group.Group    // in its earlier placements
	planned group.Generation // of its last move
	coming  *member          // that one's record, until it is switched to

	// ruined says that more records were destroyed than the route can bear. It
	// may stay down for good, but must still give no wrong answer.
	ruined bool
	// ended says that an operator has accepted its loss, so that the registry no longer lists it.
	ended bool
	// predecessor is the group that it was until its last succession. Such a one has succeeded set.
	predecessor *route
	succeeded   bool
	// placings has its groups by how often it had been placed again. All but the last are givenUp: see unborn.go.
	placings      map[group.Generation]group.ID
	live, givenUp bool
	// misled says that its leader has taken the time from wrong clocks alone.
	misled bool
	// acceptedAt is when an operator last accepted its loss, or 0.
	acceptedAt time.Duration

	leader      *instance  // of the highest term
	dynamicCrew group.Crew // of that leader, if routes sleep
	term        uint64
	answeredIn  uint64                 // the last term in which a write was answered
	leaders     map[uint64]*leadership // by term

	starts    map[uint64]uint64 // by term: the log index of the first of its entries that was seen in the mail
	chosen    wal.Head          // the last entry that a majority has stored in its own term
	log       []entry           // committed, by log index; log[0] is the empty state
	models    []*model          // in order of index
	decisions []state.Decision  // in order

	sent      map[rsm.LetterID]*dispatch
	inherited uint64 // the last term of its predecessor, in a run with messages
}

// An entry is one committed place in the log, and what the model made of it.
type entry struct {
	wal.Entry
	outcomes []state.Outcome
	after    *model
}

// A member is a node as its disk and its mail show it, whatever its workers believe.
type member struct {
	route *route
	node  group.Node
	shard *shard
	name  string // of its partition

	born    group.Generation
	former  *member // the record that it replaced
	joining bool    // it has not been trusted since

	owner store.Claim // the newest
	head  wal.Head    // of the newest value that was written
	votes map[ballot]vote

	longest       map[uint64]uint64 // by term: the last log index of that term that it stored in it
	owes          wal.Head          // the last entry that it must hold whenever it is trusted
	chosenAtClaim wal.Head

	// lost says that the record has come back old, empty or damaged, and has not
	// caught up since. The contract allows that for a minority.
	lost    bool
	damaged map[string]bool // keys that are still not what was written; nil if none ever was
}

// addRoute makes a route without a catalog.
func (w *world) addRoute(size int) {
	n := group.Number(len(w.routes) + 1)
	g := group.Group{ID: group.ID(n), Name: fmt.Sprintf("r%d", n), Number: n, Crew: 1 + group.Crew(len(w.routes)/w.plan.nodesPerWorker), Machine: ledger.Name, Version: programOf(w.ledger())[0].Least}
	first := int(n - 1)
	if w.plan.moves {
		first = 0
	}
	for i := range size {
		g.Shards = append(g.Shards, (first+i)%len(w.shards))
	}
	r := w.newRoute(g, w.ledger())
	w.routes = append(w.routes, r)
	w.provision(r)
}

func (w *world) newRoute(g group.Group, machine state.Machine) *route {
	r := &route{Group: g, market: market{mixedKeys: w.plan.mixedKeys}, leaders: map[uint64]*leadership{}}
	r.models = []*model{{machine: machine, version: g.Version}}
	r.log = []entry{{after: r.models[0]}}
	for _, n := range g.Nodes() {
		delete(w.members, g.Partition(n))
		r.members = append(r.members, w.recordOf(r, g.Record(n)))
	}
	w.byID[g.ID] = r
	return r
}

// route returns a group by its number.
func (w *world) route(n group.Number) *route {
	if n == group.Catalog.Number {
		return w.catalog.route
	}
	return w.routes[n-1]
}

// groups returns the routes, and the catalog if there is one.
func (w *world) groups() []*route {
	if w.catalog == nil {
		return w.routes
	}
	return append([]*route{w.catalog.route}, w.routes...)
}

// viable returns the routes that must serve again once faults end.
func (w *world) viable() []*route {
	return slices.DeleteFunc(slices.Clone(w.routes), func(r *route) bool { return r.ruined })
}

func (r *route) member(n group.Node) *member { return r.members[n-1] }

// modelAt returns the last of the models that is not beyond an index.
func modelAt(models []*model, index uint64) *model {
	return models[sort.Search(len(models), func(i int) bool { return models[i].index > index })-1]
}

func (r *route) latest() *model { return r.models[len(r.models)-1] }

// firstOutcome returns how the log decided a command, if it did.
func (r *route) firstOutcome(c state.Command) (state.Outcome, bool) {
	d := r.latest().recall(c)
	if d == nil || string(d.Body) != string(c.Body) {
		return state.Outcome{}, false
	}
	return r.latest().scope(c.Scope).complete(outcomeOf(d)), true
}

// led reports whether a live worker leads r, with a majority of trusted records
// in its term, and has committed in it.
func (r *route) led() bool {
	if r.leader == nil || r.leader.dead || r.log[len(r.log)-1].Term != r.term {
		return false
	}
	who, following := r.leaders[r.term].who, 0
	for _, m := range r.members {
		if m.trusted() && m.head.Term == r.term {
			following++
		}
	}
	return following >= r.Quorum() && who.Claim == r.member(who.Node).owner
}

func (m *member) String() string { return m.name }

func (m *member) partition() *partition { return m.shard.partition(m.name) }

func (m *member) trusted() bool { return wal.View{Head: m.head, Boot: m.shard.boot}.Trusted() }

// logPrefix starts the keys of the log, which come after those of the snapshot.
const logPrefix = 'w'

// items returns the partition's snapshot pieces, and the values of its log.
func (m *member) items() (pieces, values []store.Item) {
	p := m.partition()
	i, _ := p.items.Find([]byte{logPrefix})
	return p.items[:i], p.items[i:]
}
