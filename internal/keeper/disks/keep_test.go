package disks

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/store/memstore"
)

// newCutShortCopy returns a succession in which only the successor's first three records have the log. The predecessor's are gone.
func newCutShortCopy(t *testing.T) (*lateKeeper, catalog.Entry) {
	l := newLateKeeper(t)
	l.save(l.g, 2, "sale", 5)
	l.check(l.client.Succeed(t.Context(), l.g, 0, catalog.LogEnd{Term: 2, Position: 1}))
	l.check(l.step())
	e := l.entry("route")
	inv := l.inspect(e.Group)
	inv.From, inv.Source = l.g, *e.Source
	errs, err := records.Create(t.Context(), l.shards, inv)
	l.check(err)
	l.check(errs[0])
	for _, shard := range e.Shards[3:] {
		l.shards[shard].Store(memstore.New())
	}
	return l, e
}

// Bug XC5.
func TestASuccessorsCopiesStandInForItsSource(t *testing.T) {
	l, begun := newCutShortCopy(t)
	if next := l.finish(); next.ID != begun.ID {
		t.Errorf("it has been replaced: %+v", next)
	}
	l.expectLog(begun.Group, 1)
}

// Bug XC5, with the volumes of the copies mounted late.
func TestAReplacedSuccessorsCopiesAreKept(t *testing.T) {
	l, begun := newCutShortCopy(t)
	real := l.swap(nil)
	l.step()
	l.swap(real)
	waiting := l.entry("route")
	l.check(erase(t.Context(), l.client, l.shards, waiting.Group))
	if best, _ := l.inspect(begun.Group).Best(); waiting.ID == begun.ID || best.Last != 1 {
		t.Fatalf("the last copies are erased: %+v", waiting)
	}
	l.check(l.client.Succeed(t.Context(), waiting.Group, begun.ID, begun.Least))
	l.expectLog(l.finish().Group, 1)
}

// switched returns the route once a drain has switched its first record, which is all that the old one's shard has been asked to do.
func (w *ward) switched() (e catalog.Entry, stop func()) {
	w.drain(w.first.Shard(1), true)
	stop = w.start(&post{busy: true})
	if e = w.after(20 * time.Second); e.Joining != 1 {
		w.Fatalf("no record has been switched: %+v", e)
	}
	return e, stop
}

func (w *ward) wipe(g group.Group) {
	for _, shard := range g.Shards {
		w.disks[shard].Store(memstore.New())
	}
}

func (w *ward) hasOldRecord() bool {
	return w.items(w.disks[w.first.Shard(1)].Load(), w.first.Partition(1)) > 0
}

// Bugs XC3 and K112.
func TestAnAcceptedLossKeepsTheRecordThatAMoveLeftAndGoesOnFromIt(t *testing.T) {
	inWard(t, func(w *ward) {
		e, _ := w.switched()
		w.wipe(e.Group)
		surveys, err := records.SurveyRemains(w.ctx, w.disks, records.Remains{Group: e.Group, Earlier: e.Earlier(e.Group)})
		w.check(err)
		if best, _ := surveys[0].Offer().Best(); !surveys[0].Stopped() || best.Last != 1 {
			w.Errorf("the old record's log is not offered: %+v", best)
		}
		w.check(w.client.Succeed(w.ctx, e.Group, 0, catalog.LogEnd{}))
		next := w.after(time.Minute)
		if !w.hasOldRecord() || next.PredecessorOn(w.first.Shard(1)) != e.ID {
			w.Errorf("the predecessor's last record is given up: %+v", next)
		}
		w.expectLog(next.Group, 1)

		w.check(w.client.Drop(w.ctx, "route", e.ID))
		if e := w.after(10 * time.Second); w.hasOldRecord() || len(e.Leftovers) > 0 {
			w.Errorf("a drop leaves the old record: %+v", e)
		}
	})
}

func TestAStoppedRouteKeepsTheRecordThatAFinishedMoveLeft(t *testing.T) {
	inWard(t, func(w *ward) {
		e, stop := w.switched()
		stop()
		w.rejoin()
		w.check(w.client.FinishMove(w.ctx, e))
		w.wipe(e.Group)
		w.start(&post{busy: true})
		if w.after(time.Minute); !w.hasOldRecord() {
			w.Error("the route's last log is erased")
		}
	})
}
