package dynamo

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
	"github.com/ferrybook/mayfly/store"
)

// The second store has what an image of the first one's memory would: its claim, and the head as it then was.
func TestAResumedFunctionWritesNothing(t *testing.T) {
	_, process := start(t)
	s, resumed := process(), process()
	c := claim(t, s, "p", 1)
	put := func(s *Store, value string) error {
		return s.Write(t.Context(), c, store.Batch{Puts: []store.Item{{Key: []byte("k"), Value: []byte(value)}}})
	}
	writerIn := func(s *Store) *writer {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.writerOf("p")
	}
	golden.Must(0, put(s, "a free seat"))
	image := *writerIn(s).head
	image.changes = slices.Clone(image.changes)
	golden.Must(0, put(s, "a sale"))
	s.Close()

	writerIn(resumed).head = &image
	put(resumed, "other bytes") // which should fail
	var err error
	if value := golden.Must(process().Read(t.Context(), store.Query{Partition: "p"})).Items[0].Value; string(value) != "a sale" {
		err = fmt.Errorf("the sale is overwritten with %s", value)
	}
	knownissue.Expect(t, "K180", "overwritten with other bytes", err)
}
