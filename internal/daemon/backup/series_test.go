package backup

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/shard/dump"
	"github.com/ferrybook/mayfly/internal/verify/awstest"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/diskstore"
)

// A bench is a series of one shard's backups, taken with no cluster.
type bench struct {
	t      *testing.T
	series string // its folder, or its URL
	files  string // where its files lie
	at     place
	server *awstest.S3 // if it is in a bucket
	disk   *diskstore.Store
	names  []string
	held   map[string]dump.Summary // what the shard had at each

	apart time.Duration // by their names
}

func TestMain(m *testing.M) {
	for _, variable := range awstest.Environment() {
		name, value, _ := strings.Cut(variable, "=")
		os.Setenv(name, value)
	}
	m.Run()
}

// onEachBench runs a test on a folder, and on a bucket.
func onEachBench(t *testing.T, test func(*testing.T, *bench)) {
	t.Run("folder", func(t *testing.T) { test(t, newBench(t)) })
	t.Run("bucket", func(t *testing.T) { test(t, newBucketBench(t)) })
}

func newBench(t *testing.T) *bench {
	dir := t.TempDir()
	return benchAt(t, dir, dir)
}

func newBucketBench(t *testing.T) *bench {
	server := awstest.StartS3(t)
	b := benchAt(t, server.URL("a+b/series"), filepath.Join(server.Dir, "a+b/series"))
	b.server = server
	return b
}

func benchAt(t *testing.T, series, files string) *bench {
	b := &bench{t: t, series: series, files: files, at: golden.Must(locate(t.Context(), series)), disk: onDisk(t, nil), held: map[string]dump.Summary{}}
	golden.Must(lockSeries(t.Context(), b.at))()
	return b
}

func (b *bench) dir(i int) string { return filepath.Join(b.files, b.names[i]) }

// where returns what names a backup to a command, and shown how an error names its dump.
func (b *bench) where(i int) string { return b.at.vault.address(b.at.join(b.names[i]).path) }
func (b *bench) shown(i int) string { return b.at.join(b.names[i]).dump(0).String() }

func (b *bench) restore(i int, data string) error {
	return Restore(b.t.Context(), b.where(i), golden.Must(ReadManifest(b.t.Context(), b.where(i))), Target{Data: data, Self: "a"})
}

// add puts table n in backup n, deletes some others, and takes that backup.
func (b *bench) add(deleted ...int) {
	t, n := b.t, len(b.names)
	key := func(table int) []byte { return fmt.Appendf(nil, "p%012d0", table) }
	batch := store.Batch{Puts: []store.Item{{Key: key(n), Value: codec.Seal(fmt.Appendf(nil, "<table %d>", n), 1, key(n))}, {Key: fmt.Appendf(nil, "w%d", n)}}}
	for _, table := range deleted {
		batch.Deletes = append(batch.Deletes, key(table))
	}
	must(t, b.disk.Write(t.Context(), golden.Must(b.disk.Claim(t.Context(), store.Bid{Partition: group.Catalog.Partition(1), Incarnation: store.Incarnation(n + 1)})), batch))

	must(t, b.take(t.Context(), b.at))
}

// take adds a backup of what the shard has.
func (b *bench) take(ctx context.Context, at place) error {
	m := manifestOf("a")
	m.Began = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC).Add(time.Duration(len(b.names)) * b.apart)
	err := at.visit(ctx, func(ctx context.Context, series place) error {
		return extend(ctx, series, func() *Manifest { return &m }, func(work place, bases map[int]base) error {
			from := bases[0]
			s := source{label: label{m.Cluster, m.Name, 0, from.name}, base: from, watchdog: time.NewTimer(time.Hour)}
			var sent bytes.Buffer
			begun := func(boot store.Boot) error { s.boot = boot; return nil }
			golden.Must(dump.WriteChanges(&sent, b.disk, bytes.NewReader(from.outline), from.boot, begun, func() {}))
			s.body, b.held[m.Name] = io.NopCloser(&sent), golden.Must(dump.Write(io.Discard, b.disk, begun))
			if err := s.save(ctx, work, Options{}.limiter(), dumpRecords{}, &m.Shards[0]); err != nil {
				return err
			}
			return m.finish(ctx, work)
		})
	})
	if err == nil {
		b.names = append(b.names, m.Name)
	}
	return err
}

// read returns an error unless a backup has just what the shard had.
func (b *bench) read(i int) error { return b.readAt(b.at.join(b.names[i])) }

func (b *bench) readAt(dir place) error {
	m, err := readManifest(dir)
	if err != nil {
		return err
	}
	return m.readDump(dir, 0, func(r io.Reader) (dump.Summary, error) {
		found, err := dump.Check(r)
		if err == nil && found != b.held[m.Name] {
			b.t.Errorf("%s has %+v, and the shard had %+v", m.Name, found, b.held[m.Name])
		}
		return found, err
	})
}

func (b *bench) remove(ctx context.Context, backups ...int) (int, error) {
	doomed := map[string]bool{}
	for _, i := range backups {
		doomed[b.names[i]] = true
	}
	return remove(ctx, b.at, Options{}.limiter(), doomed)
}

// copies counts the times that the series' files have a table.
func (b *bench) copies(table int) (n int) {
	for _, name := range golden.Must(filesIn(b.files)) {
		file := golden.Must(os.ReadFile(filepath.Join(b.files, name)))
		if plain, err := zstd.DecodeTo(nil, file); err == nil {
			file = plain
		}
		n += bytes.Count(file, fmt.Appendf(nil, "<table %d>", table))
	}
	return n
}

func TestPruningErasesWhatOnlyTheRemovedHadAndHarmsNoOther(t *testing.T) {
	onEachBench(t, func(t *testing.T, b *bench) {
		for _, deleted := range [][]int{{}, {}, {0}, {}, {3}, {1}} {
			b.add(deleted...)
		}
		wants := func(kept []int, copies ...int) {
			t.Helper()
			for _, i := range kept {
				must(t, b.read(i))
			}
			for table, want := range copies {
				if got := b.copies(table); got != want || len(golden.Must(list(b.at))) != len(kept) {
					t.Errorf("with %v kept, table %d is there %d times", kept, table, got)
				}
			}
		}
		cutShort, cancel := context.WithCancel(t.Context())
		cancel()
		if _, err := b.remove(cutShort, 0, 3); err == nil {
			t.Error("a pruning that was cut short has succeeded")
		}
		wants([]int{0, 1, 2, 3, 4, 5}, 1, 1, 1, 1, 1, 1)
		golden.Must(b.remove(t.Context(), 0, 1, 3))
		wants([]int{2, 4, 5}, 0, 1, 1, 0, 1, 1)
		b.add()
		golden.Must(Prune(t.Context(), b.series, Options{}))
		wants([]int{6}, 0, 0, 1, 0, 1, 1, 1)
		must(t, b.restore(6, t.TempDir()))
	})
}

func TestPruningKeepsASoundBackupBesideAnHoursDamagedFirst(t *testing.T) {
	onEachBench(t, func(t *testing.T, b *bench) {
		b.apart = 15 * time.Minute
		b.add()
		b.add()
		damaged := golden.Must(os.ReadFile(dumpPath(b.dir(0), 0)))
		damaged[len(damaged)-40] ^= 1
		must(t, os.WriteFile(dumpPath(b.dir(0), 0), damaged, 0o600))
		must(t, os.Remove(outlinePath(b.dir(1), 0))) // so that the shard is copied afresh, as after a scrub
		for range 10 {
			b.add()
		}
		for range 2 {
			golden.Must(Prune(t.Context(), b.series, Options{Keep: 7 * 24 * time.Hour}))
			must(t, b.read(2))
		}
		if b.read(3) == nil {
			t.Error("the hour's other backups are kept too")
		}
	})
}

func TestAFlawIsNamedAndHarmsNoOtherBackup(t *testing.T) {
	onEachBench(t, func(t *testing.T, b *bench) {
		for range 4 {
			b.add()
		}
		path := dumpPath(b.dir(1), 0)
		good := golden.Must(os.ReadFile(path))
		flipped := func(i int) []byte { return slices.Replace(slices.Clone(good), i, i+1, good[i]^1) }
		for _, bad := range [][]byte{flipped(20), flipped(len(good) - 9), good[:len(good)-9], {}, golden.Must(os.ReadFile(dumpPath(b.dir(0), 0))), nil} {
			if must(t, os.WriteFile(path, bad, 0o600)); bad == nil {
				must(t, os.Remove(path))
			}
			data := filepath.Join(t.TempDir(), "data")
			err := b.restore(3, data)
			if _, missing := os.Stat(data); err == nil || !strings.Contains(err.Error(), b.shown(1)) || missing == nil {
				t.Errorf("a restore gives %v, and its folder %v", err, missing)
			}
			if removed, err := b.remove(t.Context(), 0, 1, 2); removed > 0 || err == nil || !strings.Contains(err.Error(), b.shown(1)) {
				t.Fatalf("pruning has removed %d: %v", removed, err)
			}
			must(t, b.read(0))
		}
		if b.add(); b.read(4) != nil {
			t.Fatalf("the backup after the loss: %v", b.read(4))
		}
		must(t, os.Truncate(outlinePath(b.dir(4), 0), 60))
		b.add()
		must(t, b.read(5))
		if removed, err := b.remove(t.Context(), 0, 1, 2, 4); removed != 1 || err == nil {
			t.Errorf("beyond the flaw, %d are removed: %v", removed, err)
		}
		golden.Must(Prune(t.Context(), b.series, Options{}))
		must(t, b.read(5))
	})
}

func TestAShardThatComesBackKeepsItsBaseFromBeingRemoved(t *testing.T) {
	onEachBench(t, func(t *testing.T, b *bench) {
		b.add()
		work, _, err := b.at.vault.scratch(b.at.path)
		must(t, err)
		p := pruning{series: b.at, work: b.at.at(work), doomed: map[string]bool{b.names[0]: true}}
		b.add() // after the pruning has found that nothing rests on the first
		p.removeUnneeded(t.Context())
		must(t, b.read(1))
	})
}

func TestASeriesThinsOutAsItAges(t *testing.T) {
	var all []Listed
	now := time.Date(2027, 1, 1, 0, 5, 0, 0, time.UTC)
	for i := range 10*24*6 + 3 {
		now = now.Add(10 * time.Minute)
		all = append(all, Listed{Name: fmt.Sprintf("%08d", i), Began: now})
		doomed := outdated(all, 7*24*time.Hour, now, 0, func(Listed) bool { return true })
		all = slices.DeleteFunc(all, func(b Listed) bool { return doomed[b.Name] })
	}
	if oldest := now.Sub(all[0].Began); len(all) != 7+23+6 || oldest < 6*24*time.Hour || oldest > 7*24*time.Hour {
		t.Errorf("%d are kept, for up to %v", len(all), oldest)
	}
	doomed := outdated(all[:4], 0, now, 0, func(b Listed) bool { return b.Name <= all[1].Name })
	if got := slices.Sorted(maps.Keys(doomed)); !slices.Equal(got, []string{all[0].Name, all[2].Name}) {
		t.Errorf("of two whole and two partial ones, %v go", got)
	}
}
