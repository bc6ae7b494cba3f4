package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/shard/dump"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

func TestFormatOfTheManifest(t *testing.T) {
	g := golden.Open(t, "manifest")
	g.Unwritten("backup.Manifest.checksum", "backup.Manifest.format", "backup.Manifest.Dated")
	g.Pin("the files", golden.Table{{ManifestFile, dumpPath("", 3)}}.Bytes())
	format := golden.Format[Manifest]{
		Encode: func(m Manifest) []byte { return golden.Must(m.encode()) },
		Decode: func(sample []byte) (Manifest, error) {
			dir := t.TempDir()
			if err := os.WriteFile(filepath.Join(dir, ManifestFile), sample, 0o600); err != nil {
				t.Fatal(err)
			}
			m, err := ReadManifest(t.Context(), dir)
			m.checksum, m.format = "", 0
			return m, err
		},
	}
	format.Reads(g, "one without a shard", Manifest{Shards: []Shard{{Host: "host-1", Store: "disk", Down: true}}})
	format.Reads(g, "one of a restored cluster", Manifest{Restored: 1_800_000_000_000})
	format.Reads(g, "one that shows an event", Manifest{Dated: 1_800_000_000_000})
	whole := Manifest{
		Cluster: "cluster", Began: time.Date(2027, 1, 4, 20, 30, 0, 0, time.UTC), Replicas: 5, NodesPerWorker: 20,
		Lost: []string{"route-7"},
		Shards: []Shard{
			{Host: "host-1", Store: "disk", Dump: &dump.Summary{Partitions: 2, Items: 30, Bytes: 400, SHA256: "0a0b"}},
			{Host: "host-2", Store: "postgres"},
		},
	}
	format.Reads(g, "backup.json", whole)
	whole.Restored, whole.Shards[1].Down = 1_800_000_000_000, true
	format.Reads(g, "backup.json, format 3", whole)
	format.Reads(g, "backup.json, format 4", whole)
	inSeries := Manifest{Name: "00000002-20270104T203000Z", Shards: []Shard{{Dump: &dump.Summary{Items: 1}, Boot: 1<<63 + 1, Outline: "0c0d"}}}
	format.Reads(g, "one of a series", inSeries)
	format.Reads(g, "one of a series, format 4", inSeries)
	format.Reads(g, "one with a retention", Manifest{Retention: time.Hour})
	format.Reads(g, "one with no pause of forks", Manifest{ForksUnpaused: true})
	format.Reads(g, "one with zones", Manifest{Shards: []Shard{{Host: "host-1", Zone: "north", Store: "disk"}}})
	whole.Retention, whole.ForksUnpaused, whole.Shards[0].Zone = time.Hour, true, "north"
	format.Reads(g, "backup.json, format 5", whole)
	format.Reads(g, "one of databases on several machines", Manifest{BasePort: 12000, Shards: []Shard{{Host: "host-1", Store: "postgres", Dump: &dump.Summary{Items: 1}}}})
	format.Reads(g, "one with a dead machine on a table", Manifest{Shards: []Shard{{Host: "host-1", Store: "dynamodb", Dead: true}}})
	format.Reads(g, "one of a series, format 5", inSeries)
	whole.BasePort, whole.Landmarks, whole.Shards[1].Dead = 12000, "/state/mayfly", true
	format.Pin(g, "backup.json, format 6", whole)
	format.Pin(g, "one of a series, format 6", inSeries)
	golden.Format[index]{Encode: index.encode, Decode: decodeIndex}.Pin(g, "the index of a series in a bucket", index{
		Nonce: "nonce", Last: "00000002-20270104T203000Z", Taking: "00000002-20270104T203000Z", Published: []string{"00000001-20270104T202930Z"},
		Holders: map[string]holder{"id": {Lock: readingFile, Shared: true, Beat: 3}},
	})
	golden.Format[index]{Encode: index.encode, Decode: decodeIndex}.Pin(g, "an index while a dump is replaced", index{
		Nonce: "nonce", Holders: map[string]holder{"id": {Lock: readingFile, Alongside: true}},
	})
	g.Pin("the files of a series", golden.Table{{seriesFile, outlinePath("", 3)}}.Bytes())
	golden.Format[label]{Encode: label.encode, Decode: func(sample []byte) (label, error) { return readLabel(bytes.NewReader(sample)) }}.
		Pin(g, "a dump's label", label{"cluster", "00000002-20270104T203000Z", 3, "00000001-20270104T202930Z"})
}
