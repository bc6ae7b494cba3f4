package sim

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

func TestAQuietWorkerProvesReadsByThreeFollowersThatAnswer(t *testing.T) {
	for _, stopped := range []group.Node{B, C, D, E} {
		play(t, func(s *stage) {
			s.share(A)
			s.openSailing()
			asked := 0
			s.bar(func(p *packet) bool {
				if signals(mail.SignalProve)(p) {
					asked++
				}
				return false
			})
			read := func(times int) (questions int) {
				t.Helper()
				asked = 0
				for range times {
					began := s.now
					s.must("the seats are read", s.ask(0, "s1", readSeats))
					if took := s.now - began; took > 20*ms {
						t.Fatalf("a read took %v", took)
					}
					s.wait(5 * ms)
				}
				return asked
			}
			if n := read(1); n != 4 {
				t.Errorf("a worker that is nearly idle asked %d", n)
			}
			read(400)
			if n := read(10); n != 30 {
				t.Errorf("ten reads took %d questions", n)
			}
			s.current[stopped].pause(false)
			read(3)
			s.current[B+(stopped-B+1)%4].pause(false)
			// Two that are asked may have stopped together. One read then waits until the rest are asked.
			began := s.now
			if s.must("the seats are read", s.ask(0, "s1", readSeats)); s.now-began > 200*ms {
				t.Errorf("the first read without two followers took %v", s.now-began)
			}
			read(3)
		})
	}
}
