package dynamo

import (
	"testing"
	"time"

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
