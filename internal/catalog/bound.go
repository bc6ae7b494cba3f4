package catalog

import (
	"fmt"
	"strings"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// errRoomTaken refuses a creation whose sender has to look again.
var errRoomTaken = fmt.Errorf("%w: others have just been created", ErrFull)

// A bound is the room that a creation's sender has seen. Only the catalog can tell how much of it rivals have taken since.
type bound struct {
	crew    group.Crew // the last that had routes
	workers int        // that could be added
}

func boundOf(known *List, workers int) bound {
	b := bound{workers: max(workers, 0)}
	for c := range known.Cohorts(Pending, Live) {
		if !c.BuiltIn {
			b.crew = max(b.crew, c.Crew)
		}
	}
	return b
}

func (b bound) encode(cr creation) []byte {
	w := codec.Writer{byte(opEnterWithin)}
	w.Uint(uint64(b.crew))
	w.Uint(uint64(b.workers))
	w.Bytes(cr.encode())
	return w
}

// createWithin is create, unless it has had rivals, and needs workers for which they have left no room.
func (c change) createWithin(command []byte) error {
	r := codec.NewReader(command[1:])
	b, inner := bound{group.Crew(r.Uint()), readInt(&r)}, r.Bytes()
	if err := r.Err(); err != nil {
		return err
	}
	cr, err := decodeCreation(inner)
	if err != nil {
		return err
	}
	if c.head.last > cr.after && cr.crews > 0 {
		if err := cr.close(closedShards(c.tx)); err != nil {
			return err
		}
		if needed := c.workersFor(cr); needed > 0 && c.workersAfter(b.crew)+needed > b.workers {
			return errRoomTaken
		}
	}
	return c.create(inner)
}

// workersFor returns how many workers a creation would add.
func (c change) workersFor(cr creation) (workers int) {
	c.head.survey(cr.sites)
	seats := c.seating(cr)
	had := len(seats.rosters)
	for _, name := range cr.names {
		switch {
		case c.taken(name):
		case sharesWorkers(name):
			seats.seat(name, 0)
		default:
			workers += cr.replicas
		}
	}
	return workers + (len(seats.rosters)-had)*cr.replicas
}

// workersAfter returns how many workers the crews of routes have that are later than one.
func (c change) workersAfter(crew group.Crew) (workers int) {
	for key, stored := range c.tx.Scan(rosterKey(crew + 1)) {
		if !strings.HasPrefix(key, prefixCrew) {
			break
		}
		if r, err := decodeRoster(stored); err == nil {
			workers += len(r.shards)
		}
	}
	return workers
}
