package dynamo

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/storetest"
)

func TestFormatOfBodies(t *testing.T) {
	g := golden.Open(t, "bodies")
	g.Unwritten("dynamo.head.Fence", "dynamo.head.serial", "dynamo.head.boot", "dynamo.head.mark", "store.Fence.Incarnation", "store.Fence.Token") // attributes of their own
	spilled := cell{object: stem(0x0102030405060708, 9) + "a1a2a3a4a5a6a7a8", offset: 300, size: 4000}
	golden.Format[head]{Encode: head.encode, Decode: func(sample []byte) (h head, err error) {
		err = h.decode(sample)
		return h, err
	}}.Pin(g, "a head", head{shed: 200, changes: []change{
		{key: "small", serial: 201, cell: cell{inline: []byte("value")}}, {key: "large", serial: 202, cell: spilled}, {key: "gone", serial: 203, gone: true},
	}})
	golden.Format[cell]{Encode: cell.encode, Decode: decodeCell}.Pin(g, "a row", spilled)
	g.Pin("an object's name", []byte(folder("route-1/2")+spilled.object))
	g.Pin("a grave's name", fmt.Appendf([]byte(stem(1, 2)), graveName, 3, 4, 5))
}

// dumpTable returns each item as its attributes' names, types and values.
func dumpTable(t *testing.T, s *Store) []byte {
	var items golden.Table
	for _, it := range golden.Must(s.table.db.Scan(t.Context(), &dynamodb.ScanInput{TableName: s.table.name})).Items {
		var row []string
		for _, name := range slices.Backward(slices.Sorted(maps.Keys(it))) {
			if b, ok := it[name].(*types.AttributeValueMemberB); ok {
				row = append(row, name, "B", string(b.Value))
			} else {
				row = append(row, name, "S", it[name].(*types.AttributeValueMemberS).Value)
			}
		}
		items = append(items, row)
	}
	slices.SortFunc(items, slices.Compare)
	return items.Bytes()
}

func loadTable(t *testing.T, s *Store, sample []byte) {
	for _, row := range golden.ParseTable(sample) {
		it := item{}
		for a := range slices.Chunk(row, 3) {
			it[a[0]] = text(a[2])
			if a[1] == "B" {
				it[a[0]] = binary([]byte(a[2]))
			}
		}
		golden.Must(s.table.db.PutItem(t.Context(), &dynamodb.PutItemInput{TableName: s.table.name, Item: it}))
	}
}

func TestFormatOfTheLayout(t *testing.T) {
	cloud, process := start(t)
	g := golden.Open(t, "layout")
	wantSample := func(sample []byte) *Store {
		_, url := cloud.NewStore(t)
		s := open(t, url)
		loadTable(t, s, sample)
		storetest.CheckSample(t, s)
		return s
	}
	written := process()
	storetest.WriteSample(t, written)
	wantSample(g.Recall("all in the head", nil))
	wantSample(g.Recall("in the head, and flushed after a delete", nil))
	wantSample(g.Recall("flushed to rows that have their serials", nil))
	wantSample(g.Pin("flushed, under a head with a mark", dumpTable(t, written)))

	// One more change is in the bucket. All are copied to rows, and leave the head.
	const partition, object, content = "route-1/2", "an object", "..large.."
	h := golden.Must(written.table.head(t.Context(), partition))
	for _, next := range []step{{head: h.step(0, nil).head, copies: len(h.changes)}, h.step(0, nil).head.step(len(h.changes), nil)} {
		if err := written.table.replace(t.Context(), partition, next.head, next.head.changes[:next.copies]); err != nil {
			t.Fatal(err)
		}
	}
	large := []change{{key: "large", cell: cell{object: object, offset: 2, size: 5}}}
	if err := written.commit(t.Context(), new(writer), claim(t, written, "route-1/4", 1), large); err != nil {
		t.Fatal(err)
	}
	for _, sample := range [][]byte{g.Recall("in rows, and in the bucket", nil), g.Recall("in rows after a flush, and in the bucket", nil), g.Recall("in rows that have their serials, and in the bucket", nil),
		g.Pin("in rows and in the bucket, under heads with marks", dumpTable(t, written))} {
		read := wantSample(sample)
		golden.Must(read.bucket.s3.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: read.bucket.name, Key: new("726f7574652d312f34/" + object), Body: strings.NewReader(content),
		}))
		if page, err := read.Read(t.Context(), store.Query{Partition: "route-1/4"}); err != nil || !bytes.Equal(page.Items[0].Value, []byte("large")) {
			t.Errorf("the value in the bucket is read as %q, %v", page.Items, err)
		}
	}
}
