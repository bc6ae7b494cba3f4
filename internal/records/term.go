package records

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

// RaiseTerms gives the records of some nodes the highest term of their group's, as the rejoins of the others
// ask. It is no more than a worker that claims a record, stores a term and dies. claimed is told of each claim.
// done is given all of the group's nodes for whose records that can be done. The others need a worker.
func (p Provisioner) RaiseTerms(g group.Group, nodes []group.Node, claimed func(group.Node, store.Incarnation), done func(fit []group.Node)) {
	p.Inspect(g, func(inv Inventory) {
		var term uint64
		for _, r := range inv.Records {
			term = max(term, r.Term)
		}
		isFit := func(v wal.View) bool { return !v.Lost() && !v.Closed() && v.Generation() == g.Generation() }
		lacksTerm := func(v wal.View) bool { return isFit(v) && v.Term < term }
		fit := slices.DeleteFunc(slices.Clone(g.Nodes()), func(n group.Node) bool {
			return inv.Records[n-1].Condition != Intact || !isFit(inv.Records[n-1].View)
		})
		sideBySide(p.Loop, fit, func(n group.Node, done func(error)) {
			seen := inv.Records[n-1]
			if !slices.Contains(nodes, n) || !lacksTerm(seen.View) {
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
		}, func(error) { done(fit) })
	})
}
