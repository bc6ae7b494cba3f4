package gateway

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

func TestExportsYieldToCustomersAndHoldUpNoFollower(t *testing.T) {
	for customers, exportRate := range map[int64]int64{busyCalls: busyRate, 100: busyRate / mostWeight} {
		synctest.Test(t, func(t *testing.T) {
			g := tappedGateway(ledgertest.New("r"), func(r mail.Request, o *state.Outcome) { o.Answer = make([]byte, r.Bytes) })
			r, err := g.Route(t.Context(), "r", g.endpoints[0].Machine)
			if err != nil {
				t.Fatal(err)
			}
			g.calls.inside.Store(customers)
			const seconds = 10
			var readers sync.WaitGroup
			var exported, followed atomic.Int64
			read := func(export bool, got *atomic.Int64) {
				for until := time.Now().Add(seconds * time.Second); time.Now().Before(until); {
					o, _ := g.readHistory(t.Context(), r.route, mail.Request{Verb: mail.History, From: 1, Limit: 1}, export)
					got.Add(int64(len(o.Answer)))
				}
			}
			for range 20 {
				readers.Go(func() { read(true, &exported) })
			}
			read(false, &followed)
			readers.Wait()
			near := func(got, rate int64) bool { return got > seconds*rate*9/10 && got < seconds*rate*11/10 }
			if !near(exported.Load(), exportRate) || !near(followed.Load(), busyRate) {
				t.Errorf("beside %d customers, the exports got %d bytes and the follower %d", customers, exported.Load(), followed.Load())
			}
		})
	}
}
