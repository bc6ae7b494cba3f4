package sim

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// An operator takes the next disk away once the view shows every node well.
func TestANodeIsNotShownAsRefilledBeforeItsDiskIs(t *testing.T) {
	play(t, func(s *stage) {
		s.openSailing()
		k := s.wipe(C)
		for range 30 {
			slow := s.bar(from(k), puts)
			s.wait(300 * ms)
			if s.role[C] != mail.Recovering && !s.trusted(C)() {
				t.Fatalf("the node says that it is a %s, and its disk has no record to trust", s.role[C])
			}
			slow.lift()
			if s.trusted(C)() {
				break
			}
		}
		s.must("it rejoins", s.trusted(C))
		s.wait(300 * ms)
		if s.role[C] == mail.Recovering {
			t.Fatal("the node has rejoined, and does not say so")
		}
	})
}
