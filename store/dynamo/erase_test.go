package dynamo

import (
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/ferrybook/mayfly/store"
)

// noDeletions is a transport that fails S3's deletions while it is told to.
type noDeletions struct {
	http.RoundTripper
	failing *atomic.Bool
}

func (n noDeletions) RoundTrip(r *http.Request) (*http.Response, error) {
	if n.failing.Load() && r.URL.Query().Has("delete") {
		return &http.Response{StatusCode: http.StatusForbidden, Body: http.NoBody, Request: r}, nil
	}
	return n.RoundTripper.RoundTrip(r)
}

// The calls are those of a keeper that erases a deleted route's record. Nobody claims it afterwards.
func TestAnErasedRecordLeavesNoObjects(t *testing.T) {
	_, process := start(t)
	s, cutShort := process(), new(atomic.Bool)
	s.http.Transport = noDeletions{s.http.Transport, cutShort}
	wantNoObjects := func(when string) {
		t.Helper()
		list, err := s.bucket.s3.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: s.bucket.name})
		if err != nil {
			t.Fatal(err)
		}
		if len(list.Contents) > 0 {
			t.Errorf("%s, %d objects are left", when, len(list.Contents))
		}
	}
	large := func(key []byte) store.Batch {
		return store.Batch{Puts: []store.Item{{Key: key, Value: make([]byte, maxInline+1)}}}
	}
	worker := claim(t, s, "p", 1)
	var all store.Batch
	for i := range 10 {
		all.Deletes = append(all.Deletes, fmt.Append(nil, i))
		if err := s.Write(t.Context(), worker, large(all.Deletes[i])); err != nil {
			t.Fatal(err)
		}
	}
	if err := s.Write(t.Context(), claim(t, s, "p", store.LastIncarnation), all); err != nil {
		t.Fatal(err)
	}

	rest := store.Query{Partition: "p", KeysOnly: true}
	cutShort.Store(true)
	if _, err := s.Read(t.Context(), rest); err == nil {
		t.Error("the sweep was cut short, and the eraser is told that it has finished")
	}
	cutShort.Store(false)
	if page, err := process().Read(t.Context(), rest); err != nil || len(page.Items) > 0 {
		t.Fatalf("%d items are left (%v)", len(page.Items), err)
	}
	wantNoObjects("when the eraser has finished")

	if err := s.Write(t.Context(), worker, large([]byte("late"))); !errors.Is(err, store.ErrFenced) {
		t.Fatalf("a late write got %v", err)
	}
	wantNoObjects("after a late write")
}

// A worker uploads after its record was erased, and dies before the write that would have told it so.
func TestAnUploadThatOutlivesItsRecordAndItsWriterIsSwept(t *testing.T) {
	_, process := start(t)
	s := process()
	large := store.Batch{Puts: []store.Item{{Key: []byte("k"), Value: make([]byte, maxInline+1)}}}
	late, living := claim(t, s, "erased", 1), claim(t, s, "living", 1)
	claim(t, s, "erased", store.LastIncarnation)
	if err := s.Write(t.Context(), living, large); err != nil {
		t.Fatal(err)
	}
	if _, err := s.bucket.spill(t.Context(), late, changesOf(large), maxInline); err != nil {
		t.Fatal(err)
	}
	objects := func(partition string) int {
		list, err := s.bucket.s3.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: s.bucket.name, Prefix: new(folder(partition))})
		if err != nil {
			t.Fatal(err)
		}
		return len(list.Contents)
	}

	process().SweepErasedEvery(10 * time.Millisecond)
	for began := time.Now(); objects("erased") > 0; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 30*time.Second {
			t.Fatal("the object is left")
		}
	}
	if n := objects("living"); n != 1 {
		t.Errorf("a living partition has %d objects", n)
	}
}

// The eraser of a route whose indexes have leapt leaves the record's date behind.
func TestARecordThatKeepsItsDateLeavesNoObjects(t *testing.T) {
	_, process := start(t)
	s, key := process(), []byte("table")
	if err := s.Write(t.Context(), claim(t, s, "p", 1), store.Batch{Puts: []store.Item{{Key: key, Value: make([]byte, maxInline+1)}}}); err != nil {
		t.Fatal(err)
	}
	erasure := store.Batch{Puts: []store.Item{{Key: []byte("date"), Value: make([]byte, 8)}}, Deletes: [][]byte{key}}
	if err := s.Write(t.Context(), claim(t, s, "p", store.LastIncarnation), erasure); err != nil {
		t.Fatal(err)
	}
	if page, err := s.Read(t.Context(), store.Query{Partition: "p", KeysOnly: true}); err != nil || len(page.Items) != 1 {
		t.Fatalf("%d items are left (%v)", len(page.Items), err)
	}
	list, err := s.bucket.s3.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: s.bucket.name})
	if err != nil {
		t.Fatal(err)
	}
	if len(list.Contents) > 0 {
		t.Errorf("when the eraser has finished, %d objects are left", len(list.Contents))
	}
}
