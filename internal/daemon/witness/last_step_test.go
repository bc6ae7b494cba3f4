package witness

import (
	"fmt"
	"maps"
	"os"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/rollback"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

// toldOnce drops every datagram to a machine but the first.
type toldOnce struct {
	wire
	told map[string]bool
}

func (w toldOnce) Send(address string, question []byte) {
	if !w.told[address] {
		w.told[address] = true
		w.wire.Send(address, question)
	}
}

// Bug N3. The step is told once, as it is when an answer comes in time.
func TestAnySeedThatKeepsItsFolderKnowsOfTheLastStep(t *testing.T) {
	t.Parallel()
	for kept := 1; kept < 5; kept++ {
		t.Run(fmt.Sprint("m", kept), func(t *testing.T) {
			site, disk := newSite(t, fiveAnd()...), newVolume(t)
			s := site[0].run(disk).stepping()
			old := disk.copy()
			golden.Must(0, site[kept].mirror.Load().remember(report{0: s.history}))
			s.steps.wire = toldOnce{s.steps.wire, map[string]bool{}}
			s.confirms()
			if !s.turns(20*time.Second, func() bool { marks, _ := readMarks(site[kept].dir); return len(marks) > 0 }) {
				t.Fatal("it is never told")
			}
			s.steps.close()
			for _, m := range site {
				m.tells(s.history.last().Boot, 2) // so that no save is under way
				m.mirror.Store(NewMirror(m.cfg, report{0: s.history}))
			}
			golden.Must(0, os.Remove(site[0].stepsFile()))
			cutPower(site[kept])
			site[0].mustJudge(old).mustBeLost()
		})
	}
}

// Bug N3. The seeds lose power just as a gateway has its answer, and all their disks have lied. The gateway's machine runs on.
func TestAGatewaysMachineKnowsOfEachWriteThatItHasAnswered(t *testing.T) {
	t.Parallel()
	site, disk := newSite(t, fiveAnd(withLauncher, withKeeper, withGateway)...), newVolume(t)
	s := site[0].serves(disk)
	old, known := disk.copy(), report{0: site[1].mirror.Load().recall(0).History}
	s.steps.wire = toldOnce{s.steps.wire, map[string]bool{}}
	s.confirms()
	s.steps.close()
	for _, m := range site[:7] {
		m.mirror.Store(NewMirror(m.cfg, maps.Clone(known)))
	}
	golden.Must(0, os.Remove(site[0].stepsFile()))
	site[0].mustJudge(old).mustBeLost()
}

// Bug N4. The shard has gone back by less than a count, and is only read.
func TestALookFindsOutAShardThatLacksOnlyAStep(t *testing.T) {
	t.Parallel()
	for name, deaf := range map[string]bool{"by datagram": false, "by call": true} {
		t.Run(name, func(t *testing.T) {
			site := newSite(t, fiveAnd()...)
			r := site[0].run(newVolume(t))
			r.lookout.asker.Committed(rollback.Mark{Step: 9})
			theyKnowOf := func(step rollback.Step) {
				for _, m := range site[1:] {
					m.deaf.Store(deaf)
					golden.Must(0, m.mirror.Load().remember(report{0: r.history}))
					golden.Must(m.tells(r.history.last().Boot, step))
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
