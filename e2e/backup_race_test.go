package e2e

import (
	"io"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/backup"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/store"
)

// detain returns an address that passes one connection on to target once pass is closed.
// It calls answered when target has begun to answer.
func detain(t *testing.T, target string, pass <-chan struct{}, answered func()) string {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { l.Close() })
	go func() {
		answered := sync.OnceFunc(answered)
		defer answered()
		near, err := l.Accept()
		if err != nil {
			return
		}
		defer near.Close()
		<-pass
		far, err := net.Dial("tcp", target)
		if err != nil {
			return
		}
		go func() { io.Copy(far, near); far.Close() }()
		io.CopyN(near, far, 1)
		answered()
		io.Copy(near, far)
	}()
	return l.Addr().String()
}

// backUpAround takes a backup of five shards. The dumps of three show the moment before a change,
// and those of the other two the moment after it.
func (c cluster) backUpAround(change func()) error {
	card := must(datadir.ReadCard(c.Dir))
	atOnce, changed := make(chan struct{}), make(chan struct{})
	close(atOnce)
	var begun sync.WaitGroup
	for n, addr := range card.ShardControls {
		if n < 3 {
			begun.Add(1)
			card.ShardControls[n] = detain(c.t, addr, atOnce, begun.Done)
		} else {
			card.ShardControls[n] = detain(c.t, addr, changed, func() {})
		}
	}
	dir, into := c.t.TempDir(), filepath.Join(c.t.TempDir(), "backup")
	folder := must(datadir.Lock(dir))
	check(c.t, folder.WriteCard(card))
	folder.Unlock()

	result := make(chan error, 1)
	go func() {
		_, err := backup.Take(c.t.Context(), dir, into, backup.Options{})
		result <- err
	}()
	begun.Wait()
	change()
	close(changed)
	return <-result
}

// saveCopies returns a function that sets the shards' copies of the catalog back to what they are now, for good.
func (c cluster) saveCopies() (setBack func()) {
	shards := c.shards()
	c.t.Cleanup(func() { shards.Close() })
	read := func(n int) []store.Item {
		q := store.Query{Partition: catalog.CopyPartition}
		return must(store.Await(deadline(c.t), func(done func(store.Page, error)) { shards.Read(n, q, done) })).Items
	}
	var saved [][]store.Item
	for n := range shards.Count() {
		saved = append(saved, read(n))
	}
	return func() {
		for n, items := range saved {
			bid := store.Bid{Partition: catalog.CopyPartition, Incarnation: store.LastIncarnation}
			claim := must(store.Await(deadline(c.t), func(done func(store.Claim, error)) { shards.Claim(n, bid, done) }))
			for _, it := range read(n) {
				check(c.t, store.AwaitWrite(deadline(c.t), shards, n, claim, store.Batch{Deletes: [][]byte{it.Key}}))
			}
			check(c.t, store.AwaitWrite(deadline(c.t), shards, n, claim, store.Batch{Puts: items}))
		}
	}
}

// The catalog would come back with the route, from the two late dumps, and the route without most
// of its records. The shards' copies of the catalog are always a little behind it, and here they stay so.
func TestARouteThatIsCreatedAsABackupBeginsFailsIt(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1", "--shards", "5")
	setBack := c.saveCopies()
	err := c.backUpAround(func() {
		check(t, c.admin("PUT", "/v1/routes/late", nil, nil))
		must(c.client().Route("late").Sailing("first").Open(deadline(t), 1))
		setBack() // only now, since no route serves until they have listed it as pending
	})
	if err == nil || !strings.Contains(err.Error(), "late") {
		t.Errorf("the backup ended with %v, and should have named the route", err)
	}
}
