package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// This is the story "majority goes back under its workers", but the workers die with the
// disks. The simulator's shards do not count, so here each rollback is one within a second.
func TestAMajorityGoesBackAndItsWorkersDie(t *testing.T) {
	var err error
	if f := perform(t, func(s *stage) {
		old := s.disks(A, B, C)
		s.openOnBareMajority()
		for _, n := range s.r.Nodes() {
			s.current[n].kill()
		}
		s.failOver(old)
		for _, n := range s.r.Nodes() {
			s.start(n)
		}
		s.wait(time.Second)
	}); f != nil {
		err = f
	}
	knownissue.Expect(t, "N3", "is committed, and only", err)
}

// The power is cut, and four machines of five come back with all that they had.
func TestARestartBesideADeadShard(t *testing.T) {
	var err error
	play(t, func(s *stage) {
		s.openSailing()
		s.current[E].kill()
		dead := s.bar(s.reads(E))
		for _, n := range []group.Node{A, B, C, D} {
			s.current[n].kill()
			s.restart(n)
		}
		s.silence.drop()
		held := s.ask(0, "s1", hold)
		if !s.runFor(recovery, held) {
			err = errors.New("no answer in 5 s, though a majority is up")
		}

		// The way out is an empty machine in the dead one's place.
		dead.drop()
		s.wipe(E)
		s.must("a seat is held", held)
	})
	knownissue.Expect(t, "L3", "no answer", err)
}
