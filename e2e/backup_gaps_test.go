package e2e

import (
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/daemon/backup"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// serveEach returns an address whose connections are each handled, and then closed.
func serveEach(t *testing.T, handle func(net.Conn)) string {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { l.Close() })
	go func() {
		for {
			conn, err := l.Accept()
			if err != nil {
				return
			}
			go func() { handle(conn); conn.Close() }()
		}
	}()
	return l.Addr().String()
}

// relayTo returns an address that leads to target, whose answers are left to back.
func relayTo(t *testing.T, target string, back func(near, far net.Conn)) string {
	return serveEach(t, func(near net.Conn) {
		if far, err := net.Dial("tcp", target); err == nil {
			go func() { io.Copy(far, near); far.Close() }()
			back(near, far)
		}
	})
}

// backUpBy begins a series, of the cluster as a card shows it.
func backUpBy(t *testing.T, card datadir.Card, into string) <-chan error {
	dir, result := t.TempDir(), make(chan error, 1)
	folder := must(datadir.Lock(dir))
	check(t, folder.WriteCard(card))
	folder.Unlock()
	go func() {
		_, err := backup.Take(t.Context(), dir, into, backup.Options{Incremental: true})
		result <- err
	}()
	return result
}

// The live shards' dumps have begun, and a route is created whenever the backup waits for the dead one.
func TestABackupBesideADeadShardOutlastsTheCreationOfRoutes(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "0", "--shards", "6")
	c.allSettled()
	eventually(t, "the drain has begun", func() bool { return c.admin("PUT", "/v1/shards/store-5/drain", nil, nil) == nil })
	succeeds(t, "can be thrown away", "drain", "--admin", c.Admin, "store-5")
	card := must(datadir.ReadCard(c.Dir))
	var begun sync.WaitGroup
	for n, addr := range card.ShardControls[:5] {
		begun.Add(1)
		answered := sync.OnceFunc(begun.Done)
		card.ShardControls[n] = relayTo(t, addr, func(near, far net.Conn) {
			io.CopyN(near, far, 1)
			answered()
			io.Copy(near, far)
		})
	}
	waits, created := make(chan struct{}), make(chan struct{})
	card.ShardControls[5] = serveEach(t, func(net.Conn) {
		begun.Wait()
		select {
		case waits <- struct{}{}:
			<-created
		case <-t.Context().Done():
		}
	})
	for n, result := 0, backUpBy(t, card, t.TempDir()); ; n++ {
		select {
		case <-waits:
			name := fmt.Sprint("new-", n)
			check(t, c.admin("PUT", "/v1/routes/"+name, nil, nil))
			c.seatIsFree(name)
			created <- struct{}{}
		case err := <-result:
			check(t, err)
			return
		}
	}
}

// The other four have every route. The backup waits a minute for the fifth.
func TestASeriesDoesWithoutAShardThatHangsAmidItsDump(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "10", "--shards", "5")
	c.allSettled("route-10")
	card := must(datadir.ReadCard(c.Dir))
	card.ShardControls[4] = relayTo(t, card.ShardControls[4], func(near, far net.Conn) {
		io.CopyN(near, far, 600)
		<-t.Context().Done()
	})
	check(t, <-backUpBy(t, card, t.TempDir()))
}

func TestABackupOutlastsOnlyAMinorityThatDiesAmidItsDumps(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "10", "--shards", "5")
	c.allSettled("route-10")
	check(t, c.holdSeat(deadline(t), "route-10", "ada"))
	card, series := must(datadir.ReadCard(c.Dir)), t.TempDir()
	dies := func(n int) {
		card.ShardControls[n] = relayTo(t, card.ShardControls[n], func(near, far net.Conn) { io.CopyN(near, far, 600) })
	}
	dies(0)
	dies(1)
	check(t, <-backUpBy(t, card, series))
	if down := must(must(backup.List(t.Context(), series))[0].Manifest()).Down(); len(down) != 2 {
		t.Errorf("the backup does without %v", down)
	}
	dies(2)
	if err := <-backUpBy(t, card, series); err == nil || !strings.Contains(err.Error(), "most of the records") {
		t.Errorf("with three dumps cut short, the backup ended with %v", err)
	}

	dir := filepath.Join(t.TempDir(), "data")
	succeeds(t, "", "restore", series, "--data", dir)
	restored := beginIn(t, dir, spawn.Options{Flags: []string{"--routes", "10"}})
	check(t, restored.WaitReady(deadline(t)))
	if err := restored.holdSeat(deadline(t), "route-10", "bob"); !errors.Is(err, client.ErrSeatTaken) {
		t.Errorf("a hold of the seat that was taken before the backup ended with %v", err)
	}
}

func TestABackupWithoutTheCatalogHasARouteThatHasYetToServe(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1", "--random-kills", "0")
	c.allSettled("route-1")
	keeper := c.pidOf("keeper-0")
	c.keepDead("keeper-0")
	eventually(t, "the keeper is dead", func() bool { return !alive(keeper) })
	check(t, c.admin("PUT", "/v1/routes/late", nil, nil))
	c.withoutWorkers()
	saved, dir := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "data")
	succeeds(t, "Backed up", "backup", saved, "--data", c.Dir)
	succeeds(t, "", "restore", saved, "--data", dir)
	restored := beginIn(t, dir, spawn.Options{Flags: []string{"--routes", "1"}})
	check(t, restored.WaitReady(deadline(t)))
	check(t, restored.holdSeat(deadline(t), "late", "ada"))
}
