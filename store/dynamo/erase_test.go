package dynamo

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/ferrybook/mayfly/store"
)

// The calls are those of a keeper that erases a deleted route's record. Nobody claims it afterwards.
func TestAnErasedRecordLeavesNoObjects(t *testing.T) {
	_, process := start(t)
	s := process()
	c := claim(t, s, "p", 1)
	for i := range 10 {
		if err := s.Write(t.Context(), c, store.Batch{Puts: []store.Item{{Key: fmt.Append(nil, i), Value: make([]byte, maxInline+1)}}}); err != nil {
			t.Fatal(err)
		}
	}

	last := claim(t, s, "p", store.LastIncarnation)
	for {
		page, err := s.Read(t.Context(), store.Query{Partition: "p", KeysOnly: true})
		if err != nil {
			t.Fatal(err)
		}
		if len(page.Items) == 0 {
			break
		}
		for items := range slices.Chunk(page.Items, store.MaxOps) {
			var b store.Batch
			for _, it := range items {
				b.Deletes = append(b.Deletes, it.Key)
			}
			if err := s.Write(t.Context(), last, b); err != nil {
				t.Fatal(err)
			}
		}
	}

	for limit := time.Now().Add(5 * time.Second); ; time.Sleep(100 * time.Millisecond) {
		list, err := s.bucket.s3.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: s.bucket.name})
		if err == nil && len(list.Contents) == 0 {
			return
		}
		if err != nil || time.Now().After(limit) {
			t.Fatalf("%d objects are left (%v)", len(list.Contents), err)
		}
	}
}
