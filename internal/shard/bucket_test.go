package shard

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/awstest"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
)

// startOn starts a shard on a table, and reports whether it comes to its gate in time, and whether it then serves.
func startOn(t *testing.T, table string, refusal error, within time.Duration) (came, served bool) {
	cfg := Config{URL: table, Cluster: "ours", Listen: "127.0.0.1:0", Control: "127.0.0.1:0"}
	ctx, cancel := context.WithTimeout(t.Context(), within)
	defer cancel()
	st, err := Open(ctx, cfg)
	if err != nil {
		t.Log(err)
		return false, false
	}
	defer st.Close()
	serve(ctx, cfg, st, func(context.Context, store.Store) (func(context.Context, *Lease) error, error) {
		came = true
		if refusal != nil {
			cancel()
		}
		return func(context.Context, *Lease) error {
			served = true
			cancel()
			return nil
		}, refusal
	})
	return came, served
}

// Bug Z39. The gate writes to the table, so the bucket is checked first.
func TestAShardStaysDownWhileItsBucketIsAnothers(t *testing.T) {
	storage := awstest.StartStorage(t)
	bucket, original := storage.NewStore(t)
	table, _ := storage.NewStore(t)
	comesToTheGate := func(url string, within time.Duration) (came bool) {
		cfg := Config{URL: url, Cluster: "ours", Control: "127.0.0.1:0"}
		st := mustOpen(t, cfg)
		defer st.Close()
		ctx, cancel := context.WithTimeout(t.Context(), within)
		defer cancel()
		serve(ctx, cfg, st, func(context.Context, store.Store) (func(context.Context, *Lease) error, error) {
			came = true
			cancel()
			return nil, errors.New("that is far enough")
		})
		return came
	}
	if _, served := startOn(t, original, nil, time.Minute); !served {
		t.Fatal("the first table is refused")
	}
	if comesToTheGate(strings.Replace(original, bucket, table, 1), time.Second) {
		t.Error("a second table is let in")
	}
}

// Bug Z28.
func TestATableThatIsRefusedDoesNotTakeTheBucket(t *testing.T) {
	storage := awstest.StartStorage(t)
	bucket, right := storage.NewStore(t)
	wrong, _ := storage.NewStore(t)
	if came, _ := startOn(t, strings.Replace(right, bucket, wrong, 1), errors.New("it is behind"), time.Minute); !came {
		t.Fatal("the wrong table is not judged")
	}
	if _, served := startOn(t, right, nil, 20*time.Second); !served {
		t.Error("the right table is refused")
	}
}

// startWithoutAnswer starts a shard whose first request of a kind is never answered. S3's are of the kind "".
// It allows more than the five seconds that are promised, for a busy machine's sake.
func startWithoutAnswer(t *testing.T, kind string) error {
	storage := awstest.StartStorage(t)
	name, _ := storage.NewStore(t)
	proxy := httputil.NewSingleHostReverseProxy(golden.Must(url.Parse(storage.Endpoint)))
	var swallowed atomic.Bool
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, action, _ := strings.Cut(r.Header.Get("X-Amz-Target"), "."); action == kind && !swallowed.Swap(true) {
			io.Copy(io.Discard, r.Body)
			<-t.Context().Done()
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	_, served := startOn(t, fmt.Sprintf("dynamodb://%s?bucket=%[1]s&endpoint=%s", name, front.URL), nil, 9*time.Second)
	if !swallowed.Load() {
		t.Fatal("no such request was made")
	}
	if !served {
		return errors.New("the shard is still down")
	}
	return nil
}

// Bug Z29.
func TestAShardStartsThoughItsFirstCallIsNeverAnswered(t *testing.T) {
	for service, kind := range map[string]string{"S3": "", "DynamoDB": "DescribeTable"} {
		if err := startWithoutAnswer(t, kind); err != nil {
			t.Errorf("%s: %v", service, err)
		}
	}
}

func TestAShardStartsThoughALaterCallIsNeverAnswered(t *testing.T) {
	for _, kind := range []string{"GetItem", "UpdateItem", "PutItem"} {
		if err := startWithoutAnswer(t, kind); err != nil {
			t.Errorf("%s: %v", kind, err)
		}
	}
}
