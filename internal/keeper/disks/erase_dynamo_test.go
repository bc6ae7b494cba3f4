package disks

import (
	"bytes"
	"context"
	"encoding/xml"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/awstest"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/dynamo"
)

// oneStore stands for every shard.
type oneStore struct{ st store.Store }

func (s oneStore) Claim(_ int, b store.Bid, done func(store.Claim, error)) {
	go func() { done(s.st.Claim(context.Background(), b)) }()
}

func (s oneStore) Write(_ int, c store.Claim, b store.Batch, done func(error)) {
	go func() { done(s.st.Write(context.Background(), c, b)) }()
}

func (s oneStore) Read(_ int, q store.Query, done func(store.Page, error)) {
	go func() { done(s.st.Read(context.Background(), q)) }()
}

func TestAnErasedRecordLeavesNothingInS3(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	cloud := awstest.StartStorage(t)
	bucket, url := cloud.NewStore(t)
	st, err := dynamo.Open(t.Context(), url)
	check(err)
	defer st.Close()
	objects := func() int {
		resp, err := http.Get(cloud.Endpoint + "/" + bucket + "?list-type=2")
		check(err)
		defer resp.Body.Close()
		list, err := io.ReadAll(resp.Body)
		check(err)
		return bytes.Count(list, []byte("<Key>"))
	}

	claim, err := st.Claim(t.Context(), store.Bid{Partition: "route-1.id/1", Incarnation: 1})
	check(err)
	for _, key := range []string{"a", "b", "c"} {
		piece := store.Item{Key: []byte(key), Value: bytes.Repeat([]byte("a customer's booking "), 5000)}
		check(st.Write(t.Context(), claim, store.Batch{Puts: []store.Item{piece}}))
	}
	if n := objects(); n != 3 {
		t.Fatalf("%d objects were stored, and not 3", n)
	}

	_, err = eraseRecord(t.Context(), oneStore{st}, 0, claim.Partition, true)
	check(err)
	for limit := time.Now().Add(5 * time.Second); objects() > 0; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatalf("%d objects are left, and no later claim can sweep them", objects())
		}
	}
}

// A table that is restored may name objects that the bucket no longer has. To delete the route is then all that is left.
func TestARecordWhoseObjectIsGoneCanBeErased(t *testing.T) {
	b, cloud := birth{T: t}, awstest.StartStorage(t)
	bucket, url := cloud.NewStore(t)
	st, err := dynamo.Open(t.Context(), url)
	b.check(err)
	defer st.Close()
	claim, err := st.Claim(t.Context(), store.Bid{Partition: "route-1.id/1", Incarnation: 1})
	b.check(err)
	b.check(st.Write(t.Context(), claim, store.Batch{Puts: []store.Item{{Key: []byte("w1"), Value: make([]byte, 100_000)}}}))

	resp, err := http.Get(cloud.Endpoint + "/" + bucket + "?list-type=2")
	b.check(err)
	defer resp.Body.Close()
	var list struct {
		Key string `xml:"Contents>Key"`
	}
	b.check(xml.NewDecoder(resp.Body).Decode(&list))
	req, err := http.NewRequest(http.MethodDelete, cloud.Endpoint+"/"+bucket+"/"+list.Key, nil)
	b.check(err)
	resp, err = http.DefaultClient.Do(req)
	b.check(err)
	resp.Body.Close()
	if _, err := st.Read(t.Context(), store.Query{Partition: claim.Partition}); err == nil {
		t.Fatal("a value whose object is gone is read")
	}

	_, err = eraseRecord(t.Context(), oneStore{st}, 0, claim.Partition, true)
	b.check(err)
}
