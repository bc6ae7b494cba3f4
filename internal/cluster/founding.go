package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/cluster/datadir"
	"github.com/ferrybook/mayfly/internal/cluster/topology"
	"github.com/ferrybook/mayfly/internal/node/provision"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/remote"
)

// A cluster is founded once, when its catalog's records are created. Five empty
// shards look the same on that day as on the day when their volumes are not mounted,
// so the fact is kept in every other place that there is: in each machine's data
// folder, and on each shard, as its copy of the catalog. Any one of those is enough
// to keep the cluster from being founded again.
//
// No keeper starts until its machine has the file, so nothing is served before then,
// and a founding that is cut short is simply done again.

const foundedPath = "/v1/founded"

// A founding is one machine's wait for its cluster to have been founded.
type founding struct {
	self     string
	folder   *datadir.Folder
	file     string // in folder
	topology func() topology.Topology
	control  *httpjson.Client
	shards   catalog.Shards
}

func (m *machine) foundedFile() string { return filepath.Join(m.Data, datadir.FoundedFile) }

func (m *machine) newFounding(latest func() topology.Topology, control *httpjson.Client, shards catalog.Shards) *founding {
	return &founding{self: m.self, folder: m.folder, file: m.foundedFile(), topology: latest, control: control, shards: shards}
}

func exists(file string) bool {
	_, err := os.Stat(file)
	return err == nil
}

// ServeHTTP tells another machine whether this one knows the cluster to be founded.
func (f *founding) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	httpjson.Answer(w, exists(f.file))
}

// run returns when the machine has the file, or ctx is done.
func (f *founding) run(ctx context.Context) error {
	const complainEvery = 10 * time.Second
	complain := time.Now().Add(complainEvery)
	for wait := 20 * time.Millisecond; !exists(f.file); wait = min(wait*5/4, 500*time.Millisecond) {
		err := f.try(ctx)
		if err == nil {
			return f.folder.MarkFounded()
		}
		if time.Now().After(complain) {
			slog.Warn("this machine has not seen its cluster before, and cannot yet tell whether it is new", "cause", err)
			complain = time.Now().Add(complainEvery)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(wait):
		}
	}
	return nil
}

// try returns nil if the cluster has been founded, by now.
func (f *founding) try(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 10*store.Timeout)
	defer cancel()
	t := f.topology()
	keepers := t.Hosts(topology.Keeper)
	if !slices.Contains(keepers, f.self) {
		if founded, _ := f.askMachines(ctx, t, keepers); !founded {
			return errors.New("no machine with a keeper says that it has been founded")
		}
		return nil
	}

	// The records are inspected before the others are asked: see package provision.
	inventories, err := provision.Inspect(ctx, f.shards, group.Catalog)
	if err != nil || inventories[0].Used() {
		return err
	}
	copied, shardErr := catalog.NewCopies(f.shards).Exist(ctx)
	noted, machineErr := f.askMachines(ctx, t, slices.Concat(keepers, t.Hosts(topology.Store)))
	switch silence := cmp.Or(shardErr, machineErr); {
	case copied || noted:
		return nil
	case silence != nil:
		return fmt.Errorf("a new cluster waits for all its shards and keepers' machines: %w", silence)
	case f.self != keepers[0]:
		return fmt.Errorf("it is for %s to found it", keepers[0])
	}
	errs, err := provision.Create(ctx, f.shards, inventories[0])
	if err != nil {
		return err
	}
	return errs[0]
}

// askMachines reports whether any of the other hosts knows the cluster to be founded.
// It says no without an error only if they all have.
func (f *founding) askMachines(ctx context.Context, t topology.Topology, hosts []string) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, store.Timeout)
	defer cancel()
	type answer struct {
		founded bool
		err     error
	}
	others := slices.DeleteFunc(slices.Clone(t.Machines), func(m topology.Machine) bool {
		return m.Host == f.self || !slices.Contains(hosts, m.Host)
	})
	answers := make(chan answer, len(others))
	for _, m := range others {
		go func() {
			var a answer
			a.err = f.control.Get(ctx, m.Control, foundedPath, &a.founded)
			answers <- a
		}()
	}
	var silence error
	for range others {
		a := <-answers
		if a.founded {
			return true, nil
		}
		silence = cmp.Or(silence, a.err)
	}
	return false, silence
}

// awaitFile waits until a file exists, and reports whether it does.
func awaitFile(ctx context.Context, file string) bool {
	for !exists(file) {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(20 * time.Millisecond):
		}
	}
	return true
}

// latestShards is a [store.Shards] that follows changes to the cluster file.
type latestShards struct{ client atomic.Pointer[remote.Client] }

func (s *latestShards) set(cfg remote.Config) error {
	client, err := remote.Dial(cfg)
	if err != nil {
		return err
	}
	if old := s.client.Swap(client); old != nil {
		old.Close()
	}
	return nil
}

func (s *latestShards) close() { s.client.Load().Close() }

func (s *latestShards) Claim(shard int, b store.Bid, done func(store.Claim, error)) {
	s.client.Load().Claim(shard, b, done)
}

func (s *latestShards) Write(shard int, c store.Claim, b store.Batch, done func(error)) {
	s.client.Load().Write(shard, c, b, done)
}

func (s *latestShards) Read(shard int, q store.Query, done func(store.Page, error)) {
	s.client.Load().Read(shard, q, done)
}

func (s *latestShards) Count() int { return s.client.Load().Count() }
