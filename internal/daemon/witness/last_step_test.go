package witness

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/shard/tally"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

// Bug N3. The step is told once, as it is when an answer comes in time.
func TestAnySeedThatKeepsItsFolderKnowsOfTheLastStep(t *testing.T) {
	t.Parallel()
	for kept := 1; kept < 5; kept++ {
		t.Run(fmt.Sprint("m", kept), func(t *testing.T) {
			site, disk := newSite(t, fiveAnd()...), newVolume(t)
			s := site[0].run(disk).stepping()
			old, k := disk.copy(), mark{Boot: s.history.last().Boot, Step: 9}
			golden.Must(0, site[kept].mirror.Load().remember(report{0: s.history}))
			s.steps.seat(s.lookout.given.Load().Panel)
			if !s.turns(20*time.Second, func() bool {
				for _, a := range s.steps.seated {
					a.owed = 0
				}
				s.steps.tell(k, time.Now(), false)
				marks, _ := readMarks(site[kept].dir)
				return len(marks) > 0
			}) {
				t.Fatal("it is never told")
			}
			for _, m := range site {
				m.deaf.Store(true)
			}
			for _, m := range site[1:] {
				m.mirror.Load().awaitAttest(t.Context(), k) // so that no save is under way
				m.mirror.Store(NewMirror(m.cfg, report{0: s.history}))
			}
			cutPower(site[kept])
			site[0].mustJudge(old).mustBeLost()
		})
	}
}

// Bug N4. The shard has gone back by less than a count, and is only read.
func TestALookFindsOutAShardThatLacksOnlyAStep(t *testing.T) {
	t.Parallel()
	for name, deaf := range map[string]bool{"by datagram": false, "by call": true} {
		t.Run(name, func(t *testing.T) {
			site := newSite(t, fiveAnd()...)
			r := site[0].run(newVolume(t))
			r.lookout.step = func() tally.Step { return 9 }
			theyKnowOf := func(step tally.Step) {
				for _, m := range site[1:] {
					m.deaf.Store(deaf)
					golden.Must(0, m.mirror.Load().remember(report{0: r.history}))
					golden.Must(m.mirror.Load().awaitAttest(t.Context(), mark{Boot: r.history.last().Boot, Step: step}))
				}
			}
			theyKnowOf(9)
			r.eventuallyAnswers("with every step")
			theyKnowOf(10)
			if r.answers() {
				t.Error("an old disk answers")
			}
		})
	}
}
