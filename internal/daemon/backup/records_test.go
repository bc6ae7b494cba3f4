package backup

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/loop/task"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/members"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/internal/shard/dump"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/diskstore"
	"github.com/ferrybook/mayfly/store/memstore"
)

func TestARouteIsJudgedByItsDumps(t *testing.T) {
	g, shards := group.Group{Name: "g", Shards: []int{0, 1, 2, 3, 4}}, memstore.NewShards(5)
	inventories, _ := records.Inspect(t.Context(), shards, g)
	records.Create(t.Context(), shards, inventories...)
	lost := func(key string) []store.Item { return []store.Item{{Key: []byte(key), Value: []byte(store.LostValue)}} }

	// Each letter is a shard: whole, down, empty, or with a lost table or a lost value of the log.
	for conditions, want := range map[string]bool{
		"wwwww": false, "ddwww": false, "tlwww": false, "eewww": false,
		"ddeww": true, "ddlww": true, "ddtww": true, "ttttt": true,
	} {
		m, dumps := manifestOf("a b c d e"), make([]dumpRecords, 5)
		for i, n := range g.Nodes() {
			page, _ := shards[i].Load().Read(t.Context(), store.Query{Partition: g.Partition(n)})
			items := page.Items
			switch conditions[i] {
			case 'd':
				m.Shards[i].Down, m.Shards[i].Dump, items = true, nil, nil
			case 'e':
				items = nil
			case 't':
				items = append(lost("p"), items...)
			case 'l':
				items = append(lost("w"), items...)
			}
			dumps[i] = dumpRecords{}
			for _, it := range items {
				dumps[i].note(g.Partition(n), it)
			}
		}
		if got := m.stopped(g, dumps); got != want {
			t.Errorf("%s: stopped is %v", conditions, got)
		}
	}
}

// An older program judged the running cluster and not the dumps, so its manifest may list no loss.
func TestACheckDoesNotTakeTheManifestsWord(t *testing.T) {
	g := group.Group{Name: "g", ID: 1, Number: 1, Shards: []int{0, 1, 2, 3, 4}}
	for empty, whole := range map[int]bool{2: true, 3: false} {
		m, dir, shards := manifestOf("a b c d e"), t.TempDir(), memstore.NewShards(5)
		inventories, _ := records.Inspect(t.Context(), shards, group.Catalog, g)
		inventories[1].Records = inventories[1].Records[empty:]
		records.Create(t.Context(), shards, inventories...)
		must(t, catalog.NewCopies(shards).Save(t.Context(), catalog.Snapshot{Catalog: group.Catalog.ID, List: catalog.ListOf(catalog.Entry{Group: g, Stage: catalog.Live, Revision: 1})}))
		for n := range shards {
			var plain bytes.Buffer
			node := group.Node(n + 1)
			summary, err := dump.Write(&plain, onDisk(t, shards[n].Load(), catalog.CopyPartition, group.Catalog.Partition(node), g.Partition(node)), func(store.Boot) error { return nil })
			must(t, err)
			m.Shards[n].Dump = &summary
			must(t, os.WriteFile(dumpPath(dir, n), zstd.EncodeTo(nil, plain.Bytes()), 0o600))
		}
		manifest, err := m.encode()
		must(t, err)
		must(t, os.WriteFile(filepath.Join(dir, ManifestFile), manifest, 0o600))

		if m, err := Check(t.Context(), dir); (err == nil) != whole || slices.Equal(m.Lost, []string{"g"}) == whole {
			t.Errorf("with %d empty records, it has lost %v: %v", empty, m.Lost, err)
		}
	}
}

// onDisk copies some partitions to a store that can be dumped.
func onDisk(t *testing.T, from store.Store, partitions ...string) *diskstore.Store {
	st, err := diskstore.Open(t.TempDir())
	must(t, err)
	t.Cleanup(func() { st.Close() })
	for _, name := range partitions {
		page, err := from.Read(t.Context(), store.Query{Partition: name})
		must(t, err)
		claim, err := st.Claim(t.Context(), store.Bid{Partition: name, Incarnation: 1})
		must(t, err)
		must(t, st.Write(t.Context(), claim, store.Batch{Puts: page.Items}))
	}
	return st
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// lastIsSlow delays the reads of the last shard, by far less than the store's timeout.
type lastIsSlow struct{ memstore.Shards }

func (s lastIsSlow) Read(shard int, q store.Query, done func(store.Page, error)) {
	if shard == s.Count()-1 {
		time.AfterFunc(400*time.Millisecond, func() { s.Shards.Read(shard, q, done) })
		return
	}
	s.Shards.Read(shard, q, done)
}

func TestEveryShardThatIsCopiedIsAskedForItsRoutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, shards := manifestOf("a b c d e"), memstore.NewShards(5)
		route := catalog.Entry{Group: group.Group{Name: "g", ID: 1, Number: 1, Shards: []int{4}}, Stage: catalog.Live, Revision: 1}
		if err := catalog.NewCopies(shards[4:]).Save(t.Context(), catalog.Snapshot{Catalog: group.Catalog.ID, List: catalog.ListOf(route)}); err != nil {
			t.Fatal(err)
		}
		if entries, err := m.listRoutes(t.Context(), lastIsSlow{shards}); len(entries) != 1 {
			t.Errorf("with a slow shard it lists %v (%v)", entries, err)
		}
		shards[4].Store(nil)
		if _, err := m.listRoutes(t.Context(), shards); err == nil {
			t.Error("it did without a shard that is being copied")
		}
		m.Shards[4].Down = true
		if _, err := m.listRoutes(t.Context(), shards); err != nil {
			t.Errorf("with a shard that is left out: %v", err)
		}
	})
}

// A dead machine holds up a backup for ten seconds after the other dumps have begun, and the healing may end meanwhile.
func TestADeadShardIsRetiredOnlyIfTheDumpsDoWithoutIt(t *testing.T) {
	before, coming := group.Group{Name: "g", ID: 1, Number: 1, Shards: []int{1, 2, 3, 4, 5}}, group.Record{Node: 5, Shard: 0, Born: 1}
	after, listed := before.With(coming), []members.Shard{5: {Dead: true}}
	for _, c := range []struct {
		dumped            string
		in                group.Group
		prepared, retired bool
	}{{"before the move", before, false, false}, {"before the rejoin", after, true, false}, {"afterwards", after, false, true}} {
		m, dumps, shards := manifestOf("a b c d e f"), make([]dumpRecords, 6), memstore.NewShards(6)
		read := func(shard int, partition string) store.Page {
			page, err := shards[shard].Load().Read(t.Context(), store.Query{Partition: partition})
			must(t, err)
			return page
		}
		inventories, _ := records.Inspect(t.Context(), shards, before)
		records.Create(t.Context(), shards, inventories...)
		if c.prepared {
			task.Run(t.Context(), func(ctx context.Context, p *task.Pool) {
				if _, err := records.NewCopier(p.Loop, 0).Prepare(ctx, shards, before, coming, read(0, "any").Boot); err != nil {
					t.Error(err)
				}
			})
		}
		entry := catalog.Entry{Group: c.in, Stage: catalog.Live, Revision: 1, Planned: 1}
		must(t, catalog.NewCopies(shards).Save(t.Context(), catalog.Snapshot{Catalog: group.Catalog.ID, List: catalog.ListOf(entry)}))
		dumps[0], m.Shards[5].Down = dumpRecords{}, true
		for _, partition := range []string{catalog.CopyPartition, after.Partition(5)} {
			for _, it := range read(0, partition).Items {
				dumps[0].note(partition, it)
			}
		}
		if m.retireHealed(listed, []group.Group{after}, dumps); (m.Shards[5].Host == "") != c.retired {
			t.Errorf("with dumps from %s, the dead shard's host is %q", c.dumped, m.Shards[5].Host)
		}
	}
}
