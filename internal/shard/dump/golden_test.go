package dump

import (
	"bytes"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/diskstore"
	"github.com/ferrybook/mayfly/store/memstore"
	"github.com/ferrybook/mayfly/store/storetest"
)

func TestFormatOfADump(t *testing.T) {
	shard := golden.Must(diskstore.Open(t.TempDir()))
	defer shard.Close()
	storetest.WriteSample(t, shard)
	var written bytes.Buffer
	golden.Must(Write(&written, shard, func(store.Boot) error { return nil }))
	sample := golden.Open(t, "dumps").Pin("a dump", written.Bytes())

	loaded := memstore.New()
	if _, err := Load(t.Context(), bytes.NewReader(sample), loaded); err != nil {
		t.Fatal(err)
	}
	storetest.CheckSample(t, loaded)
}
