package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/daemon/backup"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	streamclient "github.com/ferrybook/mayfly/internal/streamapi/client"
	"github.com/ferrybook/mayfly/internal/streams"
)

// onStream makes a call, with headers that are names and values, and returns its status.
func (c cluster) onStream(method, path string, headers ...string) int {
	header := http.Header{}
	for h := range slices.Chunk(headers, 2) {
		header.Set(h[0], h[1])
	}
	a, _ := c.streams().Do(deadline(c.t), method, streamclient.URLPath(path), header, nil)
	return a.Status
}

// shardOfStream is for groups of one node.
func (c cluster) shardOfStream(path string) string {
	return c.settled(streams.GroupNames()[streams.GroupOf(path)]).Nodes[0].StoreShard
}

// pathAwayFrom returns a path whose group is on another shard than a stream's.
func (c cluster) pathAwayFrom(stream string) string {
	for i := 0; ; i++ {
		if path := fmt.Sprint("fork", i); c.shardOfStream(path) != c.shardOfStream(stream) {
			return path
		}
	}
}

func TestABackupHasNoForkWithoutItsBytes(t *testing.T) {
	t.Parallel()
	c := start(t, "--shards", "8", "--replicas", "1", "--routes", "0", "--store-latency", "0,0")
	c.appendTo("source", "early")
	for _, name := range streams.GroupNames() {
		c.settled(name)
	}
	fork, shard := c.pathAwayFrom("source"), 0
	must(fmt.Sscanf(c.shardOfStream(fork), "store-%d", &shard))

	// The backup reaches the fork's shard through a relay, which opens late.
	relay, control := must(net.Listen("tcp", "127.0.0.1:0")), must(datadir.ReadCard(c.Dir)).ShardControls[shard]
	defer relay.Close()
	stand := t.TempDir()
	card := bytes.ReplaceAll(must(os.ReadFile(filepath.Join(c.Dir, "cluster.json"))), []byte(control), []byte(relay.Addr().String()))
	check(t, os.WriteFile(filepath.Join(stand, "cluster.json"), card, 0o600))
	forked := make(chan int, 1)
	go func() {
		for first := true; ; first = false {
			in, err := relay.Accept()
			if err != nil {
				return
			}
			defer in.Close()
			if first {
				time.Sleep(time.Second / 2)
				go func() {
					c.streams().Producer("source", "text/plain").Append(deadline(t), []byte("late"), false)
					forked <- c.onStream("PUT", fork, "Stream-Forked-From", "/v1/stream/source")
				}()
				time.Sleep(time.Second)
			}
			if out, err := net.Dial("tcp", control); err == nil {
				defer out.Close()
				go io.Copy(in, out)
				go io.Copy(out, in)
			}
		}
	}()
	backups := t.TempDir()
	rehearsal{t, backups, []string{"D=" + stand, "B=backups/monday"}}.run("Backup", 0)
	if status := <-forked; status != 201 {
		t.Fatalf("the fork got %d", status)
	}
	c.streamHolds(fork, "earlylate")
	c.Kill()
	rehearsal{t, backups, []string{"D=" + c.Dir, "B=backups/monday"}}.run("Restore", 0)
	check(t, c.Restart(deadline(t)))
	if c.onStream("HEAD", fork) != 404 {
		c.streamHolds(fork, "earlylate")
	}
}

// withControl returns a stand-in for the data folder, by which a shard's control port leads to handle.
func (c cluster) withControl(shard int, handle func(net.Conn)) string {
	card, dir := must(datadir.ReadCard(c.Dir)), c.t.TempDir()
	card.ShardControls[shard] = serveEach(c.t, handle)
	folder := must(datadir.Lock(dir))
	defer folder.Unlock()
	check(c.t, folder.WriteCard(card))
	return dir
}

// forkPromptly fails unless a fork of "source" is made within 5 s.
func (c cluster) forkPromptly() {
	began := time.Now()
	status := c.onStream("PUT", fmt.Sprint("fork", began.UnixNano()), "Stream-Forked-From", "/v1/stream/source")
	if took := time.Since(began); status != 201 || took > 5*time.Second {
		c.t.Errorf("a fork got %d after %v", status, took)
	}
}

func TestNoForkWaitsForABackupThatIsInterruptedOrHeldUp(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "0", "--store-latency", "0,0")
	c.appendTo("source", "data")
	for _, name := range streams.GroupNames() {
		c.settled(name)
	}

	t.Log("the backup is interrupted as it asks for a dump")
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	stand := c.withControl(0, func(net.Conn) { interrupt() })
	if _, err := backup.Take(ctx, stand, filepath.Join(t.TempDir(), "b"), backup.Options{}); !errors.Is(err, context.Canceled) {
		t.Fatalf("the backup ended with %v", err)
	}
	c.forkPromptly()

	t.Log("a shard hangs")
	shard := c.process("store-2")
	c.signal(shard, syscall.SIGSTOP)
	defer c.signal(shard, syscall.SIGCONT)
	done := make(chan error, 1)
	go func() {
		_, err := backup.Take(t.Context(), c.Dir, filepath.Join(t.TempDir(), "b"), backup.Options{})
		done <- err
	}()
	for time.Sleep(3 * time.Second); len(done) == 0; time.Sleep(time.Second / 4) {
		c.forkPromptly()
	}
	check(t, <-done)
}

func TestABackupThatCouldNotPauseForksSaysSo(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "0", "--store-latency", "0,0")
	c.appendTo("source", "data")
	for _, name := range streams.GroupNames() {
		c.settled(name)
	}
	backUp := func(warns bool) {
		folder := filepath.Join(t.TempDir(), "b")
		for _, args := range [][]string{{"backup", "--data", c.Dir}, {"restore", "--check"}, {"restore", "--data", t.TempDir()}} {
			if out, err := command(t, nil, append(args, folder)...); err != nil || strings.Contains(out, "may LACK what it inherited") != warns {
				t.Errorf("%v ends with %v, and says: %s", args, err, out)
			}
		}
	}
	backUp(false)

	t.Log("the source's group falls silent, and no keeper replaces its workers")
	nodes := c.settled(streams.GroupNames()[streams.GroupOf("source")]).Nodes
	silent := []admin.Process{c.process("keeper-0")}
	for _, n := range nodes {
		silent = append(silent, c.process(n.Worker))
	}
	for _, p := range silent {
		c.signal(p, syscall.SIGSTOP)
	}
	backUp(true)
}

func TestSleepingStreamsAreSweptAndSleepOn(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "0", "--store-latency", "0,0", "--idle-after", "2s", "--nodes-per-worker", "auto")
	flushes := time.Now().Add(27 * time.Second) // a group is woken to flush its first write, 30 s after that
	c.appendTo("source", "data")
	ends := time.Now().Add(10 * time.Second)
	c.onStream("PUT", "b", "Stream-Forked-From", "/v1/stream/source", "Stream-Expires-At", ends.Format(time.RFC3339Nano))
	c.onStream("DELETE", "source")
	if status := c.onStream("HEAD", "source"); status != 410 && time.Now().Before(ends) {
		t.Fatalf("the deleted source got %d", status)
	}
	var excused []string
	asleep := func() bool {
		var view admin.Routes
		return c.admin("GET", "/v1/routes", nil, &view) == nil && len(view.StreamGroups) == streams.Groups &&
			!slices.ContainsFunc(view.StreamGroups, func(r admin.Route) bool { return !r.Asleep && !slices.Contains(excused, r.Route) })
	}
	time.Sleep(time.Until(ends) + 2*time.Second)
	eventually(t, "the groups of streams are asleep", asleep)
	rehearsal{t, t.TempDir(), []string{"D=" + c.Dir, "B=backups/monday"}}.run("Backup", 0)
	for range 5 {
		if time.Sleep(time.Second); time.Now().After(flushes) {
			excused = []string{streams.GroupNames()[streams.GroupOf("source")], streams.GroupNames()[streams.GroupOf("b")]}
		}
		if !asleep() && time.Since(ends) < 50*time.Second { // at a minute, the source's bytes are due to go
			t.Fatal("a sweep or a backup has woken a group that has no chores")
		}
	}
	if status := c.onStream("HEAD", "source"); status != 404 {
		t.Errorf("after its last fork has expired, the source gets %d", status)
	}
}

func TestStatusShowsASweepThatFails(t *testing.T) {
	t.Parallel()
	c := start(t, "--shards", "8", "--replicas", "1", "--routes", "0", "--store-latency", "0,0")
	c.appendTo("source", "data")
	shard := c.process(c.shardOfStream("source"))
	shows := func() bool {
		out, _ := command(t, nil, "status", "--admin", c.Admin)
		return strings.Contains(out, "the sweep that frees deleted streams is failing")
	}
	c.signal(shard, syscall.SIGSTOP)
	eventually(t, "status shows the sweep's failure", shows)
	c.signal(shard, syscall.SIGCONT)
	eventually(t, "status shows it no more", func() bool { return !shows() })
}
