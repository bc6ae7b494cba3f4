package shard

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/diskstore"
)

// A damaged value costs nothing here: the store gives [store.LostValue] for it, and its node
// mends that. This file is for a store that does not open, and so cannot say what it has lost.
//
// Such a shard sets its files aside and starts empty, and its nodes refill it. That loses every
// record on it, so it is done only if each of their groups has a majority of intact records
// elsewhere. The shard asks that while it is not serving. So of several that are damaged at
// once, none counts another as intact, and a majority never goes. While it is not safe, the
// shard stays down, since it may hold the only copy of something.

// RedundancyPath, followed by a shard's number, is where Config.Admin answers with its
// [Redundancy].
const RedundancyPath = "/v1/redundancy/"

// Redundancy says how far the groups with a record on a shard could do without it.
type Redundancy struct {
	// Needed says why the shard's records cannot be spared. It is empty if they can:
	// each group has a majority of intact records on other shards.
	Needed string `json:"needed,omitempty"`
	// OthersIntact says that they can be spared, and that all the others are intact.
	OthersIntact bool `json:"others_intact"`
	// Refilled says that all the records on the shard itself are intact.
	Refilled bool `json:"refilled"`
	// InDoubt says that the shard may lack tables of those records: see [Doubts].
	InDoubt bool `json:"in_doubt,omitempty"`
	// Irreplaceable, unless empty, says why files that the shard has set aside may hold what no refill brings back.
	Irreplaceable string `json:"irreplaceable,omitempty"`
}

func (r Redundancy) holdsAll() bool { return r.Refilled && !r.InDoubt }

const (
	// A shard that may not be set aside asks again at growing intervals. Each answer
	// costs a read of every record in the shard's groups.
	firstAsk, lastAsk = 250 * time.Millisecond, 3 * time.Second
	// keepDamaged is how long a store that was set aside is kept, if there is room.
	keepDamaged   = 7 * 24 * time.Hour
	complainEvery = 30 * time.Second
	sweepEvery    = 10 * time.Second
	stampEvery    = time.Second
)

// A shardRun is one Run over a store that can be set aside: a folder, unless it is part of a [databaseShard].
type shardRun struct {
	cfg   Config
	gate  Gate
	admin *httpjson.Client
	wait  time.Duration // before the next question

	complaint  string
	complained time.Time
	keptFor    atomic.Value // the last Redundancy.Irreplaceable
}

func runOnDisk(ctx context.Context, cfg Config, gate Gate) error {
	admin, err := httpjson.NewClient(cfg.ControlSecurity.Client())
	if err != nil {
		return err
	}
	defer admin.Close()
	p := &shardRun{cfg: cfg, gate: gate, admin: admin, wait: firstAsk}

	var sweeper sync.WaitGroup
	defer sweeper.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sweeper.Go(func() {
		for clock.Sleep(ctx, sweepEvery) {
			p.sweep(ctx)
		}
	})

	for ctx.Err() == nil {
		err := p.serve(ctx)
		if errors.Is(err, stamp.ErrWrong) {
			p.awaitAnotherDisk(ctx, err)
			continue
		}
		if !errors.Is(err, diskstore.ErrDamaged) {
			p.sweep(ctx) // in case it has failed for want of room
			return err
		}
		explainWhile(ctx, cfg, "it is damaged, and it is not yet safe to refill it: "+err.Error(), func() { p.refillOrWait(ctx, err) })
	}
	return nil
}

// refillOrWait sets aside a store that does not open, or else waits a little. The store is tried
// again before each question, since the disk may have come back or someone may have mended it.
func (p *shardRun) refillOrWait(ctx context.Context, damage error) {
	why := p.setAside(ctx, damage)
	if why != nil {
		p.complain(ctx, damage, why)
		p.pause(ctx)
	}
}

// awaitAnotherDisk waits until the files of a folder that has been refused have changed.
func (p *shardRun) awaitAnotherDisk(ctx context.Context, refusal error) {
	slog.Error("the shard stays down", "shard", p.cfg.Number, "cause", refusal)
	explainWhile(ctx, p.cfg, refusal.Error(), func() {
		// The folder may have changed since it was refused, so it is tried again now and then.
		until := time.Now().Add(10 * time.Second)
		for files := listFiles(p.cfg.Dir); ctx.Err() == nil && listFiles(p.cfg.Dir) == files && time.Now().Before(until); {
			clock.Sleep(ctx, 100*time.Millisecond)
		}
	})
}

// listFiles returns a text that changes when a file in dir does.
func listFiles(dir string) string {
	var list strings.Builder
	entries, _ := os.ReadDir(dir)
	for _, e := range entries {
		if info, err := e.Info(); err == nil {
			fmt.Fprintln(&list, e.Name(), info.Size(), info.ModTime())
		}
	}
	return list.String()
}

// complain logs why the shard is not refilled, when that changes and now and then.
func (p *shardRun) complain(ctx context.Context, damage, why error) {
	if ctx.Err() != nil || why.Error() == p.complaint && time.Since(p.complained) < complainEvery {
		return
	}
	p.complaint, p.complained = why.Error(), time.Now()
	slog.Error("the shard is damaged and stays down, because it is not safe to refill it", "shard", p.cfg.Number, "damage", damage, "cause", why)
}

// serve serves until the store stops.
func (p *shardRun) serve(ctx context.Context) error {
	st, err := openDisk(p.cfg)
	if err != nil {
		return err
	}
	defer st.Close()
	var mending sync.WaitGroup
	defer mending.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	mending.Go(func() { p.keepStamped(ctx) })
	return serve(ctx, p.cfg, st, p.gate)
}

// keepStamped mends the stamp of the folder that has just been opened, until ctx is done. A shard
// that restarted without one would give up its records, and what deletes one stamp may delete all.
func (p *shardRun) keepStamped(ctx context.Context) {
	opened, _ := os.Stat(p.cfg.Dir)
	for clock.Sleep(ctx, stampEvery) {
		//guard:shard-stamps-no-folder-but-one-that-it-opened os.SameFile(opened, now) || true
		if now, _ := os.Stat(p.cfg.Dir); os.SameFile(opened, now) {
			//guard:shard-that-serves-mends-its-stamp skip
			p.mendStamp() // a failure leaves it for the next look
		}
	}
}

// mendStamp stamps the folder again if it has lost its stamp. The caller knows whose its records are.
func (p *shardRun) mendStamp() error {
	if _, damage := stamp.ReadFolder(p.cfg.Dir); !lacksStamp(damage) {
		return nil
	}
	slog.Error("the shard's stamp is missing or damaged, and is written again", "shard", p.cfg.Number)
	return p.cfg.shardStamp().Replace(p.cfg.Dir)
}

// setAside empties the shard, which is not serving, or says why not.
func (p *shardRun) setAside(ctx context.Context, damage error) error {
	//guard:damaged-shard-asks-again-once-it-has-stopped why != nil && damage == nil
	if why := p.whyNeeded(ctx); why != nil {
		return why
	}
	path, err := diskstore.SetAside(p.cfg.Dir)
	if err != nil {
		return err
	}
	if err := p.mendStamp(); err != nil {
		return err
	}
	slog.Error("the shard is damaged: it has set its data aside, and is rebuilding from its peers", "shard", p.cfg.Number, "damage", damage, "folder", path)
	p.wait = firstAsk
	p.sweep(ctx)
	return nil
}

func (p *shardRun) redundancy(ctx context.Context) (r Redundancy, err error) {
	ctx, cancel := context.WithTimeout(ctx, 40*store.Timeout)
	defer cancel()
	err = p.admin.Get(ctx, p.cfg.Admin, fmt.Sprint(RedundancyPath, p.cfg.Number), &r)
	return r, err
}

func (p *shardRun) whyNeeded(ctx context.Context) error {
	r, err := p.redundancy(ctx)
	if err == nil && r.Needed != "" {
		err = errors.New(r.Needed)
	}
	return err
}

// pause waits before the next question. Chance keeps two shards from asking in step.
func (p *shardRun) pause(ctx context.Context) {
	clock.Sleep(ctx, p.wait/2+rand.N(p.wait))
	p.wait = min(p.wait*3/2, lastAsk)
}

// sweep deletes the stores that were set aside and may go.
func (p *shardRun) sweep(ctx context.Context) {
	stores := diskstore.DamagedStores(p.cfg.Dir)
	var disk unix.Statfs_t
	if len(stores) == 0 || unix.Statfs(p.cfg.Dir, &disk) != nil {
		return
	}
	ask := sync.OnceValue(func() Redundancy {
		r, _ := p.redundancy(ctx) // no answer allows nothing
		if was := p.keptFor.Swap(r.Irreplaceable); r.Irreplaceable != "" && was != r.Irreplaceable {
			slog.Warn("a damaged store is kept", "folder", stores[len(stores)-1].Path, "cause", r.Irreplaceable)
		}
		return r
	})
	for _, s := range expendable(stores, int64(disk.Bavail)*int64(disk.Bsize), time.Now(), ask) {
		err := os.RemoveAll(s.Path)
		slog.Warn("deleted a damaged store that is no longer needed", "folder", s.Path, "bytes", s.Bytes, "err", err)
	}
}

// expendable returns those of the stores, oldest first, that should be deleted. The
// latest is kept for a while, in case someone wants to look at it. None goes before the
// shard has been refilled, unless the refill needs its room and no other record of any
// group is lost. And none goes while it may hold something irreplaceable.
func expendable(stores []diskstore.DamagedStore, freeBytes int64, now time.Time, ask func() Redundancy) (doomed []diskstore.DamagedStore) {
	latest := stores[len(stores)-1]
	switch {
	case freeBytes < latest.Bytes && (ask().holdsAll() || ask().OthersIntact):
		doomed = stores
	case now.Sub(latest.Since) > keepDamaged && ask().holdsAll():
		doomed = stores
	case len(stores) > 1 && ask().holdsAll():
		doomed = stores[:len(stores)-1]
	}
	//guard:damaged-store-is-kept-for-what-no-refill-brings-back false
	if len(doomed) > 0 && ask().Irreplaceable != "" {
		return nil
	}
	return doomed
}
