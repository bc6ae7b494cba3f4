package catalog

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A Packing says how groups share workers. The catalog stores one, so that all who create groups agree.
// Until it does, each group has a crew of its own.
type Packing struct {
	Most int // groups in a crew
	// Crews, unless 0, is how many crews the cluster has cores for. The groups are spread over so many before any fills up.
	Crews int
}

// fewest is the size below which no crew is split for the sake of cores. Every crew costs wake-ups: see journal/decisions/crews.md.
const fewest = 10

// CrewsFor returns how many crews there should be for so many groups of one size.
func (p Packing) CrewsFor(groups int) int {
	return max(ceilDiv(groups, max(p.Most, 1)), min(p.Crews, ceilDiv(groups, fewest)))
}

// Flag returns the --nodes-per-worker that asks for the packing, with 0 for auto.
func (p Packing) Flag() int {
	if p.Crews != 0 {
		return 0
	}
	return p.Most
}

func ceilDiv(a, b int) int { return (a + b - 1) / b }

func (p Packing) encode() []byte {
	var w codec.Writer
	w.Uint(uint64(p.Most))
	w.Uint(uint64(p.Crews))
	return w
}

func readPacking(r *codec.Reader) Packing { return Packing{readInt(r), readInt(r)} }

// Packing returns the one that is stored, or else the zero Packing.
func (c *Client) Packing(ctx context.Context) (Packing, error) {
	answer, err := c.call(ctx, mail.Read, state.Command{Scope: scope, Body: []byte(queryPacking)})
	if err != nil {
		return Packing{}, fmt.Errorf("read the catalog: %w", err)
	}
	if len(answer) == 0 {
		return Packing{}, nil
	}
	r := codec.NewReader(answer)
	return readPacking(&r), r.Err()
}

// movesAtOnce is about how many groups one command moves. It always has room for a whole crew.
const movesAtOnce = 1000

// Repack stores a packing, and returns how many groups it has moved to new crews for its sake. Each of those elects a
// new leader. Nothing moves while the packing stays the same, but for stored groups that have never had a crew.
// After ErrFull nothing has changed.
func (c *Client) Repack(ctx context.Context, p Packing) (moved int, _ error) {
	return c.RepackFunc(ctx, func(Packing) Packing { return p })
}

// RepackFunc is Repack for a packing that depends on the stored one. To choose that one undoes no rival's change.
func (c *Client) RepackFunc(ctx context.Context, choose func(stored Packing) Packing) (moved int, _ error) {
	stored, err := c.Packing(ctx)
	if err != nil {
		return 0, err
	}
	p := choose(stored)
	if p.Most < 1 || p.Most > group.MaxNodesPerWorker || p.Crews < 0 {
		return 0, fmt.Errorf("%w: %d nodes a worker", ErrInvalid, p.Most)
	}
	list, err := c.Confirmed(ctx)
	if err != nil || p == stored && list.Uncrewed(Pending, Live) == 0 {
		return 0, err
	}
	groups := list.Groups(Pending, Live)
	crews := p.plan(stored, groups)
	if err := c.checkRoomFor(ctx, crews, groups); err != nil {
		return 0, err
	}
	for len(crews) > 0 || stored != p {
		var command repacking
		for size := 0; len(crews) > 0 && (size == 0 || size+len(crews[0]) <= movesAtOnce); crews = crews[1:] {
			var movers []mover
			for _, g := range crews[0] {
				movers = append(movers, mover{g.Number, g.Moves})
			}
			command.crews, size, moved = append(command.crews, movers), size+len(movers), moved+len(movers)
		}
		if len(crews) == 0 { // last, so that a repacking which is cut short is made again
			command.packing, stored = p, p
		}
		if err := c.write(ctx, command.encode()); err != nil {
			return 0, err
		}
	}
	return moved, nil
}

// checkRoomFor returns ErrFull if some groups would need more workers in new crews than they have, and than there is room for.
func (c *Client) checkRoomFor(ctx context.Context, crews [][]group.Group, groups []group.Group) error {
	moving, after := map[group.Number]bool{}, 0
	for _, crew := range crews {
		after += crew[0].Size()
		for _, g := range crew {
			if moving[g.Number] = true; g.Crew == 0 {
				return nil // it has no other way to run
			}
		}
	}
	after += workersOf(slices.DeleteFunc(slices.Clone(groups), func(g group.Group) bool { return moving[g.Number] }))
	before, most := workersOf(groups), c.cfg.MaxWorkers
	//guard:repacking-asks-launchers-for-room false
	if most == 0 && c.cfg.Room != nil && after > before {
		most = max(c.cfg.Room(ctx), 1)
	}
	return checkRoom(before, after, most)
}

// checkRoom returns ErrFull if a change adds workers beyond a limit that is not 0.
func checkRoom(before, after, most int) error {
	if most > 0 && after > max(before, most) {
		return fmt.Errorf("%w: they would need %d, and it can run %d", ErrFull, after, most)
	}
	return nil
}

// workersOf returns how many workers some groups and the catalog have.
func workersOf(groups []group.Group) (workers int) {
	sizes := map[group.Crew]int{group.Catalog.Crew: group.Catalog.Size()}
	for _, g := range groups {
		sizes[g.Crew] = max(sizes[g.Crew], g.Size())
	}
	for _, size := range sizes {
		workers += size
	}
	return workers
}

// plan returns the new crews that a change from one packing to p calls for.
func (p Packing) plan(from Packing, groups []group.Group) (crews [][]group.Group) {
	// A number that an operator has chosen is met exactly. Otherwise a move must be worth its election.
	slack := 2
	if from != (Packing{}) && (from.Crews == 0 || p.Crews == 0) {
		slack = 1
	}
	bySize := map[int][]group.Group{}
	for _, g := range groups {
		if sharesWorkers(g.Name) {
			bySize[g.Size()] = append(bySize[g.Size()], g)
		}
	}
	for _, size := range slices.Sorted(maps.Keys(bySize)) {
		groups := bySize[size]
		sizes, wanted := crewSizes(groups), p.CrewsFor(len(groups))
		each, allowed := p.Most, wanted
		if p.Crews > 0 {
			each, allowed = ceilDiv(len(groups), wanted), 2*wanted
		}
		if sizes[0] > 0 { // they may keep the crews that their numbers once gave them, and with those their shards
			allowed = max(allowed, ceilDiv(int(groups[len(groups)-1].Number), p.Most))
		}
		misfit := len(sizes) > slack*wanted || slices.Max(slices.Collect(maps.Values(sizes))) > min(slack*each, p.Most)
		if sizes[0] > 0 || from != p && misfit {
			crews = append(crews, deal(groups, each, wanted, allowed)...)
		}
	}
	return crews
}

func crewSizes(groups []group.Group) map[group.Crew]int {
	sizes := map[group.Crew]int{}
	for _, g := range groups {
		sizes[g.Crew]++
	}
	return sizes
}

// deal makes crews of at most so many groups each. A crew's groups have the same shards, if that takes no more crews than
// are allowed. If not, the groups that are left over are mixed, so as to make as many crews as are wanted.
//
// It takes no account of the present crews. So rivals make the same plan, however far each other's has come.
func deal(groups []group.Group, each, wanted, allowed int) (crews [][]group.Group) {
	slices.SortFunc(groups, func(a, b group.Group) int {
		return cmp.Or(slices.Compare(a.Shards, b.Shards), cmp.Compare(scramble(uint64(a.Number)), scramble(uint64(b.Number))))
	})
	var short [][]group.Group
	for len(groups) > 0 {
		alike := 1
		for alike < min(each, len(groups)) && slices.Equal(groups[alike].Shards, groups[0].Shards) {
			alike++
		}
		if alike == each {
			crews = append(crews, groups[:alike])
		} else {
			short = append(short, groups[:alike])
		}
		groups = groups[alike:]
	}
	if len(crews)+len(short) <= allowed {
		return append(crews, short...)
	}
	rest := slices.Concat(short...)
	return slices.AppendSeq(crews, slices.Chunk(rest, ceilDiv(len(rest), wanted-len(crews))))
}

// fit has a creation follow a packing, and returns how many workers all groups need before it and after.
func (p Packing) fit(cr *creation, known *List, names []string) (before, after int) {
	alike, crews := 0, map[group.Crew]bool{}
	for c, groups := range known.Cohorts(Pending, Live) {
		if c.Size == cr.replicas && !c.BuiltIn {
			alike, crews[c.Crew] = alike+groups, true
		}
	}
	for _, size := range known.Crews(Pending, Live) {
		before += size
	}
	sharing := len(slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !sharesWorkers(name) }))
	cr.nodesPerWorker, cr.crews = max(p.Most, 1), max(p.CrewsFor(alike+sharing), 1)
	opened := len(names) - sharing
	if sharing > 0 {
		opened += min(max(cr.crews-len(crews), 0), sharing)
	}
	return before, before + opened*cr.replicas
}
