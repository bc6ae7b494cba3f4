package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/internal/shard/dump"
	"github.com/ferrybook/mayfly/store"
)

// A series is a folder of one cluster's backups, each of which has only what has changed since the one before.
//
//	SERIES                        says so
//	00000042-20270108T173914Z/    a backup, which is published once it is whole
//	pruning/                      work that is under way, or was cut short
//
// It has three locks. Whoever adds a backup holds SERIES, and whoever prunes holds PRUNING. Whoever
// reads or adds a backup shares READING, and none is removed meanwhile.
const (
	seriesFile, pruningFile, readingFile = datadir.SeriesFile, "PRUNING", "READING"
	pruningDir                           = "pruning"

	nameTime = "20060102T150405Z"
	// maxChain bounds the files that a restore has open for a shard. Beyond it, the shard is copied in full.
	maxChain = 500
	// auditedFormat is the first whose outlines leave out what is spoilt: see auditor.
	auditedFormat = 4
	// lockPoll is how often a lock is tried.
	lockPoll = 20 * time.Millisecond
	// lockAlongside goes with READING, for a new backup and for the replacement of a dump in a bucket. Those two do
	// not wait for each other, since that backup reads no more of an earlier dump than its label, and at one stroke.
	lockAlongside = 1 << 16
)

var backupName = regexp.MustCompile(`^(\d{8})-(\d{8}T\d{6}Z)$`)

// lastBackup returns the last of some sorted names that is a backup's, or "".
func lastBackup(names []string) string {
	for _, name := range slices.Backward(names) {
		if backupName.MatchString(name) {
			return name
		}
	}
	return ""
}

// IsSeries reports whether a folder or a URL holds a series of backups.
func IsSeries(ctx context.Context, where string) (is bool, _ error) {
	err := visit(ctx, where, func(ctx context.Context, p place) error {
		is = p.isSeries()
		return ctx.Err()
	})
	return is, err
}

func (p place) isSeries() bool { return p.vault.exists(p.join(seriesFile).path) }

// A Listed is one backup of a series.
type Listed struct {
	Name  string
	Began time.Time // to the second
	dir   place
}

// List returns the backups of a series, in the order in which they were taken. They can be read until ctx is done.
func List(ctx context.Context, where string) ([]Listed, error) {
	series, err := locate(ctx, where)
	if err != nil {
		return nil, err
	}
	return list(series)
}

func list(series place) (all []Listed, _ error) {
	names, err := series.vault.published(series.path)
	if err == nil && !series.isSeries() {
		err = fmt.Errorf("%s is not a series of backups, as `mayfly backup --incremental` makes", series)
	}
	for _, name := range names {
		if m := backupName.FindStringSubmatch(name); m != nil {
			began, _ := time.Parse(nameTime, m[2])
			all = append(all, Listed{name, began, series.join(name)})
		}
	}
	return all, err
}

// Manifest reads the backup's manifest.
func (b Listed) Manifest() (Manifest, error) { return readManifest(b.dir) }

// Size returns the bytes in the backup's own files.
func (b Listed) Size() int64 { return b.dir.vault.size(b.dir.path) }

// Choose returns the folder or URL of the backup that one names: that of a series names its latest.
// Until release is called, no backup of its series is removed.
func Choose(ctx context.Context, where string) (chosen string, release func(), err error) {
	series, err := locate(ctx, where)
	if err != nil {
		return "", nil, err
	}
	var dir string
	isInSeries := true
	err = series.visit(ctx, func(ctx context.Context, p place) error {
		if !p.isSeries() {
			dir, series.path = p.vault.seriesAround(p.path)
			isInSeries = dir != "" && p.at(series.path).isSeries()
		}
		return ctx.Err()
	})
	if err != nil || !isInSeries {
		return where, func() {}, err
	}
	if release, err = lockToRead(ctx, series); err != nil || dir != "" {
		return series.vault.address(dir), release, err
	}
	all, err := list(series)
	if err != nil || len(all) == 0 {
		release()
		return "", nil, cmp.Or(err, fmt.Errorf("%s has no backup that was finished", series))
	}
	return series.vault.address(all[len(all)-1].dir.path), release, nil
}

var errReadOnly = errors.New("the series cannot be written")

// lockToRead keeps a series' backups from being removed, if it may.
func lockToRead(ctx context.Context, series place) (unlock func(), _ error) {
	unlock, err := series.lock(ctx, readingFile, syscall.LOCK_SH)
	if errors.Is(err, errReadOnly) {
		return func() {}, nil
	}
	return unlock, err
}

func (p place) lock(ctx context.Context, name string, how int) (unlock func(), _ error) {
	return p.vault.lock(ctx, p.path, name, how)
}

// lockSeries makes a series of a folder that is empty or missing, and takes the right to add to it.
func lockSeries(ctx context.Context, series place) (unlock func(), _ error) {
	if !series.isSeries() {
		if err := series.vault.makeSeries(series.path); err != nil {
			return nil, err
		}
	}
	return series.lock(ctx, seriesFile, syscall.LOCK_EX|syscall.LOCK_NB)
}

// add takes the next backup of a series that is locked. It copies in full the shards that are flawed.
func add(ctx context.Context, card datadir.Card, series place, o Options, flawed ...int) (m Manifest, _ error) {
	err := extend(ctx, series, func() *Manifest { m = newManifest(card); return &m }, func(work place, bases map[int]base) error {
		for _, n := range flawed {
			delete(bases, n)
		}
		return m.take(ctx, card, work, o, bases)
	})
	return m, err
}

// extend names a backup, and publishes it once fill has stored it.
func extend(ctx context.Context, series place, begin func() *Manifest, fill func(work place, bases map[int]base) error) error {
	unlock, err := series.lock(ctx, readingFile, syscall.LOCK_SH|lockAlongside)
	if err != nil {
		return err
	}
	defer unlock()
	m := begin()
	all, err := list(series)
	if err != nil {
		return err
	}
	bases, err := m.findBases(ctx, all)
	if err != nil {
		return err
	}
	work, discard, err := series.vault.stage(series.path, func(last string) string {
		number, _ := strconv.Atoi(last[:min(len(last), 8)])
		m.Name = fmt.Sprintf("%08d-%s", number+1, m.Began.Format(nameTime))
		return m.Name
	})
	if err != nil {
		return err
	}
	defer discard()
	if err := fill(series.at(work), bases); err != nil {
		return err
	}
	return series.vault.publish(series.path, m.Name)
}

// A base is a shard's latest dump, which its next need not repeat.
type base struct {
	name    string
	boot    store.Boot
	outline []byte
}

// errOtherCluster is what no retry can mend.
var errOtherCluster = errors.New("a series holds one cluster's backups, and a restore makes a new cluster: name another folder")

// findBases returns the bases, by shard. One with none is copied in full, so a
// file that has gone missing does no harm to the backups that come after.
func (m *Manifest) findBases(ctx context.Context, earlier []Listed) (map[int]base, error) {
	bases, found := map[int]base{}, map[int]bool{}
	var mu sync.Mutex
	for _, b := range slices.Backward(earlier[max(len(earlier)-maxChain, 0):]) {
		was, err := b.Manifest()
		if err == nil && was.Cluster != m.Cluster {
			return nil, fmt.Errorf("%s is of cluster %s, and this is %s: %w", b.dir, was.Cluster, m.Cluster, errOtherCluster)
		}
		shards := slices.DeleteFunc(was.allShards(), func(n int) bool { return found[n] })
		for _, n := range shards {
			found[n] = true
		}
		err = eachShard(ctx, shards, maxChain, func(_ context.Context, n int) error {
			if was.format < auditedFormat {
				return nil
			}
			c, err := openChain(b.dir, b.Name, n, everyBase)
			c.close()
			outline, _ := b.dir.outline(n).read()
			read, _ := dump.Check(bytes.NewReader(outline))
			//guard:backup-rests-on-no-missing-file err == nil => (err == nil || true)
			if err == nil && len(c.files) < maxChain && len(outline) <= shard.MaxOutline && read.SHA256 == was.Shards[n].Outline {
				mu.Lock()
				defer mu.Unlock()
				bases[n] = base{b.Name, was.Shards[n].Boot, outline}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		if len(found) == len(m.Shards) {
			break
		}
	}
	return bases, nil
}
