package shard

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/internal/verify/awstest"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/bucket"
)

func TestAShardStaysDownOnceItsBucketHasGoneBack(t *testing.T) {
	server := awstest.StartS3(t)
	awstest.Credentials(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	gates := 0
	err := runOnBucket(ctx, Config{URL: server.URL("p"), Cluster: "ours", Control: "127.0.0.1:0"}, func(ctx context.Context, st store.Store) (func(context.Context, *Lease) error, error) {
		gates++
		os.RemoveAll(filepath.Join(server.Dir, "p"))
		_, err := st.Read(context.WithoutCancel(ctx), store.Counter("any"))
		if !errors.Is(err, bucket.ErrWentBack) {
			t.Errorf("a read ends with %v", err)
		}
		<-ctx.Done()
		time.AfterFunc(2*time.Second, cancel)
		return nil, err
	})
	if ctx.Err() == nil || gates > 1 {
		t.Errorf("it ends, and would be started again, or has been: %v", err)
	}
}

func TestAStrangerDoesNotTakeOverAShardInABucket(t *testing.T) {
	server := awstest.StartS3(t)
	awstest.Credentials(t)
	ours := mustOpen(t, Config{URL: server.URL("p"), Cluster: "ours"})
	defer ours.Close()
	if _, err := Open(t.Context(), Config{URL: server.URL("p"), Cluster: "theirs"}); !errors.Is(err, stamp.ErrWrong) {
		t.Errorf("it gets %v", err)
	}
	if _, err := ours.Read(t.Context(), store.Counter("any")); err != nil {
		t.Errorf("the shard has been stopped: %v", err)
	}
}

// Bug BG9.
func TestAShardThatIsBehindOpensWhateverIsPutInItsPlace(t *testing.T) {
	server := awstest.StartS3(t)
	awstest.Credentials(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var first store.Store
	runOnBucket(ctx, Config{URL: server.URL("p"), Cluster: "ours", Control: "127.0.0.1:0"}, func(ctx context.Context, st store.Store) (func(context.Context, *Lease) error, error) {
		switch first {
		case nil:
			first = st
			return nil, ErrBehind
		case st:
			os.RemoveAll(filepath.Join(server.Dir, "p"))
			_, err := st.Read(context.WithoutCancel(ctx), store.Counter("any"))
			<-ctx.Done()
			return nil, err
		}
		cancel()
		return nil, ctx.Err()
	})
	if ctx.Err() != context.Canceled {
		t.Error("it stays down")
	}
}

func TestAStrangerDoesNotEraseAShardInABucket(t *testing.T) {
	server := awstest.StartS3(t)
	awstest.Credentials(t)
	cfg := Config{URL: server.URL("p"), Cluster: "ours"}
	ours := mustOpen(t, cfg)
	defer ours.Close()
	if err := EraseBucket(t.Context(), Config{URL: cfg.URL, Cluster: "theirs"}); !errors.Is(err, stamp.ErrWrong) {
		t.Errorf("a stranger gets %v", err)
	}
	if err := EraseBucket(t.Context(), cfg); err != nil {
		t.Fatal(err)
	}
	if _, err := ours.Read(t.Context(), store.Counter("any")); !errors.Is(err, bucket.ErrTaken) {
		t.Errorf("once it is erased, a read ends with %v", err)
	}
}
