package records

import (
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

func (b bed) scarce() (found []group.Node) {
	each(b.Context(), b.shards, []group.Group{b.group}, func(p Provisioner, g group.Group, done func(any)) {
		p.FindScarce(g, g.Nodes(), func(nodes []group.Node, _ bool) { found = nodes; done(nil) })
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

// Bug K118. A disk that has restarted may have lost the write, which would leave it on one record that answers.
func TestOnlyTrustedRecordsCoverASilentOne(t *testing.T) {
	b := newBed(t, 5)
	if err := b.create(b.inspect()); err != nil {
		t.Fatal(err)
	}
	covered := func(nodes ...group.Node) (found bool) {
		each(b.Context(), b.shards, []group.Group{b.group}, func(p Provisioner, g group.Group, done func(any)) {
			p.FindScarce(g, nodes, func(_ []group.Node, is bool) { found = is; done(nil) })
		})
		return found
	}
	if b.run(); !covered(1, 2, 3, 4) || covered(1, 2, 3) {
		t.Error("four trusted records, and no fewer, should cover the rest")
	}
	if b.shards[0].Store(b.shards[0].Load().Restart()); covered(1, 2, 3, 4) {
		t.Error("a suspect covers a silent record")
	}
}
