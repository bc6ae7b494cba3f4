package dynamo

import (
	"errors"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/golden"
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
	writerIn(resumed).marks = marks{writerIn(s).marks.serial, slices.Clone(writerIn(s).marks.tried)}
	golden.Must(0, put(s, "a sale"))
	s.Close()

	writerIn(resumed).head = &image
	for name, s := range map[string]*Store{"a resumed function": resumed, "a shard's next process": process()} {
		if err := s.Write(t.Context(), c, store.Batch{}); !errors.Is(err, store.ErrRestarted) {
			t.Errorf("the probe of %s gets %v", name, err)
		}
		if err := put(s, "other bytes"); !errors.Is(err, store.ErrRestarted) {
			t.Errorf("the write of %s gets %v", name, err)
		}
	}
	if value := golden.Must(process().Read(t.Context(), store.Query{Partition: "p"})).Items[0].Value; string(value) != "a sale" {
		t.Errorf("the sale is overwritten with %s", value)
	}
	c = claim(t, resumed, "p", 2)
	golden.Must(0, put(resumed, "under a new claim"))
}

// A node sends its bid again while it has no answer, so an image of its memory may hold a copy.
func TestALateCopyOfABidLetsNoResumedFunctionWrite(t *testing.T) {
	_, process := start(t)
	s, resumed := process(), process()
	bid, deletion := store.Bid{Partition: "p", Incarnation: 1, Token: 7}, store.Batch{Deletes: [][]byte{[]byte("k")}}
	golden.Must(resumed.Claim(t.Context(), bid))
	golden.Must(0, s.Write(t.Context(), golden.Must(s.Claim(t.Context(), bid)), deletion))
	if err := resumed.Write(t.Context(), golden.Must(resumed.Claim(t.Context(), bid)), deletion); !errors.Is(err, store.ErrRestarted) {
		t.Errorf("its write gets %v", err)
	}
}

// An eraser has the last incarnation, and so can only repeat its bid.
func TestABidThatIsRepeatedAtAnotherStoreMayWrite(t *testing.T) {
	_, process := start(t)
	first, second := process(), process()
	for i, s := range []*Store{first, second, second, first} {
		c := claim(t, s, "p", store.LastIncarnation)
		if i == 2 && !errors.Is(first.Write(t.Context(), c, store.Batch{Deletes: [][]byte{[]byte("late")}}), store.ErrRestarted) {
			t.Error("the first store writes on without a bid")
		}
		if err := s.Write(t.Context(), c, store.Batch{Deletes: [][]byte{[]byte("k")}}); err != nil {
			t.Error(err)
		}
	}
}
