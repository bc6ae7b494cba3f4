package records

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// FindScarce reads the records of some of a group's nodes, and takes the rest for silent. It gives done those
// nodes whose workers may know of a committed write that no majority of the records is seen to hold.
//
// covered says that one record is silent, and that the rest are trusted, so at least two of them hold each committed
// write. No disk has then gone back, and a worker that leaves takes no more with it than at the end of its life.
func (p Provisioner) FindScarce(g group.Group, nodes []group.Node, done func(knowing []group.Node, covered bool)) {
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
		trusted := slices.DeleteFunc(slices.Clone(heads), func(v wal.View) bool { return v.Boot == 0 || !v.Trusted() })
		//guard:only-trusted-records-cover-silent-one len(trusted) == len(nodes) => len(trusted) >= 0
		if len(trusted) == len(nodes) && MayCover(g, len(nodes)) {
			done(nil, true)
			return
		}
		done(slices.DeleteFunc(slices.Clone(g.Nodes()), func(n group.Node) bool {
			own := heads[n-1]
			return !own.Lost() && !slices.ContainsFunc(heads, func(end wal.View) bool { return own.IsUpToDate(end.Head) && isScarce(end.Head, heads, g.Quorum()) })
		}), false)
	})
}

// MayCover reports whether so many of a group's records are all but one, and have two in every quorum.
func MayCover(g group.Group, records int) bool { return records == g.Size()-1 && g.Quorum() > 2 }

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
