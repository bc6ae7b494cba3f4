package progress

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/cluster/datadir"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
)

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
