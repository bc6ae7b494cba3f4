package daemon

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/internal/verify/awstest"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

func TestAStartOutlastsABusyServiceButNotAMistake(t *testing.T) {
	for name, value := range map[string]string{
		"AWS_REGION": "us-east-1", "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		t.Setenv(name, value)
	}
	for exception, status := range map[string]int{"TooManyRequestsException": 429, "ServiceException": 500, "ResourceNotFoundException": 404} {
		var calls atomic.Int64
		service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if calls.Add(1) == 1 {
				w.Header().Set("X-Amzn-ErrorType", exception)
				w.WriteHeader(status)
			}
		}))
		defer service.Close()
		t.Setenv("AWS_ENDPOINT_URL_LAMBDA", service.URL)
		m := &machine{Settings: Settings{Data: t.TempDir(), Functions: []string{"ferry"}}, self: "m"}
		m.topology = topology.New([]topology.Machine{{Host: "m", Roles: topology.Roles{Keepers: 1}}})
		if err := m.awaitService(t.Context(), m.checkFunctions); (err != nil) != (status == 404) {
			t.Errorf("after one %s: %v", exception, err)
		}
	}
}

// Bug K244.
func TestOnlyAMachineThatHasServedWaitsForABucketThatDeniesIt(t *testing.T) {
	server := awstest.StartS3(t)
	awstest.Credentials(t)
	m := &machine{Settings: Settings{Data: t.TempDir()}}
	start := func() error {
		server.Meddle(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { w.WriteHeader(http.StatusForbidden) })
		return m.awaitService(t.Context(), func(ctx context.Context) error {
			defer server.Meddle(nil)
			_, _, err := shard.Inspect(ctx, shard.Config{URL: server.URL("p")})
			return err
		})
	}
	if start() == nil {
		t.Error("a first start waits")
	}
	folder := golden.Must(datadir.Lock(m.Data))
	defer folder.Unlock()
	if err := errors.Join(folder.WriteCard(datadir.Card{LastInstance: "last"}), start()); err != nil {
		t.Errorf("a later one ends with %v", err)
	}
}
