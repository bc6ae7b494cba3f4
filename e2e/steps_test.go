package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/witness"
)

// Bug N3. Only three disks have a booking, and the power fails at once. They come back without it.
func TestARouteWhoseDisksLoseTheirLastWriteWaitsForThem(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1", "--store-latency", "0,0")
	shards, copies, whole := shardsOf(c.settled("route-1")), t.TempDir(), t.TempDir()
	g := c.group("route-1")
	c.runsOn()
	for i, id := range shards {
		if p := c.process(id); i < 3 {
			c.copyDisk(p, filepath.Join(copies, id))
		} else {
			c.signal(p, syscall.SIGSTOP)
		}
	}
	c.seatIsFree("route-1")
	c.Kill()
	for i, id := range shards[:3] {
		if saved := must(witness.Recall(c.Dir))[g.Shards[i]]; saved[len(saved)-1].Step == 0 {
			t.Errorf("%s has confirmed a write, and taken no step", id)
		}
		copyAll(t, filepath.Join(c.Dir, id), filepath.Join(whole, id))
	}
	mount := func(from string) {
		for _, id := range shards[:3] {
			check(t, os.RemoveAll(filepath.Join(c.Dir, id)))
			copyAll(t, filepath.Join(from, id), filepath.Join(c.Dir, id))
		}
		check(t, c.BeginAgain())
	}
	mount(copies)
	c.says("the shard's disk is behind")
	c.waitsForDisks("$catalog")

	c.Kill()
	mount(whole)
	check(t, c.WaitReady(deadline(t)))
	c.seatIsTaken("route-1")
}
