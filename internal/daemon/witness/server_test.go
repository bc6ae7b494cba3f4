package witness

import (
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/quorum"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
)

// An opened database has a boot of its own, and one of its server's.
type opened struct {
	*volume
	server store.Boot
}

func (o opened) ServerBoot(store.Boot) store.Boot { return o.server }

func TestADatabaseKeepsItsStreakOnlyWhileItsServerRunsOn(t *testing.T) {
	t.Parallel()
	m, first := newSite(t, withAll)[0], opened{newVolume(t), 1}
	m.shard.URL = databaseURL
	open := func(last opened, server store.Boot) (opened, quorum.Streak) {
		next := opened{last.copy(), server}
		golden.Must(m.judge(next))
		return next, quorum.StreaksIn(golden.Must(next.Read(t.Context(), quorum.StreakQuery(m.shard.Number)))).Whole
	}
	m.run(first)
	second := opened{first.copy(), 1}
	m.run(second)
	idle, _ := open(second, 1)
	third, streak := open(idle, 1)
	if want := (quorum.Streak{first.boot, second.boot, third.boot}); !slices.Equal(streak, want) {
		t.Errorf("the streak is %v, and not %v", streak, want)
	}
	if fourth, streak := open(third, 2); streak.EndsWith(fourth.boot) {
		t.Error("the streak goes on after the server has restarted")
	}
}
