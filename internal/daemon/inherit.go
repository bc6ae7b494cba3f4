package daemon

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/instance"
	"github.com/ferrybook/mayfly/internal/daemon/membership"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/store"
)

// A machine that has joined may start by settings that it only remembers. If the cluster's database has been moved
// since, its shards would go on in the old one, which no backup has. So it asks again before they start.

const (
	storesPath    = "/v1/stores"
	storeBootPath = storesPath + "/boot/" // and a shard's number
	bootPatience  = 5 * time.Second
)

// fileStores answers at storesPath, also before the machine has joined. One with no cluster file names no URL.
type fileStores struct {
	Cluster string   `json:"cluster"`
	URLs    []string `json:"urls"`
	// InUse are those that the machine goes by, with a file or without. One that inherits them names none until it has.
	InUse []string `json:"in_use"`
}

func (m *machine) handleStores(mux *http.ServeMux, member *instance.Member) {
	var urls, own []string
	if m.File != "" {
		urls = m.storeURLs()
	}
	if !m.inheritsStores {
		own = m.storeURLs()
	}
	inUse := m.storesInUse
	inUse.Store(&own)
	mux.HandleFunc("GET "+storesPath, func(w http.ResponseWriter, _ *http.Request) {
		httpjson.Answer(w, fileStores{member.List().Cluster, urls, *inUse.Load()})
	})
	mux.HandleFunc("GET "+storeBootPath+"{shard}", func(w http.ResponseWriter, r *http.Request) {
		if number, err := strconv.ParseUint(r.PathValue("shard"), 10, 31); err != nil {
			httpjson.Refuse(w, http.StatusBadRequest, "bad_request", err.Error())
		} else if boot, err := bootOfStore(r.Context(), *inUse.Load(), int(number)); err != nil {
			httpjson.Refuse(w, http.StatusServiceUnavailable, "unavailable", err.Error())
		} else {
			httpjson.Answer(w, boot)
		}
	})
}

// followStores has a machine go by the cluster files' outside stores, unless it has been given its own.
func (m *machine) followStores(ctx context.Context, control *httpjson.Client) error {
	if !m.inheritsStores || len(m.outsideStores()) == 0 {
		return nil
	}
	urls := m.askStores(ctx, control)
	for ; urls == nil; urls = m.askStores(ctx, control) {
		if !clock.Sleep(ctx, 100*time.Millisecond) {
			return ctx.Err()
		}
	}
	if slices.Equal(urls, m.Stores) {
		return nil
	}
	slog.Warn("the cluster's --store has changed, and this machine follows it")
	m.Stores, m.shared = urls, withStores(m.shared, urls)
	m.cache.Update(func(c *membership.Cache) { c.Settings = withStores(c.Settings, urls) })
	if err := m.checkCard(); err != nil {
		return err
	}
	if err := m.checkMinorities(ctx); err != nil {
		return err
	}
	card, _ := datadir.ReadCard(m.Data) // as checkCard has
	return m.checkStores(ctx, card)
}

func withStores(settings map[string][]string, urls []string) map[string][]string {
	settings = maps.Clone(settings)
	settings["store"] = urls
	return settings
}

// askStores returns the stores to go by, or nil until most seeds answer. Machines may each name one database in their own way.
// So others replace this machine's only if they are its contact's, or those of every seed with a file that answers.
// If those differ, the stores themselves decide. A contact without shards cannot, since nothing would show that its file is out of date.
func (m *machine) askStores(ctx context.Context, control *httpjson.Client) []string {
	asking, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	contact, _, _ := net.SplitHostPort(m.cached.Contact)
	seeds := m.topology.Seeds()
	hosts := map[string]bool{} // says which are seeds
	if m.topology.List.Has(contact) {
		hosts[contact] = false
	}
	for _, seed := range seeds {
		hosts[seed.Host] = true
	}
	type reply struct {
		host string
		fileStores
		err error
	}
	replies := make(chan reply, len(hosts))
	for host := range hosts {
		address := m.ports.of(host, 0)
		go func() {
			r := reply{host: host}
			r.err = control.Get(asking, address, storesPath, &r.fileStores)
			replies <- r
		}()
	}
	var others [][]string
	var differing []string
	answered, otherwise := 0, m.Stores
	for range hosts {
		r := <-replies
		if r.err == nil && hosts[r.host] {
			answered++
		}
		switch {
		case r.err != nil || r.URLs == nil || r.Cluster != m.topology.List.Cluster:
		case r.host == contact && len(m.topology.ShardsOn(contact)) == 0:
			otherwise = r.URLs
		case r.host == contact || slices.Equal(r.URLs, m.Stores):
			return r.URLs
		default:
			others, differing = append(others, r.URLs), append(differing, r.host)
		}
	}
	switch others = slices.CompactFunc(others, slices.Equal); {
	case 2*answered <= len(seeds):
		return nil
	case len(others) == 1:
		return others[0]
	case len(others) == 0:
		return m.Stores
	}
	seed := differing[rand.IntN(len(differing))] // any one may be cut off from the database
	urls, err := m.chooseStores(ctx, control, seed, slices.Concat([][]string{otherwise, m.Stores}, others))
	if err != nil && ctx.Err() == nil {
		slog.Warn("this machine runs nothing until it finds the seeds' --store", "seed", seed, "err", err)
		clock.Sleep(ctx, time.Second)
	}
	return urls
}

// chooseStores returns the first URLs that lead this machine's shards to the very stores that a seed reaches.
func (m *machine) chooseStores(ctx context.Context, control *httpjson.Client, seed string, candidates [][]string) ([]string, error) {
	asking, cancel := context.WithTimeout(ctx, 2*bootPatience)
	defer cancel()
	wanted, err := askBoots(asking, control, m.ports.of(seed, 0), m.ownShardNumbers())
	if err != nil {
		return nil, err
	}
	for _, urls := range slices.CompactFunc(candidates, slices.Equal) {
		if err = checkBoots(ctx, urls, wanted); err == nil {
			return urls, nil
		}
	}
	return nil, err
}

var errAnotherStore = errors.New("its URL leads to another store from here")

func checkBoots(ctx context.Context, urls []string, wanted map[int]store.Boot) error {
	for number, want := range wanted {
		if boot, err := bootOfStore(ctx, urls, number); err != nil || boot != want {
			return cmp.Or(err, errAnotherStore)
		}
	}
	return nil
}

// bootOfStore returns the boot of the stamp in a shard's outside store, which no copy has, or 0 if there is none.
func bootOfStore(ctx context.Context, urls []string, number int) (store.Boot, error) {
	url := (&Settings{Stores: urls}).storeURL(number)
	if storeKind(url) == "disk" {
		return 0, nil
	}
	ctx, cancel := context.WithTimeout(ctx, bootPatience)
	defer cancel()
	found, _, err := shard.Inspect(ctx, shard.Config{URL: url})
	if err != nil || found.Stamp == (stamp.Stamp{}) {
		return 0, err
	}
	return found.Boot, nil
}
