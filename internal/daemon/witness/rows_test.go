package witness

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/rollback"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/diskstore"
	"github.com/ferrybook/mayfly/store/postgres"
)

// A marked is a volume that stores marks as PostgreSQL does. Package postgres tests the real one.
type marked struct {
	*volume
	marker postgres.Marker
	trip   time.Duration // that each transaction takes
	full   atomic.Bool
}

func (db *marked) MarkTransactions(m postgres.Marker) { db.marker = m }

func (db *marked) MultiRead(ctx context.Context, queries []store.Query) (results []store.Result) {
	for _, q := range queries {
		page, err := db.Read(ctx, q)
		results = append(results, store.Result{Page: page, Err: err})
	}
	return results
}

func (db *marked) StoreMarks(ctx context.Context, marks ...postgres.Mark) error {
	if time.Sleep(db.trip); db.full.Load() {
		return diskstore.ErrFull
	}
	for _, m := range marks {
		for _, b := range m.After {
			if golden.Must(db.Read(ctx, store.Counter(b.Partition))).Incarnation < b.Incarnation {
				return postgres.ErrWentBack
			}
		}
		claim, err := db.Claim(ctx, m.Bid)
		if err == nil {
			err = db.Write(ctx, claim, store.Batch{Puts: m.Puts})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// transacts makes a write, and returns the step that its answer waits for.
func (s stepping) transacts() (rollback.Step, error) {
	db := s.Store.(*marked)
	s.steps.tally.Begin()
	m, done, err := db.marker()
	if err == nil {
		err = db.StoreMarks(s.t.Context(), m)
		done(err)
	}
	return s.steps.tally.End(true), err
}

func (s stepping) confirmsTransaction() {
	s.t.Helper()
	step, err := s.transacts()
	if err != nil || !s.turns(20*time.Second, func() bool { return s.steps.tally.IsClear(step) }) {
		s.t.Fatalf("the write is not confirmed: %v, %v", err, s.trouble())
	}
}

// Bug S19. A transaction takes a second, which is within store.Timeout.
func TestASlowDatabaseCostsAWriteOnlyOneRoundTrip(t *testing.T) {
	t.Parallel()
	db := &marked{volume: newVolume(t), trip: time.Second}
	newSite(t, withAll)[0].run(db).inFakeTime(func(t *testing.T, s stepping) {
		s.confirmsTransaction() // beside which the run takes its first step
		began := time.Now()
		if s.confirmsTransaction(); time.Since(began) >= 3*db.trip/2 {
			t.Errorf("the answer takes %v", time.Since(began))
		}
	})
}

// Bug S20. Another program takes the server's last room just after a write has landed.
func TestAShardWithNoRoomForAStepAnswersReads(t *testing.T) {
	t.Parallel()
	db := &marked{volume: newVolume(t)}
	newSite(t, withAll)[0].run(db).inFakeTime(func(t *testing.T, s stepping) {
		s.confirmsTransaction()
		s.transacts()
		if db.full.Store(true); !s.answersARead() {
			t.Fatalf("no read is answered: %v", s.trouble())
		}
		// A write that fails leaves a hole among the steps, and it takes room to make up for that.
		s.transacts()
		var err error
		if s.turns(2*stagePatience, func() bool { return false }); !s.answersARead() {
			err = fmt.Errorf("no read is answered: %w", s.trouble())
		}
		knownissue.Expect(t, "S20", "no read is answered: its store does not take the step", err)
		if db.full.Store(false); !s.answersARead() {
			t.Fatalf("no read is answered once there is room: %v", s.trouble())
		}
	})
}

func TestADatabaseThatLacksOneConfirmedTransactionIsBehind(t *testing.T) {
	t.Parallel()
	for _, writes := range []int{1, 2 * rollback.RingSize} {
		m, db := newSite(t, withAll)[0], &marked{volume: newVolume(t)}
		s := m.run(db).stepping()
		for range writes {
			s.confirmsTransaction()
		}
		old := db.copy()
		s.confirmsTransaction()
		s.steps.close()
		m.run(&marked{volume: old}).mustBeLost()
		m.run(&marked{volume: db.copy()}).mustBeIntact()
	}
}

// It goes back by less than a count, and keeps its boot.
func TestAShardStopsAtTheFirstWriteToADatabaseThatHasGoneBack(t *testing.T) {
	t.Parallel()
	m, db := newSite(t, withAll)[0], &marked{volume: newVolume(t)}
	s := m.run(db).stepping()
	s.confirmsTransaction()
	rows := db.data.Load().Restart()
	s.confirmsTransaction()
	db.data.Store(rows)
	step, _ := s.transacts()
	if s.turns(100*time.Millisecond, func() bool { return s.steps.tally.IsClear(step) }) {
		t.Error("a write is confirmed")
	}
	if err := s.step(); !errors.Is(err, store.ErrRestarted) {
		t.Fatalf("the shard goes on, with %v", err)
	}
	m.run(&marked{volume: db.copy()}).mustBeLost()
}

// The process before had stored nothing when this one started, so both begin at the same step.
func TestALateTransactionOfAnEarlierProcessStopsNoRead(t *testing.T) {
	t.Parallel()
	db := &marked{volume: newVolume(t)}
	s := newSite(t, withAll)[0].run(db).stepping()
	first := s.steps.commits.progress().Begun
	row, _ := tagPlace(0, first)
	golden.Must(db.Claim(t.Context(), store.Bid{Partition: row, Incarnation: store.Incarnation(first), Token: s.token + 1}))
	if !s.answersARead() {
		t.Fatalf("no read is answered: %v", s.trouble())
	}
}
