package dynamo

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/verify/awstest"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
)

// countedTable returns a shard's store, which counts so many times more, and opens the same
// table for a function whose every DescribeTable is throttled. Shard 0 is dead.
func countedTable(t *testing.T, counts int) (shard *Store, function func(store.Boot, time.Duration) (*Store, error)) {
	cloud := awstest.StartStorage(t)
	name, direct := cloud.NewStore(t)
	proxy := httputil.NewSingleHostReverseProxy(golden.Must(url.Parse(cloud.Endpoint)))
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.Header.Get("X-Amz-Target"), ".DescribeTable") {
			http.Error(w, `{"__type":"ThrottlingException"}`, http.StatusBadRequest)
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)

	shard = open(t, direct)
	c := claim(t, shard, store.CountPrefix+"1", 1)
	go func() {
		for ; counts > 0 && t.Context().Err() == nil; counts-- {
			clock.Sleep(t.Context(), 700*time.Millisecond)
			shard.Write(t.Context(), c, store.Batch{Puts: []store.Item{{Key: []byte("count")}}})
		}
	}()
	return shard, func(boot store.Boot, patience time.Duration) (*Store, error) {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		s, err := OpenServed(ctx, fmt.Sprintf("dynamodb://%s?bucket=%[1]s&endpoint=%s", name, front.URL), Served{boot, []string{store.CountPrefix + "0", c.Partition}})
		if err == nil {
			t.Cleanup(func() { s.Close() })
		}
		return s, err
	}
}

func TestAFunctionDoesWithoutDescribeTable(t *testing.T) {
	shard, function := countedTable(t, 1000)
	s, err := function(shard.boot, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	time.Sleep(swapTime) // an idle store has to identify its table again
	if c := claim(t, s, "p", 1); c.Boot != shard.boot {
		t.Errorf("its boot is %d, and the shard's %d", c.Boot, shard.boot)
	}
}

// The one count is a late one from a shard of the original.
func TestACopyWhoseCountsStandStillIsNotUsed(t *testing.T) {
	shard, function := countedTable(t, 1)
	if _, err := function(shard.boot, swapTime); err == nil {
		t.Error("the function uses the table")
	}
}

func TestATableThatOtherShardsServeIsNotUsed(t *testing.T) {
	shard, function := countedTable(t, 1000)
	if _, err := function(shard.boot+1, swapTime); err == nil {
		t.Error("the function uses the table")
	}
}
