package daemon

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/proto/members"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/store/bucket"
	"github.com/ferrybook/mayfly/store/postgres"
)

// A database is what is known of a --store on PostgreSQL.
type database struct {
	server   string // its address; of a server that has several, the first in --store
	minority bool   // its URL says failover=minority
}

// storeURLs returns the stores over which the shards are dealt.
func (s *Settings) storeURLs() []string {
	if len(s.Stores) == 0 {
		return []string{s.storeURL(0)}
	}
	return s.Stores
}

// describeDatabases returns the stores on PostgreSQL, by URL.
func (m *machine) describeDatabases(ctx context.Context) (map[string]database, error) {
	databases := map[string]database{}
	var urls []string
	anyMinority := false
	for _, url := range m.storeURLs() {
		if storeKind(url) != "postgres" {
			continue
		}
		server, failover, err := postgres.Describe(url)
		if err != nil {
			return nil, err
		}
		databases[url], urls = database{server, failover == postgres.Minority}, append(urls, url)
		anyMinority = anyMinority || failover == postgres.Minority
	}
	if !anyMinority || len(urls) == 1 || len(m.ownShards()) == 0 {
		return databases, nil
	}
	identities := identify(ctx, urls)
	for i, url := range urls {
		if identities[i] != "" {
			first := urls[slices.Index(identities, identities[i])]
			databases[url] = database{databases[first].server, databases[url].minority}
		}
	}
	return databases, nil
}

// identify asks each server who it is. One that does not answer gets "", and is known by its
// address alone: a database that is down stops its own shards, and not the machine.
func identify(ctx context.Context, urls []string) []string {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	identities := make([]string, len(urls))
	var calls sync.WaitGroup
	for i, url := range urls {
		calls.Go(func() {
			var err error
			if identities[i], err = postgres.Identify(ctx, url); err != nil {
				slog.Warn("cannot check that a --store is on a server of its own, as failover=minority needs", "err", err)
			}
		})
	}
	calls.Wait()
	return identities
}

// checkMinorities returns an error if a PostgreSQL server is said to hold only a
// minority of any route's records, and has enough of the shards to hold more.
func (m *machine) checkMinorities(ctx context.Context) (err error) {
	if m.databases, err = m.describeDatabases(ctx); err != nil {
		return err
	}
	return m.checkMinoritiesOf(m.topology.List)
}

func (m *machine) checkMinoritiesOf(l members.List) error {
	var shards []int
	for n, s := range l.Shards() {
		if !s.Gone {
			shards = append(shards, n)
		}
	}
	if server, held := m.mostOnAMinority(shards); held > m.Replicas/2 {
		return fmt.Errorf("%s has %d shards, under one address or more, and failover=minority allows it %d, since a route has %d nodes", server, held, m.Replicas/2, m.Replicas)
	}
	return nil
}

// checkOlderRoutes is checkMinorities for the routes that there are, which may have been made
// with fewer nodes. No shard runs yet, so it finds them in the copy of the catalog in a shard's store.
func (m *machine) checkOlderRoutes(ctx context.Context, cfg shard.Config) error {
	if !m.databases[m.storeURL(cfg.Number)].minority {
		return nil
	}
	st, err := shard.View(ctx, cfg)
	if err != nil {
		return err
	}
	defer st.Close()
	entries, err := catalog.ReadCopy(ctx, st)
	for _, g := range catalog.Groups(entries, catalog.Live) {
		if server, held := m.mostOnAMinority(g.Shards); held >= g.Quorum() {
			return fmt.Errorf("%s has %d of the records of %s, and failover=minority allows it %d, since that route has %d nodes", server, held, g.Name, g.Quorum()-1, g.Size())
		}
	}
	return err
}

// mostOnAMinority returns the server with failover=minority that has the most of some shards.
func (m *machine) mostOnAMinority(shards []int) (server string, most int) {
	held := map[string]int{}
	for _, n := range shards {
		held[m.databases[m.storeURL(n)].server]++
	}
	for _, url := range m.storeURLs() {
		if d := m.databases[url]; d.minority && held[d.server] > most {
			server, most = d.server, held[d.server]
		}
	}
	return server, most
}

// pooledURL returns the store of one of so many shards, with its share of a PostgreSQL
// server's connections.
func (s *Settings) pooledURL(shard, shards int) string {
	url := s.storeURL(shard)
	if storeKind(url) != "postgres" {
		return url
	}
	var all []string
	for n := range shards {
		if url := s.storeURL(n); storeKind(url) == "postgres" {
			all = append(all, url)
		}
	}
	return postgres.Share(url, all)
}

var storeChecks = map[string]func(context.Context, string) error{"postgres": postgres.Check, "s3": bucket.Check}

// bucketCheckDelay keeps a later start's check of a bucket, which is 300 requests, out of the way of the routes' recovery.
const bucketCheckDelay = 15 * time.Second

// checkDatabases looks for what would stop this machine's shards only later, under load or at a failover.
// It refuses that on a first start. A machine that has served must serve on, so it only logs it.
func (m *machine) checkDatabases(ctx context.Context) error {
	checked := map[string]bool{}
	for _, s := range m.ownShards() {
		url := m.configureShard(s).URL
		check := storeChecks[storeKind(url)]
		if check == nil || checked[url] {
			continue
		}
		if checked[url] = true; m.hasServed() {
			go func() {
				if storeKind(url) == "s3" && !clock.Sleep(ctx, bucketCheckDelay) {
					return
				}
				if err := check(ctx, url); err != nil && ctx.Err() == nil {
					slog.Error("a --store needs attention", "shard", s.ID(), "err", err)
				}
			}()
		} else if err := check(ctx, url); err != nil {
			return fmt.Errorf("the --store of %s: %w", s.ID(), err)
		}
	}
	return nil
}
