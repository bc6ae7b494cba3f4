package diskstore

import (
	"bytes"
	"testing"

	"github.com/ferrybook/mayfly/store"
)

// A read may be answered from the system's cache or by a scan, and its caller must not be able to tell.
func TestAReadIsTheSameWhereverItsValuesAre(t *testing.T) {
	s, err := Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	claim, err := s.Claim(t.Context(), store.Bid{Partition: "p", Incarnation: 1})
	if err != nil {
		t.Fatal(err)
	}
	var b store.Batch
	for i := range byte(2 * quickItems) {
		b.Puts = append(b.Puts, store.Item{Key: []byte{'k', i}, Value: bytes.Repeat([]byte{i}, 200*int(i))})
	}
	if err := s.Write(t.Context(), claim, b); err != nil {
		t.Fatal(err)
	}
	for _, cached := range []bool{true, false} {
		for _, span := range [][2]int{{0, 1}, {3, 5}, {0, quickItems}, {0, quickItems + 1}, {quickItems, 2 * quickItems}} {
			for _, seg := range s.segmentsWhere(func(*segment) bool { return !cached }) {
				seg.file.uncache(0, 0)
			}
			want := b.Puts[span[0]:span[1]]
			page, err := s.Read(t.Context(), store.Query{Partition: "p", From: want[0].Key, To: []byte{'k', byte(span[1])}})
			if err != nil || page.More || len(page.Items) != len(want) {
				t.Fatalf("a read of %v got %d items, more: %v (%v)", span, len(page.Items), page.More, err)
			}
			for i, it := range page.Items {
				if !bytes.Equal(it.Key, want[i].Key) || !bytes.Equal(it.Value, want[i].Value) {
					t.Errorf("a read of %v has the wrong item under %q", span, it.Key)
				}
			}
		}
	}
	if live := s.Usage().LiveBytes; live != int64(b.Size()-2*len(b.Puts)) {
		t.Errorf("the reads have left %d bytes held", live)
	}
}
