package pebblestore

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrybook/mayfly/internal/golden"
	"github.com/ferrybook/mayfly/store/storetest"
)

// This pins our keys and values. Pebble's own files are in the data folder of e2e.
func TestFormatOfTheLayout(t *testing.T) {
	g := golden.Open(t, "layout")
	written := mustOpen(t, "shard", vfs.NewMem())
	defer written.Close()
	storetest.WriteSample(t, written)
	var layout golden.Table
	it := golden.Must(written.db.NewIter(nil))
	defer it.Close()
	for it.First(); it.Valid(); it.Next() {
		layout.Add(it.Key(), it.Value())
	}
	sample := g.Pin("keys and values", layout.Bytes())
	// Opening a folder raises it to this version, which an older Pebble may not read.
	g.Pin("Pebble's format", []byte(written.db.FormatMajorVersion().String()))

	fs := vfs.NewMem()
	loaded := mustOpen(t, "shard", fs)
	var err error
	for _, row := range golden.ParseTable(sample) {
		err = errors.Join(err, loaded.db.Set([]byte(row[0]), []byte(row[1]), pebble.Sync))
	}
	if err := errors.Join(err, loaded.Close()); err != nil {
		t.Fatal(err)
	}
	read := mustOpen(t, "shard", fs)
	defer read.Close()
	storetest.CheckSample(t, read)
}
