package records

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// censusTime is how long a survey searches one group's snapshots for a table that nobody has missed.
const censusTime = 10 * time.Second

// Survey is Inspect, and also finds the log with which a successor would begin. The group may have ended.
func (p Provisioner) Survey(g group.Group, done func(Inventory)) {
	p.Inspect(g, func(inv Inventory) {
		wasClaimed := func(r Record) bool { return r.Incarnation > 0 }
		if inv.Count(Unreachable) > 0 || !slices.ContainsFunc(inv.Records, wasClaimed) {
			done(inv)
			return
		}
		p.readLogs(g, func(found logs) { p.findBest(inv, found, censusTime, done) })
	})
}

// logs is all that a group's records hold but their tables.
type logs struct {
	records    []wal.Record // in order of node, and salvaged
	errs       []error
	savedTails []wal.SavedTail
	remnants   []wal.Record // in order of node, and empty unless its record is damaged
}

func isUnanswered(err error) bool { return err != nil && !errors.Is(err, codec.ErrDamaged) }

// readLogs reads every record of a group whole. One that looks damaged is read again, since that may have happened on the way.
func (p Provisioner) readLogs(g group.Group, done func(logs)) {
	found := logs{records: make([]wal.Record, g.Size()), errs: make([]error, g.Size()), remnants: make([]wal.Record, g.Size())}
	sideBySide(p.Loop, g.Nodes(), func(n group.Node, done func(error)) {
		note := func(r wal.Record, err error) {
			found.records[n-1], found.errs[n-1] = salvage(r), err
			done(nil)
		}
		p.load(g, n, func(r wal.Record, err error) {
			if !isBroken(r, err) {
				note(r, err)
				return
			}
			p.loadRemnant(g, n, func(left wal.Record, err error) {
				if err != nil {
					note(r, err)
					return
				}
				p.load(g, n, func(r wal.Record, err error) {
					//guard:accepted-loss-keeps-what-comes-before-damage false
					if isBroken(r, err) {
						found.remnants[n-1] = left
					}
					note(r, err)
				})
			})
		})
	}, func(error) {
		for _, r := range found.records {
			found.savedTails = append(found.savedTails, r.SavedTails...)
		}
		done(found)
	})
}

// findBest gives an inventory its best log, and that log's size. A record that could
// not be searched for saved tails counts as unreachable, so that no log is chosen without it.
func (p Provisioner) findBest(inv Inventory, found logs, limit time.Duration, done func(Inventory)) {
	// A record that its node is writing can look damaged, and that must not make its group look stopped.
	stopped := inv.Stopped()
	reject := func(r *Record) {
		if r.unusable = true; stopped {
			r.Condition = Damaged
		}
	}
	for i, err := range found.errs {
		if isUnanswered(err) {
			inv.Records[i].Condition, inv.unsearched = Unreachable, stopped
		} else if err != nil {
			reject(&inv.Records[i])
		}
	}
	likely, _ := inv.Best()
	p.measure(inv.Group, wal.Record{View: likely.View}, func(bytes int64) {
		p.gate.enterFor(inv.Group.Shard(1), inFlight(bytes), func(leave func()) {
			p.checkSnapshots(inv, found.remnants, limit, reject, func() {
				leave()
				p.measure(inv.Group, inv.remember(found), func(bytes int64) {
					inv.Bytes = bytes
					done(inv)
				})
			})
		})
	})
}

// checkSnapshots rejects the logs whose snapshots are on no disk, and empties such remnants.
func (p Provisioner) checkSnapshots(inv Inventory, remnants []wal.Record, limit time.Duration, reject func(*Record), done func()) {
	a := p.access(inv.Group, 0)
	var blamed []state.TableID
	for _, r := range inv.Records {
		if r.missing != (state.TableID{}) {
			blamed = append(blamed, r.missing)
		}
	}
	census := lsm.NewCensus(a, limit, blamed)
	var check func(rest []Record)
	check = func(rest []Record) {
		switch {
		case len(rest) == 0:
			a.Loop.Close()
			done()
		case remnants[rest[0].Node-1].Last > 0:
			left := &remnants[rest[0].Node-1]
			census.IsGone(left.Root, func(gone bool) {
				if gone {
					*left = wal.Record{}
				}
				check(rest[1:])
			})
		case !rest[0].hasLog():
			check(rest[1:])
		default:
			census.IsGone(rest[0].Root, func(gone bool) {
				//guard:snapshot-that-is-still-on-disks-is-not-given-up true
				//guard:log-whose-snapshot-is-gone-is-not-offered false
				//guard:intact-log-is-not-offered-if-table-that-it-needs-is-gone gone && !rest[0].intact()
				if gone {
					reject(&rest[0])
				}
				check(rest[1:])
			})
		}
	}
	check(inv.Records)
}

// remember returns the best log that the records and their saved tails make, and has it count as its record's.
func (inv Inventory) remember(found logs) (best wal.Record) {
	var holder *Record
	var extended bool
	offer := func(r *Record, base wal.Record) {
		//guard:accepted-loss-draws-on-saved-tails found.savedTails => nil
		all := extend(base, found.savedTails)
		// Of two that are equally up to date, one that needs no saved tail is the better.
		if l := all[len(all)-1]; holder == nil || !best.IsUpToDate(l.Head) || extended && len(all) == 1 && l.IsUpToDate(best.Head) {
			holder, best, extended = r, l, len(all) > 1
		}
	}
	for i, r := range inv.Records {
		if r.hasLog() {
			offer(&inv.Records[i], found.records[i])
		}
	}
	if holder == nil {
		offer(&inv.Records[0], wal.Record{})
	}
	partial := false
	for i, left := range found.remnants {
		if all := extend(left, found.savedTails); left.Last > 0 && !best.IsUpToDate(all[len(all)-1].Head) {
			offer(&inv.Records[i], left)
			partial = true
		}
	}
	if holder.digest = best.Digest(); extended || partial {
		holder.remembered, holder.partial = extended, partial
		holder.Last, holder.LastTerm, holder.Term = best.Last, best.LastTerm, max(holder.Term, best.LastTerm)
	}
	return best
}

// measure returns at most how many bytes a copy of a log takes, with its snapshot.
func (p Provisioner) measure(g group.Group, log wal.Record, done func(bytes int64)) {
	a := p.access(g, 0)
	lsm.Size(a, log.Root, func(bytes int64) {
		a.Loop.Close()
		for _, e := range log.Entries {
			bytes += int64(len(e.Data)) + 2*binary.MaxVarintLen64
		}
		done(bytes)
	})
}
