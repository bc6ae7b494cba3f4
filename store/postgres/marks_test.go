package postgres

import (
	"errors"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/store"
)

func TestATransactionThatChangesARecordHasItsMark(t *testing.T) {
	t.Parallel()
	s := mustOpen(t, pgtest.New(t).URL, "marked")
	const row = store.CountPrefix + "0/steps/1"
	var step store.Incarnation
	var after []store.Bid
	var outcome error
	s.MarkTransactions(func() (Mark, func(error), error) {
		step++
		return Mark{store.Bid{Partition: row, Incarnation: step}, []store.Item{{Key: []byte("tag"), Value: []byte{byte(step)}}}, after}, func(err error) { outcome = err }, nil
	})
	counter := func() store.Incarnation { return golden.Must(s.Read(t.Context(), store.Counter(row))).Incarnation }
	var record, count store.Claim
	for _, c := range []struct {
		name   string
		marked bool
		do     func()
	}{
		{"a bid", true, func() { record = mustClaim(t, s, 1) }},
		{"a write", true, func() { golden.Must(0, s.Write(t.Context(), record, put("a"))) }},
		{"a frame", true, func() { s.MultiWrite(t.Context(), []store.Write{{Claim: record}, {Claim: record, Batch: put("b")}}) }},
		{"a test of a claim", false, func() { golden.Must(0, s.Write(t.Context(), record, store.Batch{})) }},
		{"a frame of such", false, func() { s.MultiWrite(t.Context(), []store.Write{{Claim: record}, {Claim: record}}) }},
		{"a count's bid", false, func() {
			count = golden.Must(s.Claim(t.Context(), store.Bid{Partition: store.CountPrefix + "0", Incarnation: 1}))
		}},
		{"a count", false, func() { golden.Must(0, s.Write(t.Context(), count, put("c"))) }},
	} {
		before := counter()
		if c.do(); (counter() > before) != c.marked || outcome != nil {
			t.Errorf("%s takes the step from %d to %d: %v", c.name, before, counter(), outcome)
		}
		after = []store.Bid{{Partition: row, Incarnation: counter()}}
	}

	last := counter()
	after[0].Incarnation++
	err := s.Write(t.Context(), record, put("lost"))
	page := golden.Must(s.Read(t.Context(), store.Key(record.Partition, []byte("lost"))))
	if !errors.Is(err, ErrWentBack) || !errors.Is(outcome, ErrWentBack) || len(page.Items) > 0 || counter() != last {
		t.Errorf("a database that has gone back is written to: %v, %v", err, outcome)
	}
	if err := s.StoreMarks(t.Context(), Mark{store.Bid{Partition: row, Incarnation: 100}, nil, after}); !errors.Is(err, ErrWentBack) {
		t.Errorf("a database that has gone back is written to: %v", err)
	}
	if err := s.StoreMarks(t.Context(), Mark{Bid: store.Bid{Partition: row + "0", Incarnation: 1}}, Mark{Bid: store.Bid{Partition: row, Incarnation: 1}, Puts: put("tag").Puts}); err == nil {
		t.Error("a mark that has lost its bid counts as stored")
	}
	if got := golden.Must(s.Read(t.Context(), store.Key(row, []byte("tag")))).Items; len(got) != 1 || string(got[0].Value) != string(byte(last)) {
		t.Errorf("at step %d its tag is %v", last, got)
	}
}

// Every later answer waits for a transaction that has its mark, and a new connection takes many round trips.
func TestATransactionTakesNoMarkUntilItHasAConnection(t *testing.T) {
	t.Parallel()
	pg := pgtest.New(t)
	s := mustOpen(t, pg.URL, "marked")
	record := mustClaim(t, s, 1)
	var step store.Incarnation
	s.MarkTransactions(func() (Mark, func(error), error) {
		step++
		return Mark{Bid: store.Bid{Partition: store.CountPrefix + "0/steps/1", Incarnation: step}}, func(error) {}, nil
	})
	if err := s.Write(t.Context(), record, put("a")); err != nil || step != 1 {
		t.Fatalf("a write takes %d marks: %v", step, err)
	}
	pg.Stop()
	s.pool.Reset()
	if err := s.Write(t.Context(), record, put("b")); err == nil || step != 1 {
		t.Errorf("a write that got no connection takes %d marks: %v", step-1, err)
	}
}
