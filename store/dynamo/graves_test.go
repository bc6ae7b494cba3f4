package dynamo

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
)

func replaceKey(t *testing.T, s *Store, c store.Claim, put, deleted string) golden.Table {
	golden.Must(0, s.Write(t.Context(), c, store.Batch{Puts: []store.Item{{Key: []byte(put), Value: []byte("sold")}}, Deletes: [][]byte{[]byte(deleted)}}))
	return golden.ParseTable(dumpTable(t, s))
}

// Bug TK2. The copy has the log's row from after its deletion, and all else from before the snapshot.
func TestACopyWithSkewHasALogOrTheSnapshotThatReplacedIt(t *testing.T) {
	const counts = store.CountPrefix + "0"
	cloud, process := start(t)
	cloud.Undeletes.Store(true)
	s := process()
	replaceKey(t, s, claim(t, s, counts, 1), "count", "none")
	c := claim(t, s, "p", 1)
	replaceKey(t, s, c, "log", "none")
	early, late := replaceKey(t, s, c, "another", "none"), replaceKey(t, s, c, "snapshot", "log")
	replaceKey(t, s, c, "later", "snapshot")
	isLog := func(row []string) bool { return slices.Contains(row, rowKey("log")) }
	mixed := append(slices.DeleteFunc(early, isLog), slices.DeleteFunc(late, func(row []string) bool { return !isLog(row) })...)

	_, url := cloud.NewStore(t)
	restored := open(t, url)
	restored.bucket.name = s.bucket.name
	loadTable(t, restored, mixed.Bytes())
	found := golden.Must(restored.FindBuried(t.Context(), counts, "p"))
	c = claim(t, restored, "p", 2)
	exhumed := func() (items []string) {
		golden.Must(0, restored.Exhume(t.Context(), counts, c, func() ([]byte, error) { return nil, nil }))
		for _, it := range golden.Must(restored.Read(t.Context(), store.Query{Partition: "p"})).Items {
			items = append(items, fmt.Sprintf("%s=%s", it.Key, it.Value))
		}
		return items
	}
	if items := exhumed(); strings.Join(items, " ") != "another=sold log=sold" || !found.AtEnd {
		t.Fatalf("the copy has %s, after %+v", items, found)
	}
	if replaceKey(t, restored, c, "another", "log"); len(exhumed()) != 1 {
		t.Error("what the restore has given up comes back")
	}
}

func TestAGraveHasEveryDeletedRowAndLeavesTheBucketAtOnce(t *testing.T) {
	cloud, process := start(t)
	s := process()
	c := claim(t, s, "p", 1)
	for _, undeleted := range []bool{false, true} {
		cloud.Undeletes.Store(undeleted)
		puts, deletes := store.Batch{Deletes: [][]byte{{0}}}, store.Batch{}
		for i := range 90 {
			key := fmt.Appendf(nil, "%02d", i)
			if puts.Puts = append(puts.Puts, store.Item{Key: key, Value: key}); i%2 == 0 {
				deletes.Deletes = append(deletes.Deletes, key)
			}
		}
		golden.Must(0, s.Write(t.Context(), c, puts))
		golden.Must(0, s.Write(t.Context(), c, deletes))
		objects := golden.Must(s.bucket.list(t.Context(), "p"))
		if !undeleted && len(objects) == 0 {
			continue
		}
		if !undeleted || len(objects) != 1 {
			t.Fatalf("the bucket has %s", objects)
		}
		rows := golden.Must(s.readGrave(t.Context(), "p", grave{object: objects[0]}))
		if !slices.EqualFunc(rows, deletes.Deletes, func(row change, key []byte) bool { return row.key == string(key) && string(row.inline) == row.key }) {
			t.Errorf("the grave has %v", rows)
		}
	}
}

func TestOnlyGravesFromAboutTheBackupsTimeAreRead(t *testing.T) {
	var objects []string
	for minute := range 20 {
		for _, boot := range []store.Boot{1, 2} {
			objects = append(objects, stem(boot, 1)+fmt.Sprintf(graveName, 10*minute, 60_000*minute, 0))
		}
	}
	if graves := gravesAround(objects, 1, 95); len(graves) != 6 || graves[0].serial != 70 || graves[5].serial != 120 {
		t.Errorf("they are %+v", graves)
	}
}

// Bug TK2. The bucket refuses a grave, and then takes longer over one than any try of the deletion lasts.
func TestNoRowIsDeletedWithoutAGrave(t *testing.T) {
	cloud, process := start(t)
	cloud.Undeletes.Store(true)
	s, uploading, answer := process(), make(chan struct{}), make(chan struct{})
	var refuses atomic.Bool
	intercept(s, func(operation string, r *http.Request, pass http.RoundTripper) (*http.Response, error) {
		if operation != "" || r.Method != http.MethodPut {
			return pass.RoundTrip(r)
		}
		if refuses.Load() {
			return &http.Response{StatusCode: http.StatusForbidden, Body: http.NoBody, Request: r}, nil
		}
		select {
		case uploading <- struct{}{}:
			<-answer
		case <-answer:
		}
		return pass.RoundTrip(r)
	})
	c := claim(t, s, "p", 1)
	replaceKey(t, s, c, "log", "none")
	trim := store.Batch{Deletes: [][]byte{[]byte("log")}}
	expect := func(rows, graves int) {
		t.Helper()
		page, objects := golden.Must(s.Read(t.Context(), store.Key("p", []byte("log")))), golden.Must(s.bucket.list(t.Context(), "p"))
		if len(page.Items) != rows || len(objects) != graves {
			t.Fatalf("the log has %d rows and %d graves, want %d and %d", len(page.Items), len(objects), rows, graves)
		}
	}

	refuses.Store(true)
	for range 2 {
		err := s.Write(t.Context(), c, trim)
		if expect(1, 0); err == nil {
			t.Fatal("the deletion is confirmed")
		}
	}
	replaceKey(t, s, c, "snapshot", "none") // which needs no grave

	refuses.Store(false)
	ctx, giveUp := context.WithCancel(t.Context())
	go func() { <-uploading; giveUp() }()
	err := s.Write(ctx, c, trim)
	if close(answer); err == nil {
		t.Fatal("the deletion is confirmed before its grave")
	}
	refuses.Store(true) // so only the first try's grave can serve
	golden.Must(0, s.Write(t.Context(), c, trim))
	expect(0, 1)

	refuses.Store(false)
	replaceKey(t, s, c, "log", "none")
	golden.Must(0, s.Write(t.Context(), c, trim))
	expect(0, 2)
}
