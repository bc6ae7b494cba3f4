package dynamo

import (
	"fmt"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/ferrybook/mayfly/internal/verify/awstest"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
	"github.com/ferrybook/mayfly/store"
)

// twoTables stores a large value, and copies its table as a restore does. They share the bucket.
func twoTables(t *testing.T) (original, restored *Store) {
	cloud := awstest.StartStorage(t)
	bucket, url := cloud.NewStore(t)
	table, _ := cloud.NewStore(t)
	original = open(t, url)
	restored = open(t, fmt.Sprintf("dynamodb://%s?bucket=%s&endpoint=%s", table, bucket, cloud.Endpoint))
	if err := original.Write(t.Context(), claim(t, original, "p", 1), store.Batch{Puts: []store.Item{{Key: []byte("k"), Value: make([]byte, maxInline+1)}}}); err != nil {
		t.Fatal(err)
	}
	all, err := original.table.db.Scan(t.Context(), &dynamodb.ScanInput{TableName: original.table.name})
	if err != nil {
		t.Fatal(err)
	}
	for _, item := range all.Items {
		if _, err := restored.table.db.PutItem(t.Context(), &dynamodb.PutItemInput{TableName: restored.table.name, Item: item}); err != nil {
			t.Fatal(err)
		}
	}
	wantCount(t, restored, 1)
	return original, restored
}

func erase(t *testing.T, s *Store) {
	if err := s.Write(t.Context(), claim(t, s, "p", store.LastIncarnation), store.Batch{Deletes: [][]byte{[]byte("k")}}); err != nil {
		t.Fatal(err)
	}
	wantCount(t, s, 0)
}

func wantCount(t *testing.T, s *Store, n int) {
	t.Helper()
	if page, err := s.Read(t.Context(), store.Query{Partition: "p"}); err != nil || len(page.Items) != n {
		t.Fatalf("read %d items, want %d: %v", len(page.Items), n, err)
	}
}

func TestADeletionInATrialLeavesTheOriginalsValues(t *testing.T) {
	original, trial := twoTables(t)
	erase(t, trial)
	wantCount(t, original, 1)
}

// The restored table cannot tell this from the test above.
func TestADeletionAfterARestoreLeavesNoObjects(t *testing.T) {
	_, restored := twoTables(t)
	erase(t, restored)
	b := restored.bucket
	list, err := b.s3.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: b.name})
	if err == nil && len(list.Contents) > 0 {
		err = fmt.Errorf("%d objects are left", len(list.Contents))
	}
	knownissue.Expect(t, "Z11", "objects are left", err)
}

func TestTheOriginalsSweepLeavesARestoredTablesValues(t *testing.T) {
	original, restored := twoTables(t)
	erase(t, original)
	_, err := restored.Read(t.Context(), store.Query{Partition: "p"})
	knownissue.Expect(t, "Z39", "NoSuchKey", err)
}
