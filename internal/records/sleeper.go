package records

import (
	"context"
	"slices"

	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
)

// CheckSleeper reads the records of some of a sleeping group's nodes. It gives done the note with which the group
// fell asleep. It gives the zero one if the group must be woken, to tell that again or for a record to catch up.
func (p Provisioner) CheckSleeper(g group.Group, nodes []group.Node, done func(mail.Sleeper)) {
	a := p.access(g, 0)
	finish := func(note wal.Bedtime) {
		a.Loop.Close()
		done(mail.Sleeper{End: note.End, Due: note.Due, Era: note.Era, Alarms: note.Alarms, Alarm: note.Alarm})
	}
	var heads [group.MaxNodes + 1]wal.View
	sideBySide(a.Loop, nodes, func(n group.Node, done func(error)) {
		wal.Peek(a, n, func(v wal.View, err error) {
			heads[n] = v
			done(err)
		})
	}, func(err error) {
		if err != nil || len(nodes) < g.Quorum() || slices.ContainsFunc(nodes, func(n group.Node) bool { return !heads[n].Trusted() }) {
			finish(wal.Bedtime{})
			return
		}
		endOf := func(n group.Node) mail.End { return mail.End{Term: heads[n].LastTerm, LogIndex: heads[n].Last} }
		end := endOf(nodes[0])
		//guard:sleeper-is-woken-for-a-record-that-is-behind false
		if slices.ContainsFunc(nodes, func(n group.Node) bool { return endOf(n) != end }) {
			finish(wal.Bedtime{})
			return
		}
		wal.ReadBedtime(a, nodes[0], func(note wal.Bedtime, _ error) {
			//guard:sleepers-note-holds-only-for-its-own-log false
			if note.End != end {
				note = wal.Bedtime{}
			}
			//guard:era-wakes-sleeper-that-has-peers false
			if note.Era != 0 && note.Era <= p.Era {
				note = wal.Bedtime{}
			}
			finish(note)
		})
	})
}

// SleepsAt returns where a group's log ends, if the first majority of its records to answer show it asleep. Otherwise it returns the zero End.
func SleepsAt(ctx context.Context, shards store.Shards, g group.Group) mail.End {
	end, _ := one(ctx, shards, func(p Provisioner, done func(mail.End, error)) {
		a, waiting := p.access(g, 0), g.Size()
		var read []group.Node
		for _, n := range g.Nodes() {
			wal.Peek(a, n, func(_ wal.View, err error) {
				if err == nil {
					read = append(read, n)
				}
				if waiting--; len(read) == g.Quorum() {
					a.Loop.Close()
					p.CheckSleeper(g, read, func(note mail.Sleeper) { done(note.End, nil) })
				} else if waiting == 0 {
					a.Loop.Close()
					done(mail.End{}, nil)
				}
			})
		}
	})
	return end
}

// ProveEnd is [Provisioner.ProveEnd].
func ProveEnd(ctx context.Context, shards store.Shards, g group.Group, end mail.End) bool {
	proved, _ := one(ctx, shards, func(p Provisioner, done func(bool, error)) {
		p.ProveEnd(g, end, func(proved bool) { done(proved, nil) })
	})
	return proved
}

// ProveEnd tells done whether the store shows that a group has committed nothing beyond an end that a leader has named.
//
// This is a leader's proof that it still leads (see node/readindex.go), with one more condition. A majority of trusted
// records show no later term, so no later leader has committed anything. They show no later entry, so neither has that one.
func (p Provisioner) ProveEnd(g group.Group, end mail.End, done func(proved bool)) {
	a, waiting, agreed := p.access(g, 0), g.Size(), 0
	for _, n := range g.Nodes() {
		wal.Peek(a, n, func(v wal.View, err error) {
			if err == nil && endsBy(v, g, end) {
				agreed++
			}
			//guard:sleeper-is-proved-by-a-majority g.Quorum() => 1
			proved := agreed >= g.Quorum()
			if waiting--; proved || waiting == 0 {
				a.Loop.Close()
				done(proved)
			}
		})
	}
}

// endsBy reports whether a record vouches that its node has had no part in anything beyond an end.
func endsBy(v wal.View, g group.Group, end mail.End) bool {
	//guard:suspect-record-proves-no-sleeper v.Trusted() => true
	//guard:later-term-refutes-sleeper v.Term <= end.Term => true
	//guard:later-entry-refutes-sleeper v.Last <= end.LogIndex => true
	return v.Trusted() && v.Generation() <= g.Generation() && v.Term <= end.Term && v.Last <= end.LogIndex
}
