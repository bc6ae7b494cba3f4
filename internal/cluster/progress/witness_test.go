package progress

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/cluster/datadir"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
)

func TestHowManySeedsADiskWaitsFor(t *testing.T) {
	for _, c := range []struct {
		name                            string
		used, firstHand, needsEverySeed bool
		waited                          time.Duration
		spare                           int
	}{
		{name: "a running cluster", used: true, firstHand: true, needsEverySeed: true, spare: 2},
		{name: "a new cluster", needsEverySeed: true, spare: 2},
		{name: "five machines after a stop", used: true, needsEverySeed: true, waited: time.Hour},
		{name: "more machines, at first", used: true, waited: -time.Hour},
		{name: "more machines, later", used: true, waited: time.Hour, spare: 1},
	} {
		m := NewMirror(Config{NeedsEverySeed: c.needsEverySeed}, report{})
		m.started = m.started.Add(-c.waited)
		for _, silent := range []int{1, 2} {
			if got := m.doesWithout(silent, c.used, c.firstHand); got != (silent <= c.spare) {
				t.Errorf("%s: with %d silent seeds the answer is %v", c.name, silent, got)
			}
		}
	}
}

func TestAWitnessRemembersOnAFullDisk(t *testing.T) {
	dir := t.TempDir()
	folder := golden.Must(datadir.Lock(dir))
	defer folder.Unlock()
	m := NewMirror(Config{Folder: folder}, report{})
	first := restart(nil, 1)
	for i, h := range []History{first, restart(first, 2), first} {
		if i > 0 { // a new file finds no room
			spare := filepath.Join(dir, datadir.ProgressFile+".new")
			os.Remove(spare)
			if err := os.Symlink("/dev/full", spare); err != nil {
				t.Fatal(err)
			}
		}
		if err := errors.Join(m.remember(report{0: h}), m.Save()); err != nil {
			t.Fatal(err)
		}
		if got := Recall(dir)[0]; !reflect.DeepEqual(got, h) {
			t.Fatalf("it was told %v, and remembers %v", h, got)
		}
	}
}

// BenchmarkASeedsSecond is what a seed does with a second's reports, but for the network.
func BenchmarkASeedsSecond(b *testing.B) {
	const shards, restarts = 1000, 10
	folder := golden.Must(datadir.Lock(b.TempDir()))
	defer folder.Unlock()
	m := NewMirror(Config{Folder: folder}, report{})
	var h History
	for range restarts {
		h = restart(h, store.NewBoot())
	}
	for b.Loop() {
		for number := range shards {
			m.remember(report{number: h})
		}
		if err := m.Save(); err != nil {
			b.Fatal(err)
		}
	}
}
