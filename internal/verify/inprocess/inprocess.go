// Package inprocess runs a cluster inside a test: shards in memory, and a real mailbox
// server, keeper and gateway on loopback. Its workers are goroutines, and it kills them.
package inprocess

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/api"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/gateway"
	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/keeper"
	"github.com/ferrybook/mayfly/internal/keeper/disks"
	keeperserver "github.com/ferrybook/mayfly/internal/keeper/server"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/internal/streams"
	"github.com/ferrybook/mayfly/internal/streams/upkeep"
	"github.com/ferrybook/mayfly/mailbox/mailserver"
	"github.com/ferrybook/mayfly/mailbox/natsbox"
	"github.com/ferrybook/mayfly/store/memstore"
	"github.com/ferrybook/mayfly/store/remote"
)

const (
	host         = "test"
	anyPort      = "127.0.0.1:0"
	replicas     = 3
	startsWithin = time.Minute
)

// A Cluster runs until its test ends.
type Cluster struct {
	Folder string // has the card that a client dials
	URL    string // of the gateway
	*launcher

	t       testing.TB
	life    context.Context
	servers sync.WaitGroup
	card    datadir.Card
}

// Start starts a cluster, each of whose workers calls newProgram.
func Start(t testing.TB, newProgram func() (state.Program, error)) (*Cluster, error) {
	if _, err := newProgram(); err != nil {
		return nil, err
	}
	mail, err := mailserver.Start(mailserver.Config{Listen: anyPort})
	if err != nil {
		return nil, err
	}
	t.Cleanup(mail.Close)
	id, instance := rand.Text(), rand.Text()[:8]
	c := &Cluster{Folder: t.TempDir(), t: t, card: datadir.Card{
		Cluster: id, Replicas: replicas, Alone: true, ShardHosts: slices.Repeat([]string{host}, group.MaxNodes),
		Store: remote.Config{Cluster: id, Instance: instance},
		Mail:  natsbox.Config{Servers: []natsbox.Server{{URL: mail.Addr(), Host: host}}}.In(instance),
	}}
	post, err := natsbox.Dial(c.card.Mail)
	if err != nil {
		return nil, err
	}
	t.Cleanup(func() { post.Close() })

	var stop func()
	c.life, stop = context.WithCancel(context.Background()) // t's ends before its cleanups, which may still call
	c.launcher = &launcher{life: c.life, keepers: post, shards: memstore.NewShards(group.MaxNodes), log: newLog(t), newProgram: newProgram}
	t.Cleanup(func() {
		stop()
		c.servers.Wait()
		c.kill(func(group.Crew) bool { return true })
	})
	carrier := groupclient.NewClient(c.life, post)
	if err := c.found(carrier); err != nil {
		return nil, fmt.Errorf("found the cluster: %w", err)
	}
	if err := c.serveGateway(carrier); err != nil {
		return nil, err
	}
	c.servers.Go(c.killInTurn)
	return c, c.writeCard()
}

// newLog returns the workers' log, which is the test's. It has only errors, such as a machine's panic.
func newLog(t testing.TB) *slog.Logger {
	return slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelError}))
}

// found creates the catalog, and starts the keeper that staffs it.
func (c *Cluster) found(carrier *groupclient.Client) error {
	ctx, cancel := context.WithTimeout(c.life, startsWithin)
	defer cancel()
	persist := func(step func() error) (err error) {
		for err = step(); err != nil && clock.Sleep(ctx, 20*time.Millisecond); {
			err = step()
		}
		return err
	}
	if err := persist(func() error { return records.Found(ctx, c.shards, group.CatalogOf(c.card.Cluster)) }); err != nil {
		return err
	}
	cfg := keeperserver.Config{
		Name: "keeper", Host: host, Listen: anyPort, Store: c.card.Store, Mail: c.card.Mail, Shards: c.shards, Logger: slog.New(slog.DiscardHandler),
		Launchers: []keeper.Launcher{{Name: host, Host: host}},
	}
	c.servers.Go(func() {
		if err := keeperserver.RunOn(c.life, cfg, c.launcher); c.life.Err() == nil {
			c.t.Errorf("the cluster's keeper has ended: %v", err)
		}
	})
	return persist(func() error {
		_, err := disks.Found(ctx, c.shards, carrier, disks.Founding{Cluster: c.card.Cluster})
		return err
	})
}

func (c *Cluster) serveGateway(carrier *groupclient.Client) error {
	l, err := net.Listen("tcp", anyPort)
	if err != nil {
		return err
	}
	routes := catalog.NewClient(carrier, catalog.Config{Cluster: c.card.Cluster, ShardHosts: c.card.ShardHosts})
	backend := gateway.Backend{GroupClient: carrier, Catalog: routes, Ready: routes.Refresh, Dispatch: carrier.Dispatch, Waiting: carrier.Waiting}
	backend.Cluster, backend.Known, backend.Edition, backend.Refresh = c.card.Cluster, routes.Existing, routes.Edition, routes.Refresh
	backend.Deleted = routes.DeletedRoutes
	c.servers.Go(func() { routes.Watch(c.life) })
	backend.CreateStreams = func(ctx context.Context) error {
		return routes.Create(ctx, streams.Name, streams.GroupNames(), replicas)
	}
	g := gateway.New(api.Served(), backend, auth.Security{}, gateway.Limits{})
	c.servers.Go(func() { g.Serve(c.life, l) })
	c.servers.Go(func() { upkeep.Cluster{Catalog: routes, GroupClient: carrier}.Sweeper().Run(c.life) })
	c.URL = "http://" + l.Addr().String()
	return nil
}

func (c *Cluster) writeCard() error {
	folder, err := datadir.Lock(c.Folder)
	if err != nil {
		return err
	}
	defer folder.Unlock()
	return folder.WriteCard(c.card)
}
