package witness

import (
	"errors"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/rollback"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

func TestWhatACensusFinds(t *testing.T) {
	own := Run{Boot: 1, Count: 10}
	for name, c := range map[string]struct {
		known recollection
		want  uint64
	}{
		"it lags":                          {recollection{History{{Boot: 1, Count: 9}}, true}, 0},
		"it has not heard of the run":      {recollection{History{{Boot: 7, Count: 5}}, true}, 0},
		"it has seen the run go on":        {recollection{History{{Boot: 1, Count: 12}}, false}, 12},
		"it has seen a later run":          {recollection{History{{Boot: 1, Count: 10, Ended: true}, {Boot: 2, Count: 11}}, true}, laterRun},
		"a later run has yet to count":     {recollection{History{{Boot: 1, Count: 10, Ended: true}, {Boot: 2}}, true}, 0},
		"it has seen a count taken twice":  {recollection{History{{Boot: 1, Count: 8}, {Boot: ^own.Boot, Count: 8}}, true}, laterRun},
		"its folder has been in a trial's": {recollection{History{{Boot: 1, Count: 3, Ended: true}, {Boot: 2, Count: 50}}, false}, 0},
	} {
		if got := c.known.furthest(own); got != c.want {
			t.Errorf("%s: it finds %d, want %d", name, got, c.want)
		}
	}
}

func TestAShardThatHasBeenReplacedPutsNoSuccessorBehind(t *testing.T) {
	successor := History{{Boot: 1, Count: 5, Step: 7, Ended: true}, {Boot: 2, Count: 6}}
	m := NewMirror(Config{}, report{0: successor})
	if m.meetAll([]rollback.Standing{{Run: 1, Count: 5, Mark: rollback.Mark{Step: 8}, Follows: []rollback.Mark{{Step: 7}}}}); m.hear(report{0: successor}) != nil {
		t.Error("its successor is behind")
	}
}

// withCensus undoes withoutCensus.
func (r *running) withCensus() *running {
	r.lookout.wire = r.lookout.wire.(withoutCensus).promptWire
	return r
}

// Bug N4. Nobody whom the shard asks itself has heard of what came after the snapshot.
func TestACensusHearsABystanderAtItsUsualPace(t *testing.T) {
	t.Parallel()
	for _, third := range []int{10, 11} { // the second has relays, once the first census has chosen them
		s := newLargeOf(t, third)
		r := s.own.run(newVolume(t))
		s.mustPass(r, 1)
		r.eventuallyAnswers("at first")
		s.bystander().mirror.Load().hear(report{r.cfg.Number: r.history.Advance(nil, true)})
		if r.lease.Renew(time.Now()); r.answers() {
			t.Errorf("an old disk serves, on %d machines", len(s.all))
		}
	}
	s := newLarge(t)
	if s.goBackUnseen(s.but(s.bystander())...).withCensus().answers() {
		t.Error("an old disk serves")
	}
}

// Bugs N3 and N4. Every other machine loses the shard's last moment, with no count in it.
func TestABystanderKnowsOfTheStepsInACensus(t *testing.T) {
	t.Parallel()
	s, disk := newLarge(t), newVolume(t)
	r := s.own.run(disk)
	s.mustPass(r, 1)
	r.lookout.asker.Committed(rollback.Mark{Step: 90, Tag: 1})
	r.eventuallyAnswers("at step 90")
	for _, m := range s.but(s.bystander()) {
		m.mirror.Store(NewMirror(m.cfg, report{r.cfg.Number: r.history}))
	}
	r.lookout = newLookout(r.disk)
	s.own.connect(r.lookout)
	s.mustPass(r, 1)
	if r.lookout.asker.Committed(rollback.Mark{Step: 89, Tag: 1}); r.answers() {
		t.Error("an old disk serves")
	}
	s.own.mustJudge(disk.copy()).mustBeLost()
}

// What is left of bug A38. Only an `up` takes a census.
func TestACensusIsTakenWhileEveryUpOfTheCircleHangs(t *testing.T) {
	t.Parallel()
	s := newLarge(t)
	r := s.own.run(newVolume(t))
	r.eventuallyAnswers("at first")
	for _, m := range s.but(s.rest...) {
		m.freeze()
	}
	r.demand.Calls++
	err := errors.New("a call still waits")
	for began := time.Now(); time.Since(began) < 5*time.Second && err != nil; time.Sleep(10 * time.Millisecond) {
		if r.turn(); r.grant.Calls == r.demand.Calls {
			err = nil
		}
	}
	knownissue.Expect(t, "A38", "a call still waits", err)
}
