package rsm_test

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// Bug K125.
func TestWorkersWithShortLivesRepairAndCollectGarbage(t *testing.T) {
	t.Parallel()
	for _, life := range []time.Duration{3 * time.Second, 5 * time.Second, 10 * time.Second} {
		w, n := grown(t, 50)
		damaged, bare := w.nodes[1], w.nodes[2]
		bare.stored = state.Root{} // a record that points at no snapshot needs none of its tables
		lost := damaged.pieces()[0].Key
		damaged.tamper(store.Batch{Puts: []store.Item{{Key: lost, Value: []byte(store.LostValue)}, {Key: append([]byte(store.LossPrefix), lost...)}}})
		w.scale, w.life = 1, life
		for range 30 * time.Second / life {
			damaged.restart()
			bare.restart()
			n.sleep(life)
		}
		if garbage := len(bare.pieces()); garbage > 0 || damaged.holds(store.LostValue) {
			t.Errorf("with lives of %v, %d pieces of garbage are left; the damage is: %t", life, garbage, damaged.holds(store.LostValue))
		}
	}
}
