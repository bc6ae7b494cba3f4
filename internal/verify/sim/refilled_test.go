package sim

import (
	"fmt"
	"testing"
	"time"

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

// The disk goes back under a live worker, which rejoins before even its mark of the loss is stored.
func TestANodeIsNotShownAsRefilledBeforeItsMarkIsStored(t *testing.T) {
	var err error
	play(t, func(s *stage) {
		old := s.disksOfAnEarlierEpoch(C)
		s.wait(20 * time.Second)
		s.openSailing()
		slow := s.bar(from(s.current[C]), puts, func(p *packet) bool { return p.call.batch.Puts[0].Key[0] == logPrefix })
		s.failOver(old)
		s.must("it recovers", func() bool { return s.role[C] == mail.Recovering })
		if s.try(func() bool { return s.role[C] != mail.Recovering }) && !s.trusted(C)() {
			err = fmt.Errorf("the node says that it is a %s, and its disk has no record to trust", s.role[C])
		}
		slow.lift()
	})
	if err != nil {
		t.Error(err)
	}
}
