package provision

import (
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

func (b bed) scarce() (found []group.Node) {
	each(b.Context(), b.shards, []group.Group{b.group}, func(p Provisioner, g group.Group, done func(any)) {
		p.FindScarce(g, g.Nodes(), func(nodes []group.Node) { found = nodes; done(nil) })
	})
	return found
}

// Bug A120. One read that fails does not make a shard count as dead, so nothing else would keep this worker.
func TestAWorkerWhoseRecordCouldNotBeReadMayBeTheLastToKnow(t *testing.T) {
	b := newBed(t, 5)
	if err := b.create(b.inspect()); err != nil {
		t.Fatal(err)
	}
	if b.run(); len(b.scarce()) > 0 {
		t.Fatal("a write on every record is scarce")
	}
	if b.wipe(2, 3, 4, 5); !slices.Contains(b.scarce(), 1) {
		t.Fatal("a write on one record is not scarce")
	}
	if b.shards[0].Store(nil); !slices.Contains(b.scarce(), 1) {
		t.Error("the last worker to know of a write may be sent away")
	}
}
