package streamapi

import (
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/streams"
)

// eachWayToGiveUp runs a test with a source that is to be deleted, and with one that is to be trimmed.
func eachWayToGiveUp(t *testing.T, test func(r *rig, giveUp func())) {
	for _, method := range []string{"DELETE", "PATCH"} {
		t.Run(method, func(t *testing.T) {
			inRig(t, func(r *rig) {
				headers := []string{headerFirst, r.want(201, "PUT", "source", pattern(1000)).next()}
				if method == "DELETE" {
					headers = nil
				}
				test(r, func() { r.want(204, method, "source", "", headers...) })
				r.passHours()
				r.holds("b", "-1", pattern(1000))
				r.want(204, "DELETE", "b", "")
				if r.passHours(); r.stored() > 100 {
					t.Errorf("%d bytes are stored after the last fork has gone", r.stored())
				}
			})
		})
	}
}

func TestAForkThatEndsBeforeARevertHasItsBytes(t *testing.T) {
	eachWayToGiveUp(t, func(r *rig, giveUp func()) {
		r.want(201, "PUT", "b", "", headerForkedFrom, Prefix+"source")
		giveUp()
		revert := r.backup("b")
		r.with(func() { r.revertible = true })
		r.want(204, "DELETE", "b", "")
		r.passHours()
		revert()
		r.with(func() { r.revertible = false })
	})
}

func TestAForkThatEndsDuringABackupIsRestoredWithItsBytes(t *testing.T) {
	eachWayToGiveUp(t, func(r *rig, giveUp func()) {
		r.want(201, "PUT", "b", "", headerForkedFrom, Prefix+"source")
		giveUp()
		restore := r.backup("b")
		r.want(204, "DELETE", "b", "")
		time.Sleep(30 * time.Second) // at which the source's group is copied
		restore()
	})
}

func TestASourceThatIsRestoredToBeforeItsForkStillKeepsItsBytes(t *testing.T) {
	eachWayToGiveUp(t, func(r *rig, giveUp func()) {
		restore := r.backup("source")
		r.want(201, "PUT", "b", "", headerForkedFrom, Prefix+"source")
		restore()
		giveUp()
	})
}

func TestAForkThatIsMadeDuringABackupIsRestoredWholeOrNotAtAll(t *testing.T) {
	inRig(t, func(r *rig) {
		r.want(201, "PUT", "source", "early")
		r.lose("b")
		resume := r.sweeper.Pause(r.t.Context(), streams.GroupOf("source"))
		restoreSource := r.backup("source")
		r.want(204, "POST", "source", "late")
		fork := r.later("PUT", "b", "", headerForkedFrom, Prefix+"source")
		time.Sleep(2 * time.Second)
		restoreFork := r.backup("b")
		if held := resume(r.t.Context()); !held || fork().Code != 201 {
			t.Errorf("the fork was not made after the pause, which has held: %v", held)
		}
		restoreSource()
		restoreFork()
		r.want(404, "GET", "b", "")
		r.want(201, "PUT", "c", "", headerForkedFrom, Prefix+"source") // the pause is in the backup, and must not hold there
	})
}

func TestAForkRefusesBytesThatItsSourceHasLost(t *testing.T) {
	inRig(t, func(r *rig) {
		r.want(201, "PUT", "source", "early")
		restore := r.backup("source") // with no pause
		r.want(204, "POST", "source", "late")
		r.want(201, "PUT", "b", "", headerForkedFrom, Prefix+"source")
		inherited := r.want(200, "HEAD", "b", "").next()
		r.want(204, "POST", "b", "own")
		restore()
		for _, other := range []string{"ne", "xt", "more"} { // the source grows over the lost bytes
			if got := r.want(410, "GET", "b", "").text(); !strings.Contains(got, "inherited_lost") {
				t.Errorf("the fork's reader gets %s", got)
			}
			r.want(204, "POST", "source", other)
		}
		r.want(410, "GET", "b", "")
		r.holds("b", inherited, "own")
	})
}

func TestABackupThatDiesStopsForksOnlyForAWhile(t *testing.T) {
	inRig(t, func(r *rig) {
		r.want(201, "PUT", "source", "data")
		resume := r.sweeper.Pause(r.t.Context(), streams.GroupOf("source"))
		r.want(503, "PUT", "b", "", headerForkedFrom, Prefix+"source")
		time.Sleep(21 * time.Second)
		if r.want(201, "PUT", "b", "", headerForkedFrom, Prefix+"source"); resume(r.t.Context()) {
			t.Error("a pause that has lapsed is said to have held")
		}
	})
}

func TestAPathIsFreeAsSoonAsItsLastForkHasExpired(t *testing.T) {
	inRig(t, func(r *rig) {
		r.want(201, "PUT", "source", "data")
		r.want(201, "PUT", "b", "", headerForkedFrom, Prefix+"source", headerTTL, "20")
		r.want(204, "DELETE", "source", "")
		time.Sleep(20 * time.Second)
		r.want(409, "PUT", "source", "")
		r.with(func() { r.unswept = true })
		time.Sleep(2100 * time.Millisecond)
		r.want(201, "PUT", "source", `[ 1, 2 ]`, "Content-Type", jsonType)
		r.holds("source", "-1", "[1,2]")
	})
}

func TestASweepThatKeepsFailingSaysWhy(t *testing.T) {
	inRig(t, func(r *rig) {
		down := streams.GroupNames()[streams.GroupOf("b")]
		r.want(201, "PUT", "source", "data")
		r.want(201, "PUT", "b", "", headerForkedFrom, Prefix+"source")
		r.with(func() { r.down = down })
		r.want(204, "DELETE", "source", "")
		if time.Sleep(5 * time.Second); r.sweeper.Trouble() != nil {
			t.Errorf("what may be a change of leader is a trouble: %v", r.sweeper.Trouble())
		}
		time.Sleep(time.Minute)
		if err := r.sweeper.Trouble(); err == nil || !strings.Contains(err.Error(), down) {
			t.Errorf("the trouble is %v", err)
		}
		r.with(func() { r.down = "" })
		if time.Sleep(5 * time.Second); r.sweeper.Trouble() != nil {
			t.Errorf("the trouble stays: %v", r.sweeper.Trouble())
		}
	})
}
