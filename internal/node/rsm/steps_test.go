package rsm_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

// Bug XB5.
func TestDeletedRangesDoNotFillAGroup(t *testing.T) {
	t.Parallel()
	story := func(nameLength int) error {
		n := loneLeader(t, func(w *world) { w.scale = 4 })
		var folders, cuts []string
		for range 100 {
			folder := n.noise(nameLength)
			folders, cuts = append(folders, folder), append(cuts, "cut "+folder+"/ "+folder+"0")
		}
		for run := range 2 {
			var puts []string
			for _, folder := range folders {
				for file := range 10 {
					puts = append(puts, fmt.Sprintf("put %s/%d%d v", folder, run, file))
				}
			}
			n.do("s", fmt.Sprint(run), strings.Join(puts, ";"))
			n.settle()
		}
		if err := failure(n.do("s", "cuts", strings.Join(cuts, ";"))); err != nil || n.state.Outgrown() {
			t.Fatal("the group is full before anything is deleted, or ", err)
		}
		before := n.stored
		n.state.Flush()
		n.await("a checkpoint", func() bool { return n.stored != before })
		return errors.Join(failure(n.do("other", "1", "put k v")), failure(n.do("other", "2", "cut a b")))
	}
	if err := story(18); err != nil {
		t.Fatal(err)
	}
	if err := story(998); err != nil {
		t.Error(err)
	}
}

// Bug XB5. Each table of a merge or a sweep had a checkpoint of its own, with all the parts of the manifest.
func TestALargeTreeDoesNotWriteItsManifestForEachTable(t *testing.T) {
	t.Parallel()
	n, checkpoints := loneLeader(t, small), 0
	n.made = func(state.Root) { checkpoints++ }
	const flushes, tables = 9, 40
	for i := range flushes {
		var puts []string
		for range 20 * tables {
			puts = append(puts, "put "+n.noise(100)+" v")
		}
		n.do("s", fmt.Sprint(i), strings.Join(puts, ";"))
		n.settle()
	}
	if checkpoints > flushes*tables/3 {
		t.Errorf("merging some %d tables took %d checkpoints", flushes*tables, checkpoints)
	}
}

// The ranges are empty, but look full until the first flush.
func TestFurtherRangesWaitWhileTooManyAreUnswept(t *testing.T) {
	t.Parallel()
	n := loneLeader(t, small)
	n.do("s", "ends", "put 0 v;put z v")
	n.settle()
	var ops []string
	for i := range 300 {
		ops = append(ops, fmt.Sprintf("put a%03d/1 v;put a%03[1]d/2 v;put a%03[1]d/3 v;put a%03[1]d/4 v", i))
	}
	put := state.Command{Scope: "s", ID: "put", Body: []byte(strings.Join(ops, ";"))}
	for i := range ops {
		ops[i] = fmt.Sprintf("cut a%03d/%01000d a%03[1]d/9%01000[2]d", i, 0)
	}
	before := n.stored
	n.run(put, state.Command{Scope: "s", ID: "cut", Body: []byte(strings.Join(ops, ";"))})
	n.await("a checkpoint", func() bool { return n.stored != before })
	if cut, put := n.do("t", "1", "cut a b"), n.do("t", "2", "put k v"); cut.Status != state.Overloaded || put.Status != state.Decided {
		t.Errorf("one more range got %+v, and another write %+v", cut, put)
	}
	n.settle()
	if err := failure(n.do("t", "1", "cut a b")); err != nil {
		t.Error("after the sweeps, ", err)
	}
}
