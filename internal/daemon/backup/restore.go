package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/internal/shard/dump"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/diskstore"
)

// Check reads the whole backup in a folder or at a URL, and returns an error unless every route could be
// restored from it.
func Check(ctx context.Context, where string) (m Manifest, _ error) {
	err := visit(ctx, where, func(ctx context.Context, dir place) (err error) {
		if m, err = readManifest(dir); err != nil {
			return err
		}
		return m.judge(ctx, dir)
	})
	if err != nil {
		return m, err
	}
	if err := m.Incomplete(); err != nil {
		return m, fmt.Errorf("the backup's files are sound, but it is partial: %w", err)
	}
	return m, nil
}

// judge reads every dump, and adds to m.Lost. A stored manifest may call a backup whole that is not.
func (m *Manifest) judge(ctx context.Context, dir place) error {
	dumps := make([]dumpRecords, len(m.Shards))
	err := eachShard(ctx, m.allShards(), m.longestChain(), func(ctx context.Context, n int) error {
		dumps[n] = dumpRecords{}
		return m.readDump(dir, n, func(r io.Reader) (dump.Summary, error) {
			return dump.Outline(io.Discard, untilDone{ctx, r}, records.Family, &auditor{all: dumps[n]})
		})
	})
	//guard:backup-that-is-checked-is-judged-by-its-dumps true
	if err != nil || len(m.allShards()) == 0 {
		return err
	}
	m.noteStopped(liveGroups(m.listedIn(dumps)), dumps)
	return nil
}

func (m Manifest) check(ctx context.Context, dir place, shards []int) error {
	return eachShard(ctx, shards, m.longestChain(), func(ctx context.Context, n int) error {
		return m.readDump(dir, n, func(r io.Reader) (dump.Summary, error) { return dump.Check(untilDone{ctx, r}) })
	})
}

// readBack is check for files that have just been written. It reads none that they rest on.
func (m Manifest) readBack(ctx context.Context, dir place, shards []int) error {
	err := eachShard(ctx, shards, 1, func(ctx context.Context, n int) error {
		return m.readChain(dir, n, func(string) bool { return false }, func(r io.Reader) (dump.Summary, error) { return dump.Check(untilDone{ctx, r}) })
	})
	if err != nil {
		return fmt.Errorf("the backup does not read back: %v", err)
	}
	return nil
}

// allShards returns the numbers of the shards that have a dump.
func (m Manifest) allShards() (numbers []int) {
	for n, s := range m.Shards {
		if s.Dump != nil {
			numbers = append(numbers, n)
		}
	}
	return numbers
}

// longestChain returns how many files one of the backup's dumps may take.
func (m Manifest) longestChain() int {
	if m.Name == "" {
		return 1
	}
	return maxChain
}

// eachShard takes a step, which opens so many of the backup's files, with a few shards at a time.
// It leaves half of the files that the process may open to the stores that are being filled.
func eachShard(ctx context.Context, shards []int, files int, step func(context.Context, int) error) error {
	var open syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &open); err != nil {
		return err
	}
	steps, ctx := errgroup.WithContext(ctx)
	steps.SetLimit(max(1, min(runtime.GOMAXPROCS(0), int(min(open.Cur/2/uint64(files), 8)))))
	for _, n := range shards {
		steps.Go(func() error { return step(ctx, n) })
	}
	return steps.Wait()
}

// untilDone is a reader that fails once its context is done.
type untilDone struct {
	ctx context.Context
	io.Reader
}

func (r untilDone) Read(p []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.Reader.Read(p)
}

// A Target is a machine to restore onto.
type Target struct {
	Data string // its data folder
	Self string // its host
	// Held is that folder, if the caller is a waiting `up` that has locked it. The few files of such an `up` are spared.
	Held *datadir.Folder
	// ShardHosts names the machine of each shard of the restored cluster. It is nil
	// for a machine on its own, which takes them all.
	ShardHosts []string
	BasePort   int  // of the restored cluster
	NoCopies   bool // as in datadir.Card
	// Trial and Replaces are likewise, for a lone machine's founding.
	Trial    bool
	Replaces []string
	// Load is given each dump of a database. read passes it to a function, and checks what that found.
	Load func(ctx context.Context, shard int, read func(func(io.Reader) (dump.Summary, error)) error) error
	// TakeStores is the last step before the folder counts as restored. It may be nil.
	TakeStores func(context.Context) error
}

// Restore makes a machine's data folder from the backup in a folder or at a URL, of which it needs the
// manifest and the dumps of the machine's own shards. The folder must be empty or
// missing, or hold a restore that was cut short.
func Restore(ctx context.Context, where string, m Manifest, t Target) error {
	return visit(ctx, where, func(ctx context.Context, dir place) error { return m.restore(ctx, dir, t) })
}

func (m Manifest) restore(ctx context.Context, dir place, t Target) error {
	card, err := m.card(t)
	if err != nil {
		return err
	}
	own := slices.DeleteFunc(m.allShards(), func(n int) bool { return card.ShardHosts[n] != t.Self })
	if err := m.check(ctx, dir, own); err != nil {
		return err
	}
	data, note := t.Held, []byte(byUp)
	if data != nil {
		err = clearUnfinished(t.Data, filesOfAWaitingUp...)
	} else if data, err = lockIf(t.Data, func(dir string) error { return clearUnfinished(dir) }); err == nil {
		note = nil
		defer data.Unlock()
	}
	if err != nil {
		return err
	}

	if err := data.Write(datadir.RestoringFile, note); err != nil {
		return err
	}
	err = eachShard(ctx, own, m.longestChain(), func(ctx context.Context, n int) error {
		if !m.Shards[n].isOnDisk() {
			return t.Load(ctx, n, func(use func(io.Reader) (dump.Summary, error)) error { return m.readDump(dir, n, use) })
		}
		return m.restoreShard(ctx, dir, t.Data, stamp.Stamp{Origin: card.Origin, Number: n})
	})
	if err == nil && t.TakeStores != nil {
		err = t.TakeStores(ctx)
	}
	if err != nil {
		return err
	}
	if err := data.WriteCard(card); err != nil {
		return err
	}
	return os.Remove(filepath.Join(t.Data, datadir.RestoringFile))
}

// card returns the card of a restored folder, which belongs to no cluster yet.
func (m Manifest) card(t Target) (datadir.Card, error) {
	card := datadir.Card{Replicas: m.Replicas, NodesPerWorker: m.NodesPerWorker, Alone: t.ShardHosts == nil, NoCopies: t.NoCopies}
	card.Origin, card.Founding, card.Restored = m.Origin(), card.Alone, max(m.Began.UnixMilli(), m.Restored, int64(m.Dated))
	card.OriginLandmarks, card.OriginRetention, card.Trial, card.Replaces = m.Landmarks, m.Retention, t.Trial, t.Replaces
	var hosts []string
	for _, s := range m.Shards {
		card.Stores, hosts = append(card.Stores, s.Store), append(hosts, s.Host)
	}
	//guard:restore-on-one-machine-asks-the-backups-machines skip
	card.NoteOrigin(hosts, m.BasePort, t.BasePort)
	if card.Alone {
		card.ShardHosts = slices.Repeat([]string{t.Self}, len(m.Shards))
	} else if err := m.checkHosts(t.ShardHosts); err != nil {
		return card, err
	} else {
		card.ShardHosts = t.ShardHosts[:len(m.Shards)]
	}
	return card, nil
}

// checkHosts returns an error unless the shards can be put on hosts, by number. The
// routes' records were placed so as to be on different machines.
func (m Manifest) checkHosts(hosts []string) error {
	isGone := func(host string) bool { return host == "" }
	had := slices.DeleteFunc(slices.Clone(m.Shards), func(s Shard) bool { return isGone(s.Host) })
	if has := slices.DeleteFunc(slices.Clone(hosts), isGone); len(has) < len(had) {
		return fmt.Errorf("the backup has %d shards, and the cluster file only %d", len(had), len(has))
	}
	for n, s := range m.Shards {
		if isGone(s.Host) {
			continue
		}
		first := slices.Index(hosts, hosts[n])
		if m.Shards[first].Host != s.Host {
			return fmt.Errorf("%s and %s were on different machines, and would both be on %s: give the machines the counts of shards that they had",
				topology.ID(topology.Store, first), topology.ID(topology.Store, n), hosts[n])
		}
	}
	return nil
}

// restoreShard fills a shard's folder, and then opens it afresh and reads it back.
func (m Manifest) restoreShard(ctx context.Context, dir place, data string, own stamp.Stamp) error {
	into := shardDir(data, own.Number)
	if err := own.ApplyToFolder(into); err != nil {
		return err
	}
	var loaded dump.Summary
	err := withStore(into, func(st *diskstore.Store) error {
		return m.readDump(dir, own.Number, func(r io.Reader) (_ dump.Summary, err error) {
			loaded, err = fill(ctx, r, st)
			return loaded, err
		})
	})
	if err != nil {
		return err
	}
	return withStore(into, func(st *diskstore.Store) error {
		found, err := dump.Write(io.Discard, st, func(store.Boot) error { return ctx.Err() })
		if err == nil && found != loaded {
			err = fmt.Errorf("%s does not read back as it was written", into)
		}
		return err
	})
}

// fill loads a dump into a disk, however slow that is.
func fill(ctx context.Context, r io.Reader, disk store.Store) (dump.Summary, error) {
	return dump.Load(ctx, r, patient{disk})
}

// A patient store repeats the writes that a disk has turned away for having waited, as a worker would.
type patient struct{ store.Store }

func (p patient) Write(ctx context.Context, c store.Claim, b store.Batch) error {
	for {
		if err := p.Store.Write(ctx, c, b); !errors.Is(err, diskstore.ErrBehind) || ctx.Err() != nil {
			return err
		}
	}
}

func shardDir(data string, n int) string { return filepath.Join(data, topology.ID(topology.Store, n)) }

func withStore(dir string, use func(*diskstore.Store) error) error {
	st, err := diskstore.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(use(st), st.Close())
}
