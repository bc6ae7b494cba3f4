package e2e

import (
	"io"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/ferrybook/mayfly/internal/cluster/backup"
	"github.com/ferrybook/mayfly/internal/cluster/datadir"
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

// The catalog would come back with the route, from the two late dumps, and the route without most
// of its records.
func TestARouteThatIsCreatedAsABackupBeginsFailsIt(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1", "--shards", "5")
	err := c.backUpAround(func() {
		check(t, c.admin("PUT", "/v1/routes/late", nil, nil))
		must(c.client().Route("late").Sailing("first").Open(deadline(t), 1))
	})
	if err == nil || !strings.Contains(err.Error(), "late") {
		t.Errorf("the backup ended with %v, and should have named the route", err)
	}
}
