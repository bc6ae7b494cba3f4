package daemon

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/keeper"
	keeperserver "github.com/ferrybook/mayfly/internal/keeper/server"
	"github.com/ferrybook/mayfly/internal/proto/directory"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// This file tells running processes where the servers are. A keeper or a gateway asks its own `up`,
// so its Config does not change with the machines, and it is not restarted. The seeds post it to the workers.

const (
	sitePath = "/v1/site"
	// siteHeld is how long a question is held while its asker has the answer.
	siteHeld = 5 * time.Second
)

func (m *machine) site() keeperserver.Site {
	s := keeperserver.Site{
		Directory:  directory.Directory{Shards: m.store(0).Shards, Mailboxes: m.mail().Servers},
		ShardZones: m.topology.Zones(topology.Store), Catalog: m.topology.List.Catalog,
	}
	if l := m.topology.List; l.Cluster == m.cluster {
		s.Revision = l.Revision
	}
	for _, l := range m.topology.Servers[topology.Launcher] {
		s.Launchers = append(s.Launchers, keeper.Launcher{Name: l.Address, Host: l.Host, Zone: l.Zone, Draining: l.Draining})
	}
	for _, name := range m.Functions {
		s.Launchers = append(s.Launchers, keeper.Launcher{Name: name, Host: name})
	}
	return s
}

// A siteAnswer is the answer at sitePath. Its tag goes in the next question.
type siteAnswer struct {
	keeperserver.Site
	Tag string `json:"tag"`
}

// A siteBoard holds the latest site.
type siteBoard struct {
	mu      sync.Mutex
	latest  siteAnswer
	changed chan struct{} // is closed then
}

func (b *siteBoard) set(s keeperserver.Site) {
	digest := xxhash.New()
	json.NewEncoder(digest).Encode(s)
	b.mu.Lock()
	defer b.mu.Unlock()
	if tag := fmt.Sprint(digest.Sum64()); tag != b.latest.Tag {
		if b.changed != nil {
			close(b.changed)
		}
		b.latest, b.changed = siteAnswer{s, tag}, make(chan struct{})
	}
}

func (b *siteBoard) get() (siteAnswer, <-chan struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.latest, b.changed
}

func (b *siteBoard) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	latest, changed := b.get()
	if latest.Tag == r.URL.Query().Get("tag") {
		select {
		case <-changed:
			latest, _ = b.get()
		case <-r.Context().Done():
		case <-time.After(siteHeld):
			latest.Site = keeperserver.Site{}
		}
	}
	httpjson.Answer(w, latest)
}

// A siteFeed is a server's side of that.
type siteFeed struct {
	client  *httpjson.Client
	up, tag string
}

// openSiteFeed returns a feed, and the first site unless ctx is done before.
func openSiteFeed(ctx context.Context, up string, s auth.Security) (*siteFeed, keeperserver.Site, error) {
	client, err := httpjson.NewClient(s)
	if err != nil {
		return nil, keeperserver.Site{}, err
	}
	f := &siteFeed{client: client, up: up}
	return f, f.next(ctx), nil
}

// next waits for a site that differs from the last, or until ctx is done.
func (f *siteFeed) next(ctx context.Context) keeperserver.Site {
	for ctx.Err() == nil {
		var a siteAnswer
		brief, cancel := context.WithTimeout(ctx, 2*siteHeld)
		err := f.client.Get(brief, f.up, sitePath+"?tag="+f.tag, &a)
		if cancel(); err != nil {
			clock.Sleep(ctx, 50*time.Millisecond)
		} else if a.Tag != f.tag {
			f.tag = a.Tag
			return a.Site
		}
	}
	return keeperserver.Site{}
}

func (f *siteFeed) follow(ctx context.Context, take func(keeperserver.Site)) {
	for s := f.next(ctx); ctx.Err() == nil; s = f.next(ctx) {
		take(s)
	}
}

// announce has a seed post the directory to every crew, less and less often, for as long as a worker from before its
// last change can live. After that it goes only to the catalog's lane, where library clients listen.
func (r *running) announce(ctx context.Context, m *machine) {
	const first, last = 250 * time.Millisecond, 16 * time.Second
	for wait, since := first, time.Now(); ctx.Err() == nil; {
		site, changed := r.sites.get()
		list := r.member.List()
		if own, _ := list.Machine(m.self); list.IsSeed(own) && site.Revision > 1 {
			crews := []group.Crew{group.Catalog.Crew}
			if time.Since(since) < m.Lifetime+last {
				crews = slices.Sorted(maps.Keys(r.api.Catalog().Listed().Crews(catalog.Live)))
			}
			site.Post(r.post, crews...)
		}
		select {
		case <-ctx.Done():
		case <-changed:
			wait, since = first, time.Now()
		case <-time.After(wait):
			wait = min(2*wait, last)
		}
	}
}

// A lazyGroupClient connects to the mailbox servers only if it is used, which on most machines of a large cluster it never is.
type lazyGroupClient func() *groupclient.Client

func (c lazyGroupClient) Do(ctx context.Context, g group.Group, r mail.Request) (state.Outcome, error) {
	return c().Do(ctx, g, r)
}
