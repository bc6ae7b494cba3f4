package stamp

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrybook/mayfly/internal/golden"
)

func TestFormatOfStamps(t *testing.T) {
	g := golden.Open(t, "stamps")
	golden.Format[Stamp]{Encode: Stamp.encodeTwice, Decode: decode}.Pin(g, "a stamp", Stamp{Cluster: "cluster", Number: 130, Stores: 200})
	g.Pin("its file, or its partition and key", golden.Table{{File, Partition, string(key)}}.Bytes())

	dir := t.TempDir()
	if err := NoteInstance(dir, "instance"); err != nil {
		t.Fatal(err)
	}
	sample := g.Pin("the file INSTANCE", golden.Must(os.ReadFile(filepath.Join(dir, "INSTANCE"))))
	if err := os.WriteFile(filepath.Join(dir, "INSTANCE"), sample, 0o600); err != nil || LastInstance(dir) != "instance" {
		t.Errorf("it is read as %q (%v)", LastInstance(dir), err)
	}
}
