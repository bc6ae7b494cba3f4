package records

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// Create initializes the records of a new group: empty, or with the log that inv.Source names. The
// caller has made sure, since inv was taken, that the group had not yet been allowed to run. After
// an error it starts again from Inspect, or after ErrSourceGone from Choose.
func (p Provisioner) Create(inv Inventory, done func(error)) {
	switch {
	case inv.Used():
		// The caller's list is older than the records. The nodes will judge them.
		p.Loop.Defer(func() { done(nil) })
		return
	case inv.Count(Unreachable) > 0:
		p.Loop.Defer(func() { done(ErrUnreachable) })
		return
	case inv.lost() == 0:
		p.Loop.Defer(func() { done(nil) })
		return
	}
	p.withOldRecords(inv.From, func(from group.Group, err error) {
		if err != nil {
			done(ErrUnreachable)
			return
		}
		// The copies that the successor already has stand in for a source that has gone.
		//guard:successors-copies-stand-in-for-its-source from, inv.Group} => from}
		p.copyFromAny(inv, []group.Group{from, inv.Group}, withEach(from, inv.Earlier), done)
	})
}

// copyFromAny copies the source from the first of some groups that has it whole, or else of some earlier placements.
func (p Provisioner) copyFromAny(inv Inventory, holders, earlier []group.Group, done func(error)) {
	isEarlier := len(holders) == 0
	if isEarlier {
		inv.From, earlier = earlier[0], earlier[1:]
	} else {
		inv.From, holders = holders[0], holders[1:]
	}
	p.copySource(inv, func(err error) {
		// An earlier record may be silent for good. The next choice does without it, if that is good enough.
		if errors.Is(err, ErrUnreachable) && isEarlier {
			err = ErrSourceGone
		}
		if !errors.Is(err, ErrSourceGone) || len(holders)+len(earlier) == 0 {
			done(err)
			return
		}
		// That try may have claimed records. The boots must stay those that the caller saw.
		p.Inspect(inv.Group, func(now Inventory) {
			inv.Records = slices.Clone(inv.Records)
			for i, r := range now.Records {
				inv.Records[i].Incarnation = max(inv.Records[i].Incarnation, r.Incarnation)
			}
			p.copyFromAny(inv, holders, earlier, done)
		})
	})
}

func (p Provisioner) copySource(inv Inventory, done func(error)) {
	p.findSource(inv.From, inv.Source, func(log wal.Record, err error) {
		if err != nil {
			done(err)
			return
		}
		p.measure(inv.From, log, func(bytes int64) {
			c := creation{p, inv, log, bytes}
			sideBySide(p.Loop, slices.DeleteFunc(slices.Clone(inv.Records), Record.intact), c.createInTurn, done)
		})
	})
}

// A creation is one Create.
type creation struct {
	Provisioner
	inv   Inventory
	log   wal.Record // that each record is given
	bytes int64      // that this takes
}

func (c creation) createInTurn(seen Record, done func(error)) {
	shard := c.inv.Group.Shard(seen.Node)
	if c.log.Root.LogIndex > 0 {
		shard = c.inv.From.Shard(c.inv.Source.Node)
	}
	c.gate.enterFor(shard, inFlight(c.bytes), func(leave func()) {
		c.create(seen, func(err error) {
			if leave(); err != nil {
				err = fmt.Errorf("node %d: %w", seen.Node, err)
			}
			done(err)
		})
	})
}

// sharedIncarnation is the one under which the bulk of a snapshot is copied. Every keeper makes the same bid for
// it, since a table is the same bytes whoever writes it. Keepers that fenced each other might never finish.
const sharedIncarnation = 1

func (c creation) create(seen Record, done func(error)) {
	if c.log.Root.LogIndex == 0 || seen.Incarnation > sharedIncarnation {
		c.claim(c.inv.Group, seen, done, c.writeRecord)
		return
	}
	c.bid(c.inv.Group, seen, store.Bid{Incarnation: sharedIncarnation}, func(err error) {
		if err != nil && !errors.Is(err, store.ErrFenced) {
			done(err)
			return
		}
		seen.Incarnation = sharedIncarnation
		c.claim(c.inv.Group, seen, done, c.writeRecord)
	}, c.copySnapshot)
}

var errTimeout = errors.New("the store does not confirm the write")

// copyPatience is how long a copy may go without progress.
const copyPatience = 15 * time.Second

// copySnapshot gives a partition the tables that it lacks, each from whichever of the predecessor's has it whole.
func (c creation) copySnapshot(a *record.Access, done func(error)) {
	var watch *loop.Timer
	read := a.Meter.BytesRead
	watch = a.Loop.After(copyPatience, func() {
		if read == a.Meter.BytesRead {
			done(errTimeout)
			return
		}
		read = a.Meter.BytesRead
		watch.Reset(copyPatience)
	})
	//guard:copier-leaves-a-lost-value-to-the-node Unclaimed: true => Unclaimed: false
	lsm.NewShelf(lsm.Config{Record: a, Unclaimed: true}, state.Root{}).CopyFrom(c.inv.From, c.log.Root, c.inv.Source.Node, func(err error) {
		if watch.Stop(); lsm.IsGone(err) {
			err = fmt.Errorf("%w: %w", ErrSourceGone, err)
		}
		done(err)
	})
}

func (c creation) writeRecord(a *record.Access, end func(error)) {
	wal.Peek(a, a.Self, func(r wal.View, err error) {
		if err != nil || !r.Lost() { // another keeper has written it since it was inspected
			end(err)
			return
		}
		c.copySnapshot(a, func(err error) {
			if err != nil {
				end(err)
				return
			}
			log := wal.Open(a, wal.Record{View: r}, func() { end(nil) })
			//guard:successors-records-have-chosen-log skip
			log.Reset(c.log.Root, c.log.Entries)
			log.Join(wal.Provisioned, max(c.inv.Source.Term, r.Term))
			a.Loop.After(store.Timeout*time.Duration(1+log.Tail()>>20), func() { end(errTimeout) })
		})
	})
}

// claim claims a record as a worker would, and then has it written.
func (p Provisioner) claim(g group.Group, seen Record, done func(error), write func(a *record.Access, end func(error))) {
	p.bid(g, seen, store.Bid{Incarnation: seen.Incarnation + 1, Token: p.Loop.Rand().Uint64()}, done, write)
}

func (p Provisioner) bid(g group.Group, seen Record, bid store.Bid, done func(error), write func(a *record.Access, end func(error))) {
	a := p.access(g, seen.Node)
	end := func(err error) {
		a.Loop.Close()
		done(err)
	}
	a.Fenced = end
	bid.Partition = g.Partition(a.Self)
	p.Shards.Claim(g.Shard(a.Self), bid, func(c store.Claim, err error) {
		switch {
		case a.Loop.Closed():
		case err != nil:
			end(err)
		//guard:only-disks-that-were-inspected-are-provisioned false
		//guard:only-disks-that-were-inspected-are-copied-to false
		case c.Boot != seen.Boot:
			end(store.ErrRestarted) // this may be another disk than the one inspected
		default:
			a.Claim = c
			write(a, end)
		}
	})
}
