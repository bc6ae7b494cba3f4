package shard

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/store/diskstore"
)

func TestDamagedStoresAreKeptWhileTheyMayBeNeeded(t *testing.T) {
	const roomy, cramped = 1000, 10
	for _, c := range []struct {
		stores  int
		free    int64
		age     time.Duration
		others  Redundancy
		deleted int
	}{
		{1, roomy, 0, Redundancy{Refilled: true, OthersIntact: true}, 0},
		{1, roomy, 2 * keepDamaged, Redundancy{Refilled: true}, 1},
		{1, roomy, 2 * keepDamaged, Redundancy{OthersIntact: true}, 0},
		{3, roomy, 0, Redundancy{Refilled: true}, 2},
		{3, roomy, 0, Redundancy{OthersIntact: true}, 0},
		{3, roomy, 0, Redundancy{Refilled: true, InDoubt: true}, 0},
		{2, cramped, 0, Redundancy{OthersIntact: true}, 2},
		{2, cramped, 0, Redundancy{Refilled: true}, 2},
		{2, cramped, 2 * keepDamaged, Redundancy{}, 0},
		{2, cramped, 0, Redundancy{Refilled: true, OthersIntact: true, Irreplaceable: "a predecessor"}, 0}, // bug XC2
		{2, roomy, 2 * keepDamaged, Redundancy{Refilled: true, OthersIntact: true, Irreplaceable: "a predecessor"}, 0},
	} {
		now, stores := time.Now(), make([]diskstore.DamagedStore, c.stores)
		for i := range stores {
			stores[i] = diskstore.DamagedStore{Since: now.Add(-c.age), Bytes: 100}
		}
		if got := expendable(stores, c.free, now, func() Redundancy { return c.others }); len(got) != c.deleted {
			t.Errorf("%+v: %d are deleted", c, len(got))
		}
	}
}

// Two shards that both asked while they served would each count on the other.
func TestAShardAsksAgainOnceItHasStoppedServing(t *testing.T) {
	admin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		httpjson.Answer(w, Redundancy{Needed: "another shard has stopped meanwhile"})
	}))
	defer admin.Close()
	client, err := httpjson.NewClient(auth.Security{})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	cfg := Config{Cluster: "ours", Dir: t.TempDir(), Admin: admin.Listener.Addr().String()}
	mustOpen(t, cfg).Close()

	p := &shardRun{cfg: cfg, admin: client}
	why := p.setAside(t.Context(), diskstore.ErrDamaged)
	if why == nil || !strings.Contains(why.Error(), "meanwhile") || len(diskstore.DamagedStores(cfg.Dir)) > 0 {
		t.Errorf("its data was not kept for that reason: %v", why)
	}
}

func TestAShardThatServesMendsItsOwnStampAndNoOther(t *testing.T) {
	for name, c := range map[string]struct {
		harm  func(dir string) error
		mends bool
	}{
		"deleted": {func(dir string) error { return os.Remove(filepath.Join(dir, stamp.File)) }, true},
		"emptied": {func(dir string) error { return os.Truncate(filepath.Join(dir, stamp.File), 0) }, true},
		"another folder, without one": {func(dir string) error {
			return errors.Join(os.Rename(dir, dir+".hidden"), os.Mkdir(dir, 0o700), os.WriteFile(filepath.Join(dir, "records"), nil, 0o600))
		}, false},
	} {
		cfg := Config{Cluster: "ours", Dir: filepath.Join(t.TempDir(), "store-0")}
		mustOpen(t, cfg).Close()
		synctest.Test(t, func(t *testing.T) {
			go (&shardRun{cfg: cfg}).keepStamped(t.Context())
			synctest.Wait()
			if err := c.harm(cfg.Dir); err != nil {
				t.Fatal(err)
			}
			time.Sleep(2 * stampEvery)
			if found, err := stamp.ReadFolder(cfg.Dir); (found == cfg.shardStamp()) != c.mends {
				t.Errorf("%s: the folder is now %v (%v)", name, found, err)
			}
		})
	}
}

func TestAShardSaysWhatIsWrongWithItsDisk(t *testing.T) {
	for usage, want := range map[diskstore.Usage]string{
		{FreeBytes: 1 << 30, LossesFound: 1}: "",
		{FreeBytes: 3 << 20, Full: true}:     "disk full (3 MB free)",
		{Full: true, LostValues: 1}:          "disk full",
		{LostValues: 2}:                      "its disk has lost values",
	} {
		if got := diskTrouble(usage); !strings.HasPrefix(got, want) || want == "" && got != "" {
			t.Errorf("for %+v it says %q", usage, got)
		}
	}
}
