package dynamo

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/ferrybook/mayfly/internal/verify/awstest"
	"github.com/ferrybook/mayfly/internal/verify/golden"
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
	const counts = store.CountPrefix + "0"
	golden.Must(0, original.Write(t.Context(), claim(t, original, counts, 1), store.Batch{Puts: []store.Item{{Key: []byte("count")}}}))
	all, err := original.table.db.Scan(t.Context(), &dynamodb.ScanInput{TableName: original.table.name})
	if err != nil {
		t.Fatal(err)
	}
	for _, item := range all.Items {
		if _, err := restored.table.db.PutItem(t.Context(), &dynamodb.PutItemInput{TableName: restored.table.name, Item: item}); err != nil {
			t.Fatal(err)
		}
	}
	golden.Must(0, restored.NoteOrigin(t.Context(), counts))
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

// Bug Z11. The bucket has been handed over, and also has objects of a living partition and of a stranger.
func TestADeletionAfterARestoreLeavesNoObjects(t *testing.T) {
	original, restored := twoTables(t)
	large := changesOf(largeValue("k"))
	golden.Must(original.bucket.spill(t.Context(), store.Claim{Partition: "living", Boot: original.boot}, large, 0))
	strangers := golden.Must(original.bucket.spill(t.Context(), store.Claim{Partition: "p", Boot: 7}, large, 0))
	restored.BelongTo("ours", 0)
	golden.Must(0, restored.TakeBucket(t.Context()))
	erase(t, restored)
	if left := objectsIn(t, restored, "p"); !slices.Equal(left, objectsOf(strangers)) {
		t.Errorf("the objects %q are left, want only the stranger's", left)
	}
	if golden.Must(0, restored.Sweep(t.Context(), "living")); len(objectsIn(t, restored, "living")) != 1 {
		t.Error("the original has lost an object of a partition that nobody has deleted")
	}
}

// Bug Z39. The bucket is handed over while the original still runs.
func TestTheOriginalsSweepLeavesARestoredTablesValues(t *testing.T) {
	original, restored := twoTables(t)
	original.BelongTo("ours", 0)
	restored.BelongTo("ours", 0)
	golden.Must(0, original.TakeBucket(t.Context()))
	if restored.TakeBucket(t.Context()) == nil {
		t.Fatal("both tables own the bucket")
	}
	golden.Must(restored.bucket.s3.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: restored.bucket.name, Key: &restored.ownerKey}))
	golden.Must(0, original.Write(t.Context(), claim(t, original, "p", store.LastIncarnation), store.Batch{Deletes: [][]byte{[]byte("k")}}))
	sweep := func() {
		t.Helper()
		if _, err := original.Read(t.Context(), store.Query{Partition: "p"}); err == nil {
			t.Error("the eraser is told that it has finished")
		}
		wantCount(t, restored, 1)
	}
	sweep()
	golden.Must(0, restored.TakeBucket(t.Context()))
	sweep()
	if original.TakeBucket(t.Context()) == nil {
		t.Error("the original has taken the bucket back")
	}
}

func TestOnlyCopiesOfOneTableContendForABucket(t *testing.T) {
	cloud := awstest.StartStorage(t)
	take := func(table, bucket, cluster string, number int) (*Store, error) {
		s := open(t, fmt.Sprintf("dynamodb://%s?bucket=%s&endpoint=%s", table, bucket, cloud.Endpoint))
		s.BelongTo(cluster, number)
		return s, s.TakeBucket(t.Context())
	}
	first, _ := cloud.NewStore(t)
	second, _ := cloud.NewStore(t)
	owner := golden.Must(take(first, first, "ours", 0))
	if want := "owners/" + first + "/ours.0"; owner.ownerKey != want {
		t.Errorf("the owner is named in %s, and other versions look in %s", owner.ownerKey, want)
	}
	golden.Must(owner.bucket.s3.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &second, Key: &owner.ownerKey, Body: strings.NewReader(owner.arn.Load().(string))}))
	cloud.Restore()
	for _, c := range []struct {
		who, table, bucket, cluster string
		number                      int
	}{
		{"a table that was restored under the owner's name", first, first, "ours", 0},
		{"the cluster's other table", second, first, "ours", 1},
		{"another cluster's table", second, first, "theirs", 0},
		{"a copy, on a copy of the bucket", second, second, "ours", 0},
	} {
		if _, err := take(c.table, c.bucket, c.cluster, c.number); err != nil {
			t.Errorf("%s: %v", c.who, err)
		}
	}
}

func TestTheOwnerSweeps(t *testing.T) {
	original, _ := twoTables(t)
	original.BelongTo("ours", 0)
	golden.Must(0, original.TakeBucket(t.Context()))
	erase(t, original)
	golden.Must(0, original.sweepIdle(t.Context(), map[string]sighting{}))
	b := original.bucket
	if left := golden.Must(b.s3.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: b.name})).Contents; len(left) != 1 || *left[0].Key != original.ownerKey {
		t.Errorf("%d objects are left, want the one that names the owner", len(left))
	}
}

// The head is from after two deletes, and the rows from before. One's object has been swept.
func TestUndeleteBringsBackTheRowsThatCanBeRead(t *testing.T) {
	_, process := start(t)
	s := process()
	c := claim(t, s, "p", 1)
	rows := []change{{key: "kept", cell: cell{inline: []byte("v")}}, {key: "swept", cell: cell{object: "gone", size: 1}}}
	h := golden.Must(s.table.head(t.Context(), "p")).step(0, changesOf(store.Batch{Puts: []store.Item{{Key: []byte("new")}}, Deletes: [][]byte{[]byte("kept"), []byte("swept")}})).head
	golden.Must(0, s.table.replace(t.Context(), "p", h, rows))
	wantCount(t, s, 1)
	golden.Must(0, s.Undelete(t.Context(), c))
	wantCount(t, s, 2)
}

func TestWhichPartitionsAreUnerased(t *testing.T) {
	_, process := start(t)
	s := process()
	claim(t, s, "only claimed", 1)
	writeAll(t, s, claim(t, s, "living", 1), heavyValue("a"), heavyValue("b"))
	erase(t, s)
	if got := golden.Must(s.Unerased(t.Context())); !slices.Equal(got, []string{"living"}) {
		t.Errorf("got %q", got)
	}
}

func TestFormatOfATablesOrigins(t *testing.T) {
	original, restored := twoTables(t)
	page := golden.Must(restored.Read(t.Context(), store.Query{Partition: "$origins"}))
	if want := fmt.Sprintf("%016x", uint64(original.boot)); len(page.Items) != 1 || string(page.Items[0].Key) != want {
		t.Errorf("the origins are %q, and other versions look for the key %s", page.Items, want)
	}
}
