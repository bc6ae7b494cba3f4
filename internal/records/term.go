package records

import (
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

// RaiseTerms gives the records of some nodes the highest term of their group's, as the rejoins of the others
// ask. It is no more than a worker that claims a record, stores a term and dies. claimed is told of each claim.
func (p Provisioner) RaiseTerms(g group.Group, nodes []group.Node, claimed func(group.Node, store.Incarnation), done func()) {
	p.Inspect(g, func(inv Inventory) {
		var term uint64
		for _, r := range inv.Records {
			term = max(term, r.Term)
		}
		lacksTerm := func(v wal.View) bool {
			return !v.Lost() && !v.Closed() && v.Generation() == g.Generation() && v.Term < term
		}
		sideBySide(p.Loop, nodes, func(n group.Node, done func(error)) {
			seen := inv.Records[n-1]
			if seen.Condition != Intact || !lacksTerm(seen.View) {
				done(nil)
				return
			}
			p.claim(g, seen, done, func(a *record.Access, end func(error)) {
				claimed(n, a.Claim.Incarnation)
				wal.Load(a, n, func(r wal.Record, err error) {
					if err != nil || r.Boot != a.Claim.Boot || r.Incarnation != a.Claim.Incarnation || !lacksTerm(r.View) {
						end(err)
						return
					}
					wal.Open(a, r, func() { end(nil) }).SetVote(term, 0)
					a.Loop.After(store.Timeout, func() { end(errTimeout) })
				})
			})
		}, func(error) { done() })
	})
}
