package records

import (
	"bytes"
	"testing"

	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/store"
)

// Bug TC10.
func TestAnAcceptedLossKeepsWhatComesBeforeTheDamage(t *testing.T) {
	for _, abandoned := range []bool{false, true} {
		b := newBed(t, 3)
		for _, data := range []string{"ada", "alan", "grace", "edsger"} {
			b.withLogs(func(_ []*record.Access, logs []*wal.Log, done func()) {
				logs[0].Join(2, 1)
				logs[0].Append(logs[0].Head().Last+1, wal.Entry{Term: 1, Data: []byte(data)})
				done()
			})
		}
		b.wipe(2, 3)
		disk, partition := b.shards[0].Load(), b.group.Partition(1)
		page, _ := disk.Read(t.Context(), store.Query{Partition: partition})
		for _, it := range page.Items {
			if bytes.Contains(it.Value, []byte("grace")) || abandoned && bytes.Contains(it.Value, []byte("edsger")) {
				disk.Write(t.Context(), b.claim(1), store.Batch{Puts: []store.Item{{Key: it.Key, Value: []byte("rot")}}})
			}
		}
		if _, err := MarkLost(t.Context(), disk, partition); err != nil {
			t.Fatal(err)
		}
		if best, _ := b.survey().Best(); best.Last != 2 || !best.Partial() || best.Condition != Damaged {
			t.Fatalf("it is to go on from entry %d of a record that is %s", best.Last, best.Condition)
		}
		b.succeed().rejoinsAt(2)
	}
}
