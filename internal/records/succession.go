package records

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

// A Succession is the step from a group that has ended to the next of its name.
type Succession struct {
	Ended group.Group
	From  group.Group // whose log the successor begins with: Ended, or one of its predecessors
	// Earlier has the records that From had before its moves: see [Remains].
	Earlier []group.Record
}

// A Choice is the outcome of Choose. After an error it is called again.
type Choice struct {
	Source group.Source
	Err    error
}

// ErrSourceGone means that the log with which a successor was to begin is no longer on the disks. Some
// of that successor's records may hold it, so the next choice must go to another ID.
var ErrSourceGone = errors.New("the log that it was to go on from is no longer on the disks")

// Choose closes the records of a group, and only then chooses the log with which its successor begins.
// Until the last is closed the group may save another write, which a log chosen earlier would lack.
//
// The caller has had the catalog's word that the group has ended. So each of its records is then either
// closed, or on a disk that returns under a new boot, and is refused its rejoin by the registry.
func (p Provisioner) Choose(s Succession, done func(Choice)) {
	//guard:log-is-chosen-after-closing insert $1
	sideBySide(p.Loop, slices.CompactFunc([]group.Group{s.Ended, s.From}, sameID), p.close, func(err error) {
		if err != nil {
			done(Choice{Err: fmt.Errorf("%w: %w", ErrUnreachable, err)})
			return
		}
		p.withOldRecords(s.From, func(from group.Group, err error) {
			switch {
			case err != nil:
				done(Choice{Err: ErrUnreachable})
			case from.Born != s.From.Born: // those must be closed too
				p.Choose(Succession{Ended: from, From: from, Earlier: s.Earlier}, done)
			default:
				var closed []group.Group
				sideBySide(p.Loop, withEach(from, s.Earlier), func(g group.Group, done func(error)) {
					p.close(g, func(err error) {
						if err == nil {
							closed = append(closed, g)
						}
						done(nil)
					})
				}, func(error) { p.chooseAmong(from, closed, done) })
			}
		})
	})
}

func sameID(a, b group.Group) bool { return a.ID == b.ID }

// close takes the last claim that there can be on each of a group's records, and writes nothing.
// The bid is an eraser's, and a store lets a bid that has won win again.
func (p Provisioner) close(g group.Group, done func(error)) {
	sideBySide(p.Loop, g.Nodes(), func(n group.Node, done func(error)) {
		p.Shards.Read(g.Shard(n), store.Counter(g.Partition(n)), func(page store.Page, err error) {
			//guard:ended-groups-records-are-closed true
			//guard:successor-has-partitions-of-its-own true
			if err != nil || page.Incarnation == store.LastIncarnation {
				done(err)
				return
			}
			bid := store.Bid{Partition: g.Partition(n), Incarnation: store.LastIncarnation, Boot: page.Boot}
			p.Shards.Claim(g.Shard(n), bid, func(_ store.Claim, err error) { done(err) })
		})
	}, done)
}

// foresee is Choose, but closes nothing.
func (p Provisioner) foresee(r Remains, done func(Choice)) {
	p.withOldRecords(r.Group, func(g group.Group, err error) {
		if err != nil {
			done(Choice{Err: ErrUnreachable})
			return
		}
		p.chooseAmong(g, withEach(g, r.Earlier), done)
	})
}

// chooseAmong is choose, but takes a better log from any of the group's earlier placements that answers.
func (p Provisioner) chooseAmong(g group.Group, earlier []group.Group, done func(Choice)) {
	//guard:accepted-loss-draws-on-what-moves-left true
	if len(earlier) == 0 {
		p.choose(g, done)
		return
	}
	p.chooseAmong(g, earlier[1:], func(best Choice) {
		if best.Err != nil {
			done(best)
			return
		}
		p.choose(earlier[0], func(other Choice) {
			a, b := best.Source, other.Source
			if cmp.Or(cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.Last, b.Last)) < 0 {
				best.Source = b
			}
			best.Source.Term = max(a.Term, b.Term)
			done(best)
		})
	})
}

// wholeCensus is time enough to look for every table. A log that could not be copied would otherwise be chosen again and again.
const wholeCensus = 365 * 24 * time.Hour

func (p Provisioner) choose(g group.Group, done func(Choice)) {
	p.readLogs(g, func(found logs) {
		if slices.ContainsFunc(found.errs, isUnanswered) {
			done(Choice{Err: ErrUnreachable})
			return
		}
		inv := Inventory{Group: g}
		for i, r := range found.records {
			inv.Records = append(inv.Records, Record{View: r.View, Node: group.Node(i + 1), Condition: condition(r.View, found.errs[i]), missing: r.Missing})
		}
		p.findBest(inv, found, wholeCensus, func(inv Inventory) {
			best, _ := inv.Best()
			done(Choice{Source: group.Source{Node: best.Node, Last: best.Last, LastTerm: best.LastTerm, Term: inv.Term(), Digest: best.digest}})
		})
	})
}

// findSource reads the log that was chosen.
func (p Provisioner) findSource(g group.Group, source group.Source, done func(wal.Record, error)) {
	if source.Last == 0 {
		done(wal.Record{}, nil)
		return
	}
	p.readLogs(g, func(found logs) {
		for i, base := range slices.Concat(found.records, found.remnants, []wal.Record{{}}) {
			if i < len(found.errs) && found.errs[i] != nil {
				continue
			}
			for _, log := range extend(base, found.savedTails) {
				//guard:only-log-that-was-chosen-is-copied log.Last == source.Last
				if log.Last == source.Last && log.Digest() == source.Digest {
					done(log, nil)
					return
				}
			}
		}
		if slices.ContainsFunc(found.errs, isUnanswered) {
			done(wal.Record{}, ErrUnreachable)
			return
		}
		done(wal.Record{}, ErrSourceGone)
	})
}
