package keeper

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

func isReport(letter []mail.Message) bool {
	_, ok := letter[0].(*mail.Report)
	return ok
}

func TestAKeeperThatHearsNoWorkerEvictsNoneAndComesBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30, 1, 5)
	keepers := w.startKeepers("a", "b")
	launches := len(w.launches)
	keepers[0].loses = isReport
	w.run(3 * abstainFor)
	if held := keepers[1].Summary().Buckets; held != group.Buckets {
		t.Errorf("the other keeper has %d buckets", held)
	}
	keepers[0].loses = nil
	w.until("they share again", abstainFor+5*time.Second, func() bool { return keepers[1].Summary().Buckets < group.Buckets })
	if w.run(5 * time.Second); len(w.launches) > launches {
		t.Errorf("%d launches", len(w.launches)-launches)
	}
	w.killWorkers()
	w.until("all staffed", 5*time.Second, w.staffed)
}

func TestAKeeperAbstainsOnlyWhileAnotherIsFit(t *testing.T) {
	t.Parallel()
	for name, strike := range map[string]func(*fakeKeeper){
		"the other dies":        func(k *fakeKeeper) { k.dead = true },
		"the other is deaf too": func(k *fakeKeeper) { k.hearing.deafUntil = k.world.now() + abstainFor },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 30, 1, 5)
			keepers := w.startKeepers("a", "b")
			keepers[0].loses = isReport
			w.until("it abstains", 3*time.Second, func() bool { return keepers[0].hearing.abstaining })
			keepers[0].loses = nil
			strike(keepers[1])
			w.killWorkers()
			w.until("all staffed", 5*time.Second, w.staffed)
		})
	}
}

func TestAStopOfAllMailMakesNoKeeperAbstain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30, 1, 5)
	keepers := w.startKeepers("a", "b", "c")
	w.mailStops = w.now() + 3*time.Second
	w.run(10 * time.Second)
	for _, k := range keepers {
		if k.hearing.deafUntil != 0 {
			t.Errorf("%s took itself for deaf", k.opt.Name)
		}
	}
}

// Bug PR1. Its machine loses long packets, and so in time all the mail from other machines.
func TestAKeeperStaysBackThoughItIsNoLongerToldThatItIsDeaf(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30, 1, 5)
	k := w.startKeepers("a", "b")[0]
	launches := len(w.launches)
	k.loses = isReport
	w.until("it abstains", 3*time.Second, func() bool { return k.hearing.abstaining })
	k.loses = func(letter []mail.Message) bool {
		a, ok := letter[0].(*mail.Alive)
		if ok {
			a.Found = nil
		}
		return !ok
	}
	if w.run(3 * abstainFor); len(w.launches) > launches {
		t.Errorf("it has evicted workers, with %d launches", len(w.launches)-launches)
	}
}

// Bug PR1. It hears no other machine, and their launchers answer only its listings.
func TestAKeeperWhoseLaunchesAreLostStartsNoCrewOnItsOwnHost(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1, 5)
	k := w.startKeepers("a")[0]
	own, launches := w.launchers[0], len(w.launches)
	k.opt.Host, k.loses, k.narrow = own.Host, isReport, true
	w.run(2 * abstainFor)
	slots := map[group.Crew]map[group.Node]bool{}
	for _, l := range w.launches[launches:] {
		if slots[l.Slot.Crew] == nil {
			slots[l.Slot.Crew] = map[group.Node]bool{}
		}
		if slots[l.Slot.Crew][l.Slot.Node] = true; len(slots[l.Slot.Crew]) > 2 {
			t.Fatal("it has evicted most of a crew")
		}
	}
}
