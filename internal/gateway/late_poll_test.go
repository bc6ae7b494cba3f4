package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A poll that no leader has answered goes on to read the history. The longest wait leaves no time for that.
func TestALongPollThatRunsOutOfTimeIsNoOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := backendOf(ledgertest.New("r"))
		b.Dispatch = func(_ group.Group, r mail.Request, done func(state.Outcome, error)) {
			time.AfterFunc(r.Wait, func() { done(state.Outcome{Status: state.Behind}, nil) })
		}
		g := New(Bookings, b, auth.Security{}, Limits{})
		c := call{start: time.Now(), from: 1, limit: 1, wait: maxWait}
		if err := c.find(g.endpoints, "GET", "/v1/routes/r/log"); err != nil {
			t.Fatal(err)
		}
		if err := g.answer(&c, nil, new(Reply)); problemOf(err) != errTimeout {
			t.Errorf("the poll ends with: %v", err)
		}
	})
}
