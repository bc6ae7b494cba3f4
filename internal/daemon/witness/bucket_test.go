package witness

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/quorum"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

// inBucket is a store that can be listed, and whose runs all share the boot 7.
type inBucket struct{ store.Store }

func (inBucket) ServerBoot(store.Boot) store.Boot             { return 7 }
func (inBucket) Partitions(context.Context) ([]string, error) { return nil, nil }

// admitBucket judges a bucket whose last run had the boot 5, and has left an entry.
func admitBucket(t *testing.T, last entry, origin string, v Verdict) (store.Store, error) {
	up := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { httpjson.Answer(w, v) }))
	defer up.Close()
	client := golden.Must(httpjson.NewClient(auth.Security{}))
	defer client.Close()
	st := inBucket{memstore.New()}
	claim := golden.Must(st.Claim(t.Context(), store.Bid{Partition: partitionOf(0), Incarnation: 1}))
	last.History, last.Boot = restart(nil, 5).Advance(nil, true), 5
	golden.Must(0, st.Write(t.Context(), claim, store.Batch{Puts: []store.Item{{Key: entryKey, Value: seal(last, claim.Partition)}}}))
	_, err := Gate(shard.Config{Cluster: "ours", Origin: stamp.Origin{Cluster: origin}, URL: "s3://bucket", Admin: up.Listener.Addr().String()}, client)(t.Context(), st)
	return st, err
}

func TestACopyOfABucketServesOnlyAfterARestore(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		last   entry
		origin string
		want   error
		streak int
	}{
		"the original":    {entry{ServerBoot: 7, Cluster: "ours"}, "", nil, 2},
		"a copy":          {entry{ServerBoot: 8, Cluster: "ours"}, "", errAnotherBucket, 0},
		"a restored copy": {entry{ServerBoot: 8, Cluster: "former"}, "former", nil, 0},
	} {
		st, err := admitBucket(t, c.last, c.origin, Verdict{})
		if !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
		if streak := quorum.StreaksIn(golden.Must(st.Read(t.Context(), quorum.StreakQuery(0)))).Whole; len(streak) != c.streak {
			t.Errorf("%s has the streak %v", name, streak)
		}
	}
}

func TestABucketThatIsBehindStaysDown(t *testing.T) {
	t.Parallel()
	_, err := admitBucket(t, entry{ServerBoot: 7, Cluster: "ours"}, "", Verdict{Missed: History{{Boot: 5, Count: 9}}})
	if err == nil || !strings.Contains(err.Error(), "its --store is behind") {
		t.Errorf("got %v", err)
	}
}
