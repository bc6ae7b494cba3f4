package cluster

import (
	"context"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/cluster/datadir"
	"github.com/ferrybook/mayfly/internal/cluster/instance"
	"github.com/ferrybook/mayfly/internal/cluster/membership"
)

// A machine that has joined may start by settings that it only remembers. If the cluster's database has been moved
// since, its shards would go on in the old one, which no backup has. So it asks again before they start.

const storesPath = "/v1/stores"

// fileStores answers at storesPath, also before the machine has joined. One with no cluster file names no URL.
type fileStores struct {
	Cluster string   `json:"cluster"`
	URLs    []string `json:"urls"`
}

func (s *Settings) handleStores(mux *http.ServeMux, member *instance.Member) {
	var urls []string
	if s.File != "" {
		urls = s.storeURLs()
	}
	mux.HandleFunc("GET "+storesPath, func(w http.ResponseWriter, _ *http.Request) {
		httpjson.Answer(w, fileStores{member.List().Cluster, urls})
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
// A contact without shards comes last, since nothing would show that its file is out of date.
func (m *machine) askStores(ctx context.Context, control *httpjson.Client) []string {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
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
			r.err = control.Get(ctx, address, storesPath, &r.fileStores)
			replies <- r
		}()
	}
	var others [][]string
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
			others = append(others, r.URLs)
		}
	}
	switch {
	case 2*answered <= len(seeds):
		return nil
	case len(slices.CompactFunc(others, slices.Equal)) == 1:
		return others[0]
	case len(others) == 0:
		return m.Stores
	}
	return otherwise
}
