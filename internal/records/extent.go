package records

import (
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// An Extent is how far a group's log has come, and how large its snapshot is.
type Extent struct {
	Last uint64 // log index
	Size int64  // in bytes, before they are compressed
	root state.Root
}

// Measure reads a group's extent from the first intact record that answers. It reads the manifest only if that is not the earlier extent's.
func (p Provisioner) Measure(g group.Group, earlier Extent, done func(Extent, error)) {
	var try func(nodes []group.Node)
	a := p.access(g, 0)
	try = func(nodes []group.Node) {
		wal.Peek(a, nodes[0], func(v wal.View, err error) {
			switch intact := condition(v, err) == Intact; {
			case !intact && len(nodes) > 1:
				try(nodes[1:])
			case !intact:
				done(earlier, ErrUnreachable)
			case v.Root == earlier.root:
				done(Extent{v.Last, earlier.Size, v.Root}, nil)
			default:
				p.measure(g, wal.Record{View: v}, func(bytes int64) { done(Extent{v.Last, bytes, v.Root}, nil) })
			}
		})
	}
	try(g.Nodes())
}
