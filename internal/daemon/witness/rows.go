package witness

import (
	"bytes"
	"context"
	"encoding/binary"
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
	StoreMarks(context.Context, ...postgres.Mark) error
}

// rowOf names the partition whose counter is one of a shard's rows.
func rowOf(number, index int) string {
	if index == rollback.Base {
		return stepsOf(number)
	}
	return stepsOf(number) + "/" + strconv.Itoa(index)
}

// keptLaps is how many tags each row has, so that a database keeps as many as a disk.
const keptLaps = 4096 / rollback.RingSize

// tagPlace returns where a database has a step's tag, until that of a later lap takes its place.
func tagPlace(number int, step rollback.Step) (partition string, key []byte) {
	return rowOf(number, int(step%rollback.RingSize)), []byte{byte(step / rollback.RingSize % keptLaps)}
}

func tagValue(m rollback.Mark) []byte {
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(nil, uint64(m.Step)), uint16(m.Tag))
}

// databaseDisowns reports whether a database has surely passed a mark's step without making it. Its transaction for that step may have failed.
func (d *disk) databaseDisowns(ctx context.Context, m rollback.Mark) (bool, error) {
	page, err := d.Read(ctx, store.Key(tagPlace(d.cfg.Number, m.Step)))
	var kept []byte
	if len(page.Items) > 0 {
		kept = page.Items[0].Value
	}
	//guard:database-disowns-mark-whose-step-has-failed m.Step <= d.firstStep => m.Step <= d.firstStep && kept != nil
	return m.Step <= d.firstStep && !bytes.Equal(kept, tagValue(m)) && bytes.Compare(kept, tagValue(rollback.Mark{Step: m.Step + 1})) < 0, err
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
	wentBack bool
}

func (d *disk) markTransactions(db markingDatabase) *transactions {
	t := &transactions{d: d, db: db, ring: rollback.NewRing(&d.firstRows, func() rollback.Tag { return rollback.Tag(drawTag()) })}
	db.MarkTransactions(func() (postgres.Mark, func(error), error) {
		marks, done, err := t.begin(false)
		if err != nil {
			return postgres.Mark{}, nil, err
		}
		return marks[0], done, nil
	})
	return t
}

// begin returns the next step's mark. If fills, and any step has failed, it returns those that make up for that.
func (t *transactions) begin(fills bool) (marks []postgres.Mark, done func(error), _ error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	e, ok := t.ring.Fill()
	if !ok || !fills {
		if e, ok = t.ring.Begin(); !ok {
			return nil, nil, errRingFull
		}
	}
	bid := func(r rollback.Row) store.Bid {
		return store.Bid{Partition: rowOf(t.d.cfg.Number, r.Index), Incarnation: store.Incarnation(r.Step), Token: t.d.token, Boot: t.d.boot}
	}
	_, key := tagPlace(t.d.cfg.Number, e.Step)
	m := postgres.Mark{
		Bid:  bid(rollback.Row{Index: int(e.Step % rollback.RingSize), Step: e.Step}),
		Puts: []store.Item{{Key: key, Value: tagValue(rollback.Mark{Step: e.Step, Tag: e.Tag})}},
	}
	for _, r := range e.After {
		m.After = append(m.After, bid(r))
	}
	if marks = append(marks, m); e.Index == rollback.Base {
		marks = append(marks, postgres.Mark{Bid: bid(e.Row)})
	}
	return marks, func(err error) {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.ring.End(e, err == nil)
		t.wentBack = t.wentBack || errors.Is(err, postgres.ErrWentBack)
	}, nil
}

func (t *transactions) store(ctx context.Context) error {
	err := t.transact(ctx, true)
	// A late transaction of an earlier process has the very step that was to be made up for.
	if errors.Is(err, store.ErrFenced) {
		err = t.transact(ctx, false)
	}
	return err
}

func (t *transactions) transact(ctx context.Context, fills bool) error {
	marks, done, err := t.begin(fills)
	if err == nil {
		err = t.db.StoreMarks(ctx, marks...)
		done(err)
	}
	return err
}

func (t *transactions) progress() progress {
	t.mu.Lock()
	defer t.mu.Unlock()
	_, hasHole := t.ring.Fill()
	return progress{t.ring.Ready(), rollback.Numbered{Begun: t.ring.Begun(), Ended: t.ring.Ended()}, hasHole, t.wentBack}
}
