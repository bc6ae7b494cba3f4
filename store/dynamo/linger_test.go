package dynamo

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
	"github.com/ferrybook/mayfly/store"
)

// The rows are what a backup has of old writes, if it copies the head after more have come.
func TestTheLastWritesOfAQuietPartitionReachTheirRows(t *testing.T) {
	_, process := start(t)
	s := process()
	s.linger = lingerTime
	c := claim(t, s, "p", 1)
	for _, key := range []string{"first", "second"} {
		if err := s.Write(t.Context(), c, store.Batch{Puts: []store.Item{{Key: []byte(key), Value: []byte("sold")}}}); err != nil {
			t.Fatal(err)
		}
		for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
			rows, err := s.table.next(t.Context(), &scan{Query: store.Query{Partition: "p"}}, 0)
			if string(rows[key].inline) == "sold" {
				break
			}
			if time.Since(began) > 30*time.Second {
				t.Fatalf("%s is still only in the head (%v)", key, err)
			}
		}
	}
}

// The copy has the log's row from after its deletion, and all else from before the snapshot.
func TestACopyWithSkewHasALogOrTheSnapshotThatReplacedIt(t *testing.T) {
	cloud, process := start(t)
	s := process()
	c := claim(t, s, "p", 1)
	write := func(put, deleted string) golden.Table {
		golden.Must(0, s.Write(t.Context(), c, store.Batch{Puts: []store.Item{{Key: []byte(put), Value: []byte("sold")}}, Deletes: [][]byte{[]byte(deleted)}}))
		return golden.ParseTable(dumpTable(t, s))
	}
	write("log", "none")
	early, late := write("other", "none"), write("snapshot", "log")
	isLog := func(row []string) bool { return slices.Contains(row, rowKey("log")) }
	mixed := append(slices.DeleteFunc(early, isLog), slices.DeleteFunc(late, func(row []string) bool { return !isLog(row) })...)

	_, url := cloud.NewStore(t)
	restored := open(t, url)
	loadTable(t, restored, mixed.Bytes())
	golden.Must(0, restored.Undelete(t.Context(), claim(t, restored, "p", 2)))
	var err error
	if len(golden.Must(restored.Read(t.Context(), store.Query{Partition: "p"})).Items) < 2 {
		err = errors.New("the copy has neither")
	}
	knownissue.Expect(t, "TK2", "has neither", err)
}
