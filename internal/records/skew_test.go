package records

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

// The backup has the fence from before a claim, and a value from after it.
func TestARestoreRaisesAFenceThatIsOlderThanItsRecord(t *testing.T) {
	ctx, st := t.Context(), memstore.NewShards(1)[0].Load()
	later := golden.Must(wal.MarkLost(store.Claim{Partition: "p", Incarnation: 3}, store.Item{}, 1))
	golden.Must(0, st.Write(ctx, golden.Must(st.Claim(ctx, store.Bid{Partition: "p", Incarnation: 1})), store.Batch{Puts: []store.Item{later}}))
	golden.Must(CutBack(ctx, st, "p", 1, func(store.Claim) error { return nil }))
	if page := golden.Must(st.Read(ctx, wal.Newest("p"))); page.Incarnation < 3 || len(page.Items) != 1 {
		t.Errorf("the fence is %d, with %d values", page.Incarnation, len(page.Items))
	}
}
