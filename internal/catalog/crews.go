package catalog

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/members"
)

// This file is the machine's side of crews: it keeps count of their groups, and gives each new group a place.
// What it does is logged, and so can never change. How large crews should be is up to the client: see packing.go.

// A roster is what the catalog knows of a crew that has groups.
type roster struct {
	crew   group.Crew
	groups int
	shards []int // those of its first group, which the new ones get too
}

func rosterKey(c group.Crew) string {
	return string(binary.BigEndian.AppendUint32([]byte(prefixCrew), uint32(c)))
}

func (r roster) encode() []byte {
	var w codec.Writer
	w.Uint(uint64(r.crew))
	w.Uint(uint64(r.groups))
	writeInts(&w, r.shards)
	return w
}

func decodeRoster(stored []byte) (roster, error) {
	r := codec.NewReader(stored)
	return roster{crew: group.Crew(r.Uint()), groups: readInt(&r), shards: readShards(&r)}, r.Err()
}

// sharesWorkers reports whether a group with a name may. The cluster's own groups each have a crew to themselves.
func sharesWorkers(name string) bool { return !group.BuiltIn(name) }

// place returns the crew on whose roster an entry counts, or 0.
func (e Entry) place() group.Crew {
	if e.Stage > Live || !sharesWorkers(e.Name) {
		return 0
	}
	return e.Crew
}

// countPlace follows each change to an entry.
func (c change) countPlace(old, e Entry) {
	c.head.crew = max(c.head.crew, e.Crew)
	if old.place() != e.place() {
		c.addToRoster(old, -1)
		c.addToRoster(e, +1)
	}
}

func (c change) addToRoster(e Entry, groups int) {
	if e.place() == 0 {
		return
	}
	key := rosterKey(e.Crew)
	stored, _ := c.tx.Get(key)
	r, err := decodeRoster(stored)
	if err != nil {
		r = roster{crew: e.Crew, shards: e.Shards}
	}
	if r.groups += groups; r.groups > 0 {
		c.tx.Put(key, r.encode())
	} else {
		c.tx.Delete(key)
	}
}

// A seating chooses the crews of one creation's groups.
type seating struct {
	creation
	head    *head
	where   members.Sites
	rosters []roster // of the crews whose groups have as many nodes
}

func (c change) seating(cr creation) *seating {
	s := &seating{creation: cr, head: c.head, where: cr.places()}
	if cr.crews == 0 || cr.nodesPerWorker == 1 {
		return s
	}
	for key, stored := range c.tx.Scan(prefixCrew) {
		if !strings.HasPrefix(key, prefixCrew) {
			break
		}
		if r, err := decodeRoster(stored); err == nil && len(r.shards) == cr.replicas {
			s.rosters = append(s.rosters, r)
		}
	}
	return s
}

// seat returns the crew and the shards of a new group. That is the smallest crew with room, so groups that are
// made together, and are often busy together, go round the crews like cards. But it is a new crew while there are too
// few, or if that would wait for fewer shards that are down, or keep its records further apart. No crew's number is used twice.
func (s *seating) seat(name string, n group.Number) (group.Crew, []int) {
	if s.crews == 0 { // as in stored logs, whose entries have no crew
		return 0, s.head.place(group.Crew((int(n)-1)/s.nodesPerWorker+1), s.replicas, s.sites, s.where)
	}
	crew := s.head.crew + 1
	shards := s.where.Place(s.replicas, s.head.offers(crew, s.sites))
	if !sharesWorkers(name) {
		return crew, shards
	}
	var best *roster
	for i, least := 0, s.down(shards); i < len(s.rosters) && len(s.rosters) >= s.crews; i++ {
		if r := &s.rosters[i]; r.groups < s.nodesPerWorker && (best == nil || r.groups < best.groups) && s.down(r.shards) <= least && s.asFarApart(r.shards, shards) {
			best = r
		}
	}
	if best == nil {
		s.rosters = append(s.rosters, roster{crew: crew, shards: shards})
		best = &s.rosters[len(s.rosters)-1]
	}
	best.groups++
	return best.crew, best.shards
}

// asFarApart reports whether a crew's shards are as far apart as fresh ones. The creations in stored logs do not ask.
func (s *seating) asFarApart(crews, fresh []int) bool {
	return s.databases == 0 || slices.Max(crews) < len(s.where) && !s.where.Crowding(crews).Worse(s.where.Crowding(fresh))
}

// down returns how many of some shards are. One that is closed outweighs any number.
func (s *seating) down(shards []int) (count int) {
	for _, shard := range shards {
		if shard < len(s.sites) && s.sites[shard].closed {
			return group.MaxNodes + 1
		}
		if shard >= len(s.sites) || s.sites[shard].down {
			count++
		}
	}
	return count
}

// A repacking is the command that moves groups to new crews, and may then store a Packing.
type repacking struct {
	packing Packing // zero to keep the one that is stored
	crews   [][]mover
}

// A mover is a group as the sender of a repacking knew it. If it has moved since, it stays.
type mover struct {
	number group.Number
	moves  uint32
}

func (p repacking) encode() []byte {
	w := append(codec.Writer{byte(opRepack)}, p.packing.encode()...)
	for _, movers := range p.crews {
		w.Uint(uint64(len(movers)))
		for _, m := range movers {
			w.Uint(uint64(m.number))
			w.Uint(uint64(m.moves))
		}
	}
	return w
}

func decodeRepacking(command []byte) (repacking, error) {
	r := codec.NewReader(command[1:])
	p := repacking{packing: readPacking(&r)}
	for r.Len() > 0 {
		movers := make([]mover, r.Count())
		for i := range movers {
			movers[i] = mover{group.Number(r.Uint()), uint32(r.Uint())}
		}
		p.crews = append(p.crews, movers)
	}
	return p, r.Err()
}

func (c change) repack(command []byte) error {
	p, err := decodeRepacking(command)
	if err != nil {
		return err
	}
	for _, movers := range p.crews {
		crew := c.head.crew + 1
		for _, m := range slices.SortedFunc(slices.Values(movers), func(a, b mover) int { return cmp.Compare(a.number, b.number) }) {
			listed, err := c.entry(m.number)
			if err != nil {
				return err
			}
			//guard:late-repacking-moves-nothing listed.Moves == m.moves => true
			if e := listed; (e.Stage == Pending || e.Stage == Live) && listed.Moves == m.moves {
				e.Crew, e.Moves = crew, e.Moves+1
				c.replace(listed, e)
			}
		}
	}
	if p.packing != (Packing{}) {
		c.tx.Put(keyPacking, p.packing.encode())
	}
	return nil
}
