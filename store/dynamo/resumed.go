package dynamo

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/ferrybook/mayfly/store"
)

// The fence cannot tell a process from its own earlier self, nor a shard's process from the one before it.
// So a head names the last write that it took, and nothing is written or confirmed under that
// write's claim by a store that does not remember making it.

// A mark names a write by its claim and its bytes. It is not random, since a resumed process would draw the same.
// Heads that only copy changes to rows keep their predecessor's. Those of earlier releases have none.
type mark string

func markPrefix(n store.Incarnation) string { return fmt.Sprintf("%016x", uint64(n)) }

// next returns the mark of the write that makes h.
func (m mark) next(h head) mark {
	sum := sha256.Sum256(append([]byte(m), h.encode()...))
	return mark(markPrefix(h.Incarnation) + hex.EncodeToString(sum[:8]))
}

func (m mark) isUnder(n store.Incarnation) bool { return strings.HasPrefix(string(m), markPrefix(n)) }

// marks is what a writer remembers of its writes.
type marks struct {
	serial uint64 // of the last that is known to have been taken
	tried  []mark // that one, and all since that may have been
}

// admit is [store.Fence.Admit], and also ends a claim under which another has written. Its holder may claim again.
func (s *Store) admit(h *head, c store.Claim) error {
	if err := h.Admit(s.boot, c); err != nil || !h.mark.isUnder(c.Incarnation) {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	//guard:table-takes-no-write-after-one-that-its-store-has-forgotten h.serial <= m.serial => true
	if m := &s.writerOf(c.Partition).marks; h.serial <= m.serial || slices.Contains(m.tried, h.mark) {
		return nil
	}
	return store.ErrRestarted
}

// willTry comes before a head that has a new write is sent, and taken after it has replaced the last.
func (s *Store) willTry(partition string, h *head) (taken func()) {
	h.mark = h.mark.next(*h)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writerOf(partition).marks.add(h.mark)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.writerOf(partition).marks = marks{h.serial, []mark{h.mark}}
	}
}

// adopt follows a bid that has won, and lets its bidder go on from the head's last write, which it has yet to read. But a late copy of
// a bid comes when that reading is over. One with no token is shared by all who do one repeatable job, such as an erasure.
func (s *Store) adopt(b store.Bid, last mark) {
	s.mu.Lock()
	defer s.mu.Unlock()
	w := s.writerOf(b.Partition)
	//guard:late-copy-of-a-bid-adopts-no-write b.Token == 0 => true
	if last.isUnder(b.Incarnation) && (b.Incarnation > w.granted || b.Token == 0) {
		w.marks.add(last)
	}
	w.granted = max(w.granted, b.Incarnation)
}

func (m *marks) add(write mark) {
	if !slices.Contains(m.tried, write) {
		m.tried = append(m.tried, write)
	}
}
