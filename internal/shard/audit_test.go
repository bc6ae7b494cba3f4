package shard

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/store"
)

// A fickle is a store of one record, and the audit of that.
type fickle struct {
	store.Store
	away, flawed atomic.Bool
}

func (*fickle) Partitions(context.Context) ([]string, error) { return []string{"p"}, nil }

func (f *fickle) ReadThrough(func(store.Query) (store.Page, error)) error {
	if f.away.Load() {
		return errors.New("no answer")
	}
	return nil
}

func (f *fickle) Flaws(func(store.Query) (store.Page, error)) (keys [][]byte, _ error) {
	if f.flawed.Load() {
		keys = [][]byte{[]byte("k")}
	}
	return keys, nil
}

// Bugs XG4 and XA4.
func TestAShardFindsAFlawUnaskedAndTellsItsNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := new(fickle)
		s := NewServer(f, Config{Audit: func(string) Audit { return f }})
		go s.auditor.keepAuditing(t.Context())
		go s.auditor.awaitMending(t.Context())
		expect := func(after time.Duration, when string, flaws int) {
			t.Helper()
			time.Sleep(after + time.Second)
			told := s.auditor.tell(store.Query{Partition: "p", From: []byte(store.LossPrefix), KeysOnly: true}, store.Page{Boot: 1})
			if len(told.Items) != flaws || len(s.doubts().Damaged) != flaws || (s.Counters().Trouble == "") != (flaws == 0) {
				t.Fatalf("%s, the node is told %q, and the operator %q and %q", when, told.Items, s.doubts().Damaged, s.Counters().Trouble)
			}
		}
		f.away.Store(true)
		f.flawed.Store(true)
		expect(firstAudit, "while the store is away", 0)
		f.away.Store(false)
		expect(firstAudit, "once it is back", 1)
		f.flawed.Store(false)
		expect(mendedEvery, "once it is mended", 0)
		f.flawed.Store(true)
		expect(auditEvery, "a day later", 1)
	})
}
