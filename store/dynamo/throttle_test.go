package dynamo

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ferrybook/mayfly/store"
)

// everyOther is a transport that answers every other call of some actions with an
// exception, and does not make it.
type everyOther struct {
	http.RoundTripper
	actions, exception string
	calls              atomic.Int64
}

func (e *everyOther) RoundTrip(r *http.Request) (*http.Response, error) {
	_, action, isDynamo := strings.Cut(r.Header.Get("X-Amz-Target"), ".")
	if !isDynamo || !strings.Contains(e.actions, action) || e.calls.Add(1)%2 == 0 {
		return e.RoundTripper.RoundTrip(r)
	}
	body := fmt.Sprintf(`{"__type":"com.amazonaws.dynamodb.v20120810#%s"}`, e.exception)
	return &http.Response{StatusCode: http.StatusBadRequest, Body: io.NopCloser(strings.NewReader(body))}, nil
}

func largeItem(n int) store.Item {
	return store.Item{Key: []byte{byte(n)}, Value: bytes.Repeat([]byte{byte(n)}, maxInline)}
}

func wantItems(t *testing.T, s *Store, want []store.Item) {
	t.Helper()
	if page, err := s.Read(t.Context(), store.Query{Partition: "p"}); err != nil || !reflect.DeepEqual(page.Items, want) {
		t.Errorf("read %d of %d items: %v", len(page.Items), len(want), err)
	}
}

// A heavy head takes two calls to accept a write: one that copies its changes, and
// one that drops them. A failure in between must not undo the first.
func TestAHeavyHeadGetsLighterThoughEveryOtherCallFails(t *testing.T) {
	_, process := start(t)
	s := process()
	c := claim(t, s, "p", 1)
	want := []store.Item{largeItem(0), largeItem(1), largeItem(2), largeItem(3)}
	if err := s.commit(t.Context(), new(writer), c, changesOf(store.Batch{Puts: want})); err != nil {
		t.Fatal(err)
	}

	s.http.Transport = &everyOther{RoundTripper: s.http.Transport, actions: "PutItem TransactWriteItems", exception: "InternalServerError"}
	err := errors.New("not tried")
	for try := 0; try < 3 && err != nil; try++ {
		err = s.Write(t.Context(), c, store.Batch{Puts: []store.Item{largeItem(4)}})
	}
	if err != nil {
		t.Fatal(err)
	}
	wantItems(t, s, append(want, largeItem(4)))
}

func TestThrottledCallsAreRepeatedAndValuesLeaveTheTable(t *testing.T) {
	for _, exception := range []string{"ThrottlingException", "ProvisionedThroughputExceededException", "RequestLimitExceeded"} {
		_, process := start(t)
		s := process()
		s.http.Transport = &everyOther{RoundTripper: s.http.Transport, actions: "GetItem Query UpdateItem PutItem TransactWriteItems", exception: exception}
		c := claim(t, s, "p", 1)
		var want []store.Item
		for n := range 5 {
			want = append(want, largeItem(n))
			if err := s.Write(t.Context(), c, store.Batch{Puts: want[n:]}); err != nil {
				t.Fatal(err)
			}
		}
		if h, err := s.table.head(t.Context(), "p"); err != nil || weight(h.changes) > 1<<10 {
			t.Errorf("after a %s, the head weighs %d bytes: %v", exception, weight(h.changes), err)
		}
		wantItems(t, s, want)
	}
}

// withoutS3 is a transport that reaches only DynamoDB.
type withoutS3 struct{ http.RoundTripper }

func (w withoutS3) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Header.Get("X-Amz-Target") == "" {
		return &http.Response{StatusCode: http.StatusForbidden, Body: http.NoBody}, nil
	}
	return w.RoundTripper.RoundTrip(r)
}

func TestCallsThatNeedTheBucketFailWithoutIt(t *testing.T) {
	_, process := start(t)
	s := process()
	c := claim(t, s, "p", 1)
	saved := []store.Item{largeItem(0), largeItem(1)} // too much for the table
	if err := s.Write(t.Context(), c, store.Batch{Puts: saved}); err != nil {
		t.Fatal(err)
	}

	s.http.Transport = withoutS3{s.http.Transport}
	if err := s.Write(t.Context(), c, store.Batch{Puts: []store.Item{largeItem(2), largeItem(3)}}); err == nil {
		t.Error("a write was acknowledged")
	}
	if page, err := s.Read(t.Context(), store.Query{Partition: "p"}); err == nil {
		t.Errorf("a read got %d items, and no error", len(page.Items))
	}
	wantItems(t, process(), saved)
}

// counting is a transport that counts its requests.
type counting struct {
	http.RoundTripper
	requests atomic.Int64
}

func (c *counting) RoundTrip(r *http.Request) (*http.Response, error) {
	c.requests.Add(1)
	return c.RoundTripper.RoundTrip(r)
}

// Bug K6. Workers and keepers probe with this read just when the table is behind.
func TestACounterIsReadWithOneRequest(t *testing.T) {
	_, process := start(t)
	claim(t, process(), "p", 7)
	s := process()
	transport := &counting{RoundTripper: s.http.Transport}
	s.http.Transport = transport
	page, err := s.Read(t.Context(), store.Counter("p"))
	if n := transport.requests.Load(); err != nil || page.Incarnation != 7 || n != 1 {
		t.Errorf("read counter %d with %d requests: %v", page.Incarnation, n, err)
	}
}
