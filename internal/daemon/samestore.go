package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/store"
)

// A machine's own --store, or its cluster file, may be left behind when the cluster's database is moved. Its shards
// would go on in the old one, which no backup of the new one has. So they start only if most seeds are on no other.

// awaitSameStores returns once the seeds have shown that, or ctx is done.
func (m *machine) awaitSameStores(ctx context.Context, control *httpjson.Client) error {
	m.storesInUse.Store(new(m.storeURLs()))
	//guard:machine-on-another-store-than-most-seeds-runs-nothing true
	if len(m.outsideStores()) == 0 || len(m.topology.Machines) == 1 {
		return nil
	}
	complaints := rate.Sometimes{Interval: 30 * time.Second}
	for pause := 50 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		err := m.checkSameStores(ctx, control)
		if err == nil || !clock.Sleep(ctx, pause) {
			return ctx.Err()
		}
		if pause == time.Second { // seeds that start together need a moment
			complaints.Do(func() { slog.Error("this machine runs nothing", "err", err) })
		}
	}
}

// checkSameStores returns an error while half of the seeds may share other stores than this machine's.
func (m *machine) checkSameStores(ctx context.Context, control *httpjson.Client) error {
	ctx, cancel := context.WithTimeout(ctx, 2*bootPatience)
	defer cancel()
	type reply struct {
		host, other string
		err         error
	}
	seeds := m.topology.Seeds()
	replies := make(chan reply, len(seeds))
	own := comparison{control, m.topology.List.Cluster, m.storeURLs(), m.ownShardNumbers()}
	for _, seed := range seeds {
		address := m.ports.of(seed.Host, 0)
		go func() {
			other, err := own.with(ctx, address)
			replies <- reply{seed.Host, other, err}
		}()
	}
	var most []string
	var silence error
	unknown, hostsOn := len(seeds), map[string][]string{}
	for range seeds {
		r := <-replies
		if r.err != nil {
			silence = fmt.Errorf("%s: %w", r.host, r.err)
			continue
		}
		if unknown--; r.other != "" {
			hostsOn[r.other] = append(hostsOn[r.other], r.host)
			most = slices.MaxFunc(slices.Collect(maps.Values(hostsOn)), func(a, b []string) int { return len(a) - len(b) })
		}
		if 2*(len(most)+unknown) < len(seeds) {
			return nil
		}
	}
	if len(most) == 0 {
		return fmt.Errorf("too few seeds can say whether its --store is theirs: %w", silence)
	}
	slices.Sort(most)
	return errors.Join(fmt.Errorf("its --store is not that of the seeds %v: give every machine the cluster's present one", most), silence)
}

// A comparison is of the stores of some shards, as this machine reaches them and as others do.
type comparison struct {
	control *httpjson.Client
	cluster string
	urls    []string
	shards  []int
}

// with returns "" if a machine reaches the same stores, or has no outside ones. Otherwise it returns a name
// for those that it does reach. Machines that name the same servers and databases agree even while those are down.
func (c comparison) with(ctx context.Context, address string) (other string, _ error) {
	var theirs fileStores
	if err := c.control.Get(ctx, address, storesPath, &theirs); err != nil {
		return "", err
	}
	if len(theirs.InUse) == 0 || theirs.Cluster != c.cluster {
		return "", errors.New("it is still starting")
	}
	spelledOtherwise := func(number int) bool {
		a, b := shard.Config{URL: c.urls[number%len(c.urls)]}, shard.Config{URL: theirs.InUse[number%len(theirs.InUse)]}
		return storeKind(b.URL) != "disk" && a.URL != b.URL && (a.Location() == "" || a.Location() != b.Location())
	}
	if !slices.ContainsFunc(c.shards, spelledOtherwise) {
		return "", nil
	}
	boots, err := askBoots(ctx, c.control, address, c.shards)
	if err != nil {
		return "", err
	}
	if err = checkBoots(ctx, c.urls, boots); errors.Is(err, errAnotherStore) {
		return fmt.Sprint(boots), nil
	}
	return "", err
}

// askBoots returns the boots of some shards' stores, as a machine reaches them.
func askBoots(ctx context.Context, control *httpjson.Client, address string, shards []int) (map[int]store.Boot, error) {
	boots := map[int]store.Boot{}
	for _, number := range shards {
		var boot store.Boot
		if err := control.Get(ctx, address, fmt.Sprint(storeBootPath, number), &boot); err != nil {
			return nil, err
		}
		boots[number] = boot
	}
	return boots, nil
}

func (m *machine) ownShardNumbers() (numbers []int) {
	for _, s := range m.ownShards() {
		numbers = append(numbers, s.Number)
	}
	return numbers
}
