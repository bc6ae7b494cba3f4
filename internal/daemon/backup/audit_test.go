package backup

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrybook/mayfly/internal/loop"
	noderecord "github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/internal/shard/dump"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
)

// direct lets a log write to a store.
type direct struct {
	store.Shards
	to   store.Store
	loop *loop.Loop
}

func (d direct) Write(_ int, c store.Claim, b store.Batch, done func(error)) {
	err := d.to.Write(context.Background(), c, b)
	d.loop.Defer(func() { done(err) })
}

// Bug XG4. The disk has kept faithfully what it was given, and the newest value is sound.
func TestASpoiltRecordCountsInEveryBackupUntilItIsMended(t *testing.T) {
	g := group.Group{Name: "g", ID: 1, Shards: []int{0}}
	for name, spoil := range map[string]func(store.Item) store.Batch{
		"changed": func(it store.Item) store.Batch {
			return store.Batch{Puts: []store.Item{{Key: it.Key, Value: bytes.Replace(it.Value, []byte("alice"), []byte("Alice"), 1)}}}
		},
		"missing": func(it store.Item) store.Batch { return store.Batch{Deletes: [][]byte{it.Key}} },
	} {
		disk, l := onDisk(t, nil), loop.New(1)
		claim := golden.Must(disk.Claim(t.Context(), store.Bid{Partition: g.Partition(1), Incarnation: 1}))
		log := wal.Open(&noderecord.Access{Loop: l, Shards: direct{to: disk, loop: l}, Group: g, Self: 1, Claim: claim, Meter: new(mail.Meter)}, wal.Record{}, func() {})
		turn := func(f func()) { l.Turn(l.Now()+store.Timeout, 0, f) }
		turn(func() { log.Join(wal.Provisioned, 1) })
		for i := range uint64(4) {
			turn(func() { log.Append(i+1, wal.Entry{Term: 1, Data: []byte("alice")}) })
		}
		items := golden.Must(disk.Read(t.Context(), store.Query{Partition: claim.Partition})).Items
		must(t, disk.Write(t.Context(), claim, spoil(items[2])))

		var outline bytes.Buffer
		next := func() (stopped, partial bool) {
			var sent bytes.Buffer
			m, judge := manifestOf("a"), &auditor{all: dumpRecords{}}
			golden.Must(dump.WriteChanges(&sent, disk, &outline, claim.Boot, func(store.Boot) error { return nil }, func() {}))
			outline.Reset()
			golden.Must(dump.Outline(&outline, &sent, records.Family, judge))
			return m.stopped(g, []dumpRecords{judge.all}), judge.partial
		}
		for backup := range 3 {
			if stopped, _ := next(); !stopped {
				t.Errorf("with a value %s, backup %d passes for whole", name, backup)
			}
		}
		must(t, disk.Write(t.Context(), claim, store.Batch{Puts: items[2:3]}))
		next()
		if stopped, partial := next(); stopped || !partial {
			t.Errorf("after a value was %s and mended, it is stopped: %v, and has only changes: %v", name, stopped, partial)
		}
	}
}

func TestNoBackupRestsOnOneThatWasNotAudited(t *testing.T) {
	b := newBench(t)
	b.add()
	path := filepath.Join(b.dir(0), ManifestFile)
	must(t, os.WriteFile(path, bytes.Replace(golden.Must(os.ReadFile(path)), fmt.Append(nil, `"format": `, format), []byte(`"format": 3`), 1), 0o600))
	b.add()
	b.add()
	if n := b.copies(0); n != 2 {
		t.Errorf("the first table has been copied %d times", n)
	}
}
