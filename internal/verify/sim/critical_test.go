package sim

import "testing"

// A large cluster's shard asks every machine before it answers a critical call.
func TestOnlyVotesAndARejoinsReadsAreCritical(t *testing.T) {
	play(t, func(s *stage) {
		var writes, reads int
		s.bar(func(p *packet) bool {
			switch c := p.call; {
			case c == nil:
			case c.batch.Critical:
				writes++
			case c.query != nil && c.query.Critical:
				reads++
			}
			return false
		})
		if s.openSailing(); writes < 3 {
			t.Errorf("an election has %d critical writes", writes)
		}
		s.wait(100 * ms)

		writes, reads = 0, 0
		s.must("a seat is held", s.ask(0, "s1", hold))
		s.must("the seats are read", s.ask(0, "s1", readSeats))
		if writes+reads > 0 {
			t.Errorf("a booking has %d critical writes and %d reads", writes, reads)
		}

		s.wipe(B)
		if s.must("B rejoins", s.trusted(B)); reads < 3 {
			t.Errorf("a rejoin has %d critical reads", reads)
		}
	})
}
