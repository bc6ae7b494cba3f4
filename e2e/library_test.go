package e2e

import (
	"context"
	"encoding/json"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

func TestALibraryClientFollowsAChangeOfNodesPerWorker(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, "routes = 2\nnodes-per-worker = 1", "mailboxes = 1"))
	machines := s.foundAll()
	check(t, machines[0].WaitReady(deadline(t)))
	library := must(mayfly.Dial(machines[4].Dir))
	defer library.Close()
	read := func(ctx context.Context) error {
		_, err := library.Read(ctx, "route-2", "morning", nil) // whose crew is about to change
		return err
	}
	check(t, read(deadline(t)))

	for _, m := range machines {
		m.Kill()
	}
	text := strings.Replace(string(must(os.ReadFile(s.file()))), "nodes-per-worker = 1", "nodes-per-worker = 4", 1)
	check(t, os.WriteFile(s.file(), []byte(text), 0o600))
	check(t, s.beginAll()[0].WaitReady(deadline(t)))
	check(t, read(deadline(t)))
}

// Bug UA1. A backup without the catalog must have the group all the same.
func TestALibraryClientCreatesAGroupThoughItCannotReachTheShards(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1", "--random-kills", "0")
	c.allSettled("route-1")
	silent, card, app := must(net.Listen("tcp", "127.0.0.1:0")), must(datadir.ReadCard(c.Dir)), t.TempDir()
	defer silent.Close()
	for i := range card.Store.Shards {
		card.Store.Shards[i] = silent.Addr().String()
	}
	check(t, os.WriteFile(filepath.Join(app, datadir.CardFile), must(json.Marshal(card)), 0o600))
	library := must(mayfly.Dial(app))
	defer library.Close()
	check(t, library.Create(deadline(t), "route-1"))
	check(t, library.Create(deadline(t), "late"))

	keeper := c.pidOf("keeper-0")
	c.keepDead("keeper-0")
	eventually(t, "the keeper is dead", func() bool { return !alive(keeper) })
	c.withoutWorkers()
	saved, dir := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "data")
	succeeds(t, "Backed up", "backup", saved, "--data", c.Dir)
	succeeds(t, "", "restore", saved, "--data", dir)
	restored := beginIn(t, dir, spawn.Options{Flags: []string{"--routes", "1"}})
	check(t, restored.WaitReady(deadline(t)))
	check(t, restored.holdSeat(deadline(t), "late", "ada"))
}
