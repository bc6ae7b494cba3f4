package diskstore

import (
	"bytes"
	"maps"
	"slices"
	"strconv"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/storetest"
)

// The sample has a row for each page of each file, without the zeros at its end.
func TestFormatOfTheFiles(t *testing.T) {
	g := golden.Open(t, "files")
	g.Cover(deleteOp, inlineOp, referenceOp)
	bulky := store.Batch{Puts: []store.Item{{Key: []byte("table-1"), Value: []byte("one piece of it")}, {Key: []byte("table-2"), Value: bytes.Repeat([]byte("and another "), 3)}}}

	d, z := newDisk(), tinySizes
	z.bulk = bulky.Size()
	s := newStore(d, z)
	check(t, s.create(0xb1b2b3b4b5b6b7b8))
	check(t, s.closeFiles())
	s, err := open(d, z)
	check(t, err)
	claim := mustClaim(t, s, "tables")
	check(t, s.Write(t.Context(), claim, bulky))
	s.checkpoint()
	storetest.WriteSample(t, s)
	check(t, s.Write(t.Context(), claim, bulky))
	check(t, s.Close())
	var pages golden.Table
	for _, name := range slices.Sorted(maps.Keys(d.names)) {
		for page := range slices.Chunk(d.names[name].cached, pageSize) {
			pages.Add(name, strconv.Itoa(len(page)), bytes.TrimRight(page, "\x00"))
		}
	}
	checkPages(t, g.Recall("pages", nil), bulky)
	checkPages(t, g.Pin("pages with hashed frames", pages.Bytes()), bulky)
}

func checkPages(t *testing.T, sample []byte, bulky store.Batch) {
	d := newDisk()
	files := map[string][]byte{}
	for _, row := range golden.ParseTable(sample) {
		files[row[0]] = append(files[row[0]], resize([]byte(row[2]), golden.Must(strconv.Atoi(row[1])))...)
	}
	for name, data := range files {
		d.names[name] = newInode(data)
	}
	s := mustOpen(t, d)
	defer s.Close()
	storetest.CheckSample(t, s)
	page, err := s.Read(t.Context(), store.Query{Partition: "tables"})
	if err != nil || !sameItems(page.Items, bulky.Puts) {
		t.Errorf("the bulky batch reads back as %q (%v)", page.Items, err)
	}
}
