package backup

import (
	"os"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/golden"
)

// spoil cuts the end off a backup's dump, which leaves its label whole.
func (b *bench) spoil(i int) (shown string) {
	path := dumpPath(b.dir(i), 0)
	must(b.t, os.Truncate(path, golden.Must(os.Stat(path)).Size()-9))
	return b.shown(i)
}

func TestPruningGivesUpNothingForAFullCopyThatIsDamaged(t *testing.T) {
	onEachBench(t, func(t *testing.T, b *bench) {
		b.add()
		must(t, os.Remove(outlinePath(b.dir(0), 0)))
		b.add() // in full
		path := b.spoil(1)
		if removed, err := Prune(t.Context(), b.series, Options{}); removed > 0 || err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("pruning has removed %d: %v", removed, err)
		}
		must(t, b.read(0))
	})
}
