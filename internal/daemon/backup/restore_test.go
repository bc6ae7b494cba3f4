package backup

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/shard/dump"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/diskstore"
	"github.com/ferrybook/mayfly/store/memstore"
)

// smallBackup returns a backup of one shard.
func smallBackup(t *testing.T) (m Manifest, dir string) {
	m, dir = manifestOf("a"), t.TempDir()
	var plain bytes.Buffer
	summary, err := dump.Write(&plain, onDisk(t, memstore.New(), "p"), func(store.Boot) error { return nil })
	must(t, err)
	m.Shards[0].Dump = &summary
	must(t, os.WriteFile(dumpPath(dir, 0), zstd.EncodeTo(nil, plain.Bytes()), 0o600))
	return m, dir
}

// The founding dates itself after the card, so this holds whatever the clock says.
func TestARestoredCardHasTheLatestTimeThatItsManifestShows(t *testing.T) {
	ahead := time.Now().AddDate(1, 0, 0)
	for name, set := range map[string]func(*Manifest){
		"the backup":       func(m *Manifest) { m.Began = ahead },
		"a restore":        func(m *Manifest) { m.Restored = ahead.UnixMilli() },
		"an accepted loss": func(m *Manifest) { m.Dated = uint64(ahead.UnixMilli()) },
	} {
		m := manifestOf("a")
		set(&m)
		if card, err := m.card(Target{}); err != nil || card.Restored != ahead.UnixMilli() {
			t.Errorf("%s was at %d, and the card says %d: %v", name, ahead.UnixMilli(), card.Restored, err)
		}
	}
}

func TestARestoreThatIsCutShortCanBeRepeated(t *testing.T) {
	m, dir := smallBackup(t)
	own := stamp.Stamp{Origin: m.Origin()}
	write := func(name string) func(string) error {
		return func(data string) error {
			return errors.Join(os.MkdirAll(filepath.Dir(filepath.Join(data, name)), 0o700), os.WriteFile(filepath.Join(data, name), []byte("torn"), 0o600))
		}
	}
	steps := []func(data string) error{
		write("restoring.new"), write("restoring"), write("store-0/STAMP.new"),
		func(data string) error { return own.Replace(shardDir(data, 0)) },
		write("store-0/records"), write("cluster.json.new"), write("cluster.json"),
	}
	var target Target
	for last := range steps {
		target = Target{Data: t.TempDir(), Self: "a"}
		for _, step := range steps[:last+1] {
			must(t, step(target.Data))
		}
		must(t, Restore(t.Context(), dir, m, target))
		if card, err := datadir.ReadCard(target.Data); err != nil || card.Origin != m.Origin() {
			t.Fatalf("after step %d the card is %+v: %v", last, card, err)
		}
	}

	t.Log("but it clears no disk that has been mounted there since")
	must(t, write("restoring")(target.Data))
	must(t, own.Of("real").Replace(shardDir(target.Data, 0)))
	before, _ := filesIn(target.Data)
	err := Restore(t.Context(), dir, m, target)
	if after, _ := filesIn(target.Data); err == nil || !slices.Equal(before, after) {
		t.Errorf("a cluster's disk had %v, and has %v: %v", before, after, err)
	}
}

// A slowDisk turns two writes in three away.
type slowDisk struct {
	store.Store
	writes atomic.Int64
}

func (d *slowDisk) Write(ctx context.Context, c store.Claim, b store.Batch) error {
	if d.writes.Add(1)%3 != 0 {
		return diskstore.ErrBehind
	}
	return d.Store.Write(ctx, c, b)
}

// Bug QG1.
func TestARestoreWaitsForADiskThatIsBehind(t *testing.T) {
	b, begun := newBench(t), func(store.Boot) error { return nil }
	b.add()
	var plain bytes.Buffer
	want, into := golden.Must(dump.Write(&plain, b.disk, begun)), onDisk(t, nil)
	_, err := fill(t.Context(), &plain, &slowDisk{Store: into})
	if got := golden.Must(dump.Write(io.Discard, into, begun)); err != nil || got != want {
		t.Errorf("the disk has %+v, and not %+v: %v", got, want, err)
	}
}

// K106.
func TestARestoreOnOneMachineKnowsWhomToAsk(t *testing.T) {
	m := Manifest{BasePort: 13000, Shards: []Shard{{Host: "a"}, {Host: "b"}, {Host: "a"}}, checksum: strings.Repeat("0", 64)}
	card, err := m.card(Target{Self: "localhost", BasePort: 12000})
	if want := []string{"a:13000", "b:13000"}; err != nil || !slices.Equal(card.OriginControls, want) {
		t.Errorf("its founding would ask %v, and not %v (%v)", card.OriginControls, want, err)
	}
}

// K201.
func TestARestoreKnowsWhenItsOriginsPortIsUnknown(t *testing.T) {
	for _, tc := range []struct {
		basePort int
		hosts    [2]string
		unplaced bool
	}{{13000, [2]string{"a", "b"}, false}, {0, [2]string{"a", "b"}, true}, {0, [2]string{"a", "a"}, true}} {
		m := Manifest{BasePort: tc.basePort, Shards: []Shard{{Host: tc.hosts[0]}, {Host: tc.hosts[1]}}, checksum: strings.Repeat("0", 64)}
		if card, err := m.card(Target{Self: "localhost", BasePort: 12000}); err != nil || card.OriginUnplaced != tc.unplaced {
			t.Errorf("%+v gives %v, %v", tc, card.OriginUnplaced, err)
		}
	}
}

// Bug BF11.
func TestARestoreSparesTheFilesOfAWaitingUp(t *testing.T) {
	m, dir := smallBackup(t)
	data := t.TempDir()
	held := golden.Must(datadir.Lock(data))
	defer held.Unlock()
	for _, name := range []string{datadir.CAFile, datadir.MachinesFile, datadir.SecretFile, datadir.UptimeFile} {
		must(t, held.Write(name, nil))
	}
	must(t, Restore(t.Context(), dir, m, Target{Data: data, Self: "a", Held: held}))
}
