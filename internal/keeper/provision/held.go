package provision

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// FindScarce reads the records of some of a group's nodes, and takes the rest for silent. It gives done those
// nodes whose workers may know of a committed write that no majority of the records is seen to hold.
func (p Provisioner) FindScarce(g group.Group, nodes []group.Node, done func([]group.Node)) {
	a := p.access(g, 0)
	heads := make([]wal.View, g.Size()) // one that is not read looks lost
	sideBySide(a.Loop, nodes, func(n group.Node, done func(error)) {
		wal.Peek(a, n, func(v wal.View, err error) {
			if err == nil {
				heads[n-1] = v
			}
			done(err)
		})
	}, func(error) {
		a.Loop.Close()
		done(slices.DeleteFunc(slices.Clone(g.Nodes()), func(n group.Node) bool {
			own := heads[n-1]
			return !own.Lost() && !slices.ContainsFunc(heads, func(end wal.View) bool { return own.IsUpToDate(end.Head) && isScarce(end.Head, heads, g.Quorum()) })
		}))
	})
}

// isScarce reports whether a log's last entry may be committed, though no majority holds it. Only a trusted record shows that it never had it.
func isScarce(end wal.Head, heads []wal.View, quorum int) bool {
	hold, deny := 0, 0
	for _, v := range heads {
		switch {
		case v.Lost():
		case v.IsUpToDate(end):
			hold++
		case v.Trusted():
			deny++
		}
	}
	return end.Last > 0 && hold < quorum && deny < quorum
}
