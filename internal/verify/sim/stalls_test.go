package sim

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/mail"
)

func TestSeedsWithStalledMailboxes(t *testing.T) {
	opt := options()
	opt.Stalls = true
	tally := Sweep(t.Context(), Range{1, int(max(scaled(defaultSeeds/20), 4))}, runtime.GOMAXPROCS(0), opt, func(seed uint64, r Result) {
		if f := r.Failure; f != nil {
			t.Errorf("%s\nseed %d, with stalled mailboxes", verdict(f), seed)
		}
	})
	if tally.Paths[mailboxStalled].Times == 0 {
		t.Error("no mailbox was stalled")
	}
}

// atFullScale replaces the workers with ones that keep their entries in the log for as long as real ones do.
func (s *stage) atFullScale() {
	s.plan.scale = 1
	for _, n := range s.r.Nodes() {
		s.recycle(n)
	}
}

// B misses an entry, and the rest of its mail is late. That ends with entries which A's worker never stored. They
// wait for the gap to be filled, and A's successor fills it, with an append that has no room for more.
func TestAnEarlyAppendOfAnOldTermCommitsNothing(t *testing.T) {
	for _, unstored := range []int{2, 3, 4} {
		t.Run(fmt.Sprint(unstored), func(t *testing.T) {
			play(t, func(s *stage) {
				appends, large := raft(mail.MsgApp), hold
				large.Details = strings.Repeat("x", 70<<10)
				s.atFullScale()
				s.bar(tables)
				a, b := s.elect(A), s.current[B]
				s.must("a sailing is opened", s.ask(0, "s1", open))
				s.wait(20 * ms)

				lost := s.bar(from(a), to(b), appends)
				s.must("a large write is saved without B", s.ask(0, "s1", large))
				lost.drop()
				late := s.bar(from(a), to(b), appends)
				s.must("and a second", s.ask(0, "s1", large))
				s.wait(20 * ms)

				unwritten, unsent := s.bar(from(a), writes), s.bar(from(a), not(to(b)), appends)
				for range unstored {
					s.ask(0, "s1", hold)
					s.wait(20 * ms)
				}
				a.kill()
				unwritten.drop()
				unsent.drop()

				s.bar(s.through(0))
				next := s.start(A)
				toB := s.bar(from(next), to(b))
				s.wait(50 * ms)
				s.elect(A)
				s.wait(50 * ms)
				s.bar(from(next), to(s.current[D], s.current[E]), appends)
				sold := s.ask(1, "s1", hold)
				s.wait(600 * ms)
				late.lift()
				s.wait(2 * ms)
				toB.lift()
				s.must("B catches up, and the hold is saved", sold)
			})
		})
	}
}
