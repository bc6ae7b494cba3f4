// Package placement decides which records move, and where to. It is a pure function of the catalog and of what has been measured.
//
// A record moves because its shard is silent, because that is draining, to part it from another of its group, or to even the shards out.
// No promise rests on the plan: any move is safe. What rests on it is that zones and machines can still be lost, that disks do not
// fill, and that customers hardly notice. See journal/decisions/healing.md.
package placement

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/members"
)

// A Cluster is all that a plan is made from.
type Cluster struct {
	Shards []Shard // by number
	Groups []Group // those that are live or wait for their first records, and the catalog
	// Databases is how many --store URLs the shards are dealt over, in turn.
	Databases int

	// Even has crowded records parted and the shards evened out, once nothing is left to rebuild or drain.
	Even bool
	// Allowance is how much time the plan's moves may take up. The last may go beyond it.
	Allowance time.Duration
}

// A Shard is one of the cluster's.
type Shard struct {
	members.Shard
	Answers bool
	Shunned bool   // a move to it has lately failed
	Free    *int64 // the bytes that its disk takes before it is nearly full, if there is a known limit
}

// open reports whether the shard may be given a record.
func (s *Shard) open() bool { return s.Answers && !s.leaving() }

func (s *Shard) leaving() bool { return s.Silent || s.Draining }

// A Group is an entry, and what has been measured of it.
type Group struct {
	catalog.Entry
	Weight
	Unready bool // its records have just been found unfit for a move
	// Alike is how many more groups, with its crew and shards and no load, are left out of the plan. They count, but do not move.
	Alike      int
	AlikeBytes int64
}

// A Weight is what each of a group's records costs its shard.
type Weight struct {
	Bytes  int64
	Load   float64 // log entries a second, over many minutes
	Recent float64 // and over the last seconds
}

// A Cause is why a record moves. The most urgent comes first.
type Cause int

const (
	Rebuild Cause = iota
	Drain
	Part
	Even
)

func (c Cause) String() string { return [...]string{"rebuild", "drain", "part", "even out"}[c] }

// A Move is one to begin now.
type Move struct {
	catalog.Move
	Cause Cause
	Takes time.Duration // of the allowance
}

// Each move costs its route an election. pace is the share of the cluster's traffic that may meet one each second.
var pace = [...]float64{Rebuild: 0.1, Drain: 0.02, Part: 0.03, Even: 0.03}

const (
	// lightLoad is the traffic, in entries a second, below which a cluster's moves go faster.
	lightLoad = 1000
	// quickestMove is what the move of an idle route takes of the allowance.
	quickestMove = 10 * time.Millisecond

	// A shard that has so many records on their way to it, or so many bytes, gets no more yet.
	maxArriving      = 32
	maxArrivingBytes = 256 << 20
)

// Plan returns the moves to begin now, the most urgent first. They are each of another group.
// waiting says why some record that must move cannot, if there is one.
func Plan(c Cluster) (moves []Move, waiting error) {
	p := newPlan(c)
	if pending := p.evacuate(); c.Even && !pending {
		p.part()
		p.evenOut()
	}
	return p.moves, p.waiting
}

// A plan is the cluster as it will be after the moves that have begun, and those that have been planned so far.
type plan struct {
	Cluster
	shards   []shard
	sites    members.Sites
	promised map[string]int64 // bytes on their way, by host, since its shards may share a disk
	planned  map[group.ID]bool
	traffic  float64
	underWay int // moves that have begun
	moves    []Move
	waiting  error
}

type shard struct {
	Shard
	number        int
	records       []record
	level         measures
	slots         map[group.Slot]int // its records, by the worker that writes them
	arriving      int
	arrivingBytes int64
}

type record struct {
	*Group
	node group.Node
}

func newPlan(c Cluster) *plan {
	p := &plan{Cluster: c, sites: c.sites(), promised: map[string]int64{}, planned: map[group.ID]bool{}}
	for n, s := range c.Shards {
		p.shards = append(p.shards, shard{Shard: s, number: n, slots: map[group.Slot]int{}})
	}
	for i := range c.Groups {
		g := &c.Groups[i]
		if max(slices.Max(g.Shards), g.Coming.Shard) >= len(p.shards) {
			continue // the list of shards is the older of the two
		}
		if p.traffic += g.Recent; g.Moving() {
			p.underWay++
		}
		for _, n := range g.Nodes() {
			at, r := &p.shards[g.Shard(n)], record{g, n}
			if g.Coming.Node == n {
				at = &p.shards[g.Coming.Shard]
				p.expect(at, r)
			}
			at.records = append(at.records, r)
			at.add(r, +1)
			at.level[count], at.level[size] = at.level[count]+float64(g.Alike), at.level[size]+float64(g.AlikeBytes)
		}
	}
	return p
}

func (s *shard) add(r record, times int) {
	s.slots[r.Slot(r.node)] += times
	for m, weight := range r.measures() {
		s.level[m] += float64(times) * weight
	}
}

func (p *plan) expect(at *shard, r record) {
	at.arriving++
	at.arrivingBytes += r.Bytes
	p.promised[at.Host] += r.Bytes
}

func (p *plan) move(r record, to *shard, why Cause) {
	p.shards[r.Shard(r.node)].add(r, -1)
	to.add(r, +1)
	p.expect(to, r)
	takes := max(time.Duration(r.Recent/max(p.traffic, lightLoad)/pace[why]*float64(time.Second)), quickestMove)
	//guard:moves-are-paced skip
	p.Allowance -= takes
	p.planned[r.ID] = true
	p.moves = append(p.moves, Move{catalog.Move{Entry: r.Entry, Node: r.node, Shard: to.number}, why, takes})
}

// free reports whether a record's move could begin now.
func (p *plan) free(r record) bool {
	return r.Size() > 1 && !r.Unready && r.Coming.Node == 0 && (r.Joining == 0 || r.Joining == r.node) && !p.planned[r.ID]
}

func (s *shard) busy() bool { return s.arriving >= maxArriving || s.arrivingBytes >= maxArrivingBytes }

// serves reports whether the shard already gets frames from a record's worker. Each further shard costs that a call a turn.
func (s *shard) serves(r record) bool { return s.slots[r.Slot(r.node)] > 0 }

// hasRoom allows for the merges of the new records too.
func (p *plan) hasRoom(r record, to *shard) bool {
	//guard:move-respects-room true
	return to.Free == nil || *to.Free > 2*(p.promised[to.Host]+r.Bytes)
}

// openShards returns the shards that may be given records, and what each would hold if all were even.
func (p *plan) openShards() (open []*shard, mean measures) {
	for i := range p.shards {
		s := &p.shards[i]
		if s.open() {
			open = append(open, s)
		}
		for m := range mean {
			mean[m] += s.level[m]
		}
	}
	for m := range mean {
		mean[m] /= float64(max(len(open), 1))
	}
	return open, mean
}

// first orders what has a property before what has not.
func first(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}
