package witness

import (
	"context"
	"errors"
	"strconv"
	"sync"

	"github.com/ferrybook/mayfly/internal/rollback"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/postgres"
)

// This file has a database store each step in the transaction that it numbers: see [rollback.Ring].

type markingDatabase interface {
	MultiRead(context.Context, []store.Query) []store.Result
	MarkTransactions(postgres.Marker)
	StoreMark(context.Context, postgres.Mark) error
}

// rowOf names the partition whose counter is one of a shard's rows.
func rowOf(number, index int) string {
	if index == rollback.Base {
		return stepsOf(number)
	}
	return stepsOf(number) + "/" + strconv.Itoa(index)
}

// readSteps reads how far the store has come. Any but a database has only the base.
func (d *disk) readSteps(ctx context.Context) error {
	db, is := d.Store.(markingDatabase)
	if !is {
		page, err := d.Read(ctx, store.Counter(stepsOf(d.cfg.Number)))
		d.firstStep = max(rollback.Step(page.Incarnation), rollback.First)
		return err
	}
	queries := make([]store.Query, len(d.firstRows))
	for i := range queries {
		queries[i] = store.Counter(rowOf(d.cfg.Number, i))
	}
	for i, r := range db.MultiRead(ctx, queries) {
		if d.firstRows[i] = rollback.Step(r.Page.Incarnation); r.Err != nil {
			return r.Err
		}
	}
	d.firstStep = d.firstRows.Step()
	return nil
}

var errRingFull = errors.New("too many writes wait for an earlier one that the database has yet to confirm")

// transactions are the commits of a database.
type transactions struct {
	d  *disk
	db markingDatabase

	mu       sync.Mutex
	ring     *rollback.Ring
	mark     rollback.Mark
	wentBack bool
}

func (d *disk) markTransactions(db markingDatabase) *transactions {
	t := &transactions{d: d, db: db, ring: rollback.NewRing(&d.firstRows)}
	db.MarkTransactions(func() (postgres.Mark, func(error), error) { return t.begin(false) })
	return t
}

// begin returns the next mark. If fills, that is one which makes up for those that have failed, if any has.
func (t *transactions) begin(fills bool) (m postgres.Mark, done func(error), _ error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	e, ok := t.ring.Fill()
	if !ok || !fills {
		if e, ok = t.ring.Begin(); !ok {
			return m, nil, errRingFull
		}
	}
	bid := func(r rollback.Row) store.Bid {
		return store.Bid{Partition: rowOf(t.d.cfg.Number, r.Index), Incarnation: store.Incarnation(r.Step), Token: t.d.token, Boot: t.d.boot}
	}
	m.Bid = bid(e.Row)
	for _, r := range e.After {
		m.After = append(m.After, bid(r))
	}
	return m, func(err error) {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.ring.End(e, err == nil)
		t.wentBack = t.wentBack || errors.Is(err, postgres.ErrWentBack)
	}, nil
}

func (t *transactions) store(ctx context.Context) error {
	m, done, err := t.begin(true)
	if err == nil {
		err = t.db.StoreMark(ctx, m)
		done(err)
	}
	return err
}

func (t *transactions) progress() progress {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.mark.Step != t.ring.Ready() {
		t.mark = rollback.Mark{Step: t.ring.Ready(), Tag: rollback.Tag(drawTag())}
	}
	_, hasHole := t.ring.Fill()
	return progress{t.mark, rollback.Numbered{Begun: t.ring.Begun(), Ended: t.ring.Ended()}, hasHole, t.wentBack}
}
