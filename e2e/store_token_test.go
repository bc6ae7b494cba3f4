package e2e

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/keyring"
	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/mailbox/natsbox"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/remote"
)

// A library client is given the card, and needs the shards only for their copies of the list of routes.
func TestALibraryClientsTokenChangesNoRecord(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1")
	g, shards := c.group("route-1"), must(remote.Dial(must(datadir.ReadCard(c.Dir)).Store))
	defer shards.Close()
	var changed error
	for ctx, tries := deadline(t), 0; changed == nil && tries < 20; tries++ { // a new worker may outbid it
		bid := store.Bid{Partition: g.Partition(1), Incarnation: store.Incarnation(1000 * (1 + tries)), Token: 1}
		claim, err := store.Await(ctx, func(done func(store.Claim, error)) { shards.Claim(g.Shard(1), bid, done) })
		if err != nil {
			continue
		}
		batch := store.Batch{Puts: []store.Item{{Key: []byte("stray"), Value: []byte("bytes")}}}
		if _, err := store.Await(ctx, func(done func(bool, error)) {
			shards.Write(g.Shard(1), claim, batch, func(err error) { done(true, err) })
		}); err == nil {
			changed = errors.New("it has written to the route's record")
		}
	}
	check(t, changed)
	reader := must(remote.Dial(must(datadir.ReadCard(c.Dir)).Store))
	defer reader.Close()
	read := func(partition string) error {
		_, err := store.Await(deadline(t), func(done func(store.Page, error)) { reader.Read(g.Shard(1), store.Query{Partition: partition}, done) })
		return err
	}
	eventually(t, "it reads the list of routes", func() bool { return read(store.Public) == nil })
	if read(g.Partition(1)) == nil {
		t.Error("it has read the route's record")
	}
}

// Whoever has the card may leave out the mark of a guest, or keep it.
func TestALibraryClientsLoginDeletesNoRoute(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1")
	card := must(datadir.ReadCard(c.Dir))
	listBy := func(cfg natsbox.Config) *catalog.Client {
		post := must(natsbox.Dial(cfg.In(card.Store.Instance)))
		t.Cleanup(func() { post.Close() })
		return catalog.NewClient(groupclient.NewGuest(t.Context(), post), catalog.Config{Cluster: card.Cluster})
	}
	marked, unmarked := listBy(card.Mail), card.Mail
	unmarked.Guest = false
	eventually(t, "it reads the catalog", func() bool { return marked.Refresh(deadline(t)) == nil })
	var tries sync.WaitGroup
	for _, list := range []*catalog.Client{marked, listBy(unmarked)} {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		tries.Go(func() { list.Delete(ctx, "route-1", cancel) })
	}
	tries.Wait()
	if routes := must(listBy(c.insidersCard().Mail).List(deadline(t))); !slices.ContainsFunc(routes, func(g group.Group) bool { return g.Name == "route-1" }) {
		t.Error("it has deleted the route")
	}
}

// insidersCard has the tokens that the cluster's own programs have.
func (c cluster) insidersCard() datadir.Card {
	card := must(datadir.ReadCard(c.Dir))
	return card.ForInsiders(must(keyring.Read(card.SecretFile, card.HasTLS())).Link)
}

func (c cluster) shards() *remote.Client { return must(remote.Dial(c.insidersCard().Store)) }
