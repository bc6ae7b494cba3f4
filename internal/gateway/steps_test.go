package gateway

import (
	"net/http"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/ferrybook/api/apitest"
	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// Bug CE1.
func TestAReadAfterAWriteOrAPauseIsAPoll(t *testing.T) {
	t.Parallel()
	for name, between := range map[string]func(*Steps){"write": func(s *Steps) { s.Write("s", nil) }, "pause": func(s *Steps) { s.Pause() }} {
		polls, b := make(chan bool, 2), backendOf(ledgertest.New("r"))
		b.Timing = func() (none groupclient.Timing) { return none }
		b.Dispatch = func(_ group.Group, r mail.Request, done func(state.Outcome, error)) {
			if r.Verb == mail.Read {
				polls <- r.Poll
			}
			done(state.Outcome{Status: state.Decided}, nil)
		}
		steps := func(s *Steps, out *Reply) error {
			s.Read("s", nil)
			between(s)
			s.Read("s", nil)
			out.Bytes(http.StatusCreated, "text/plain", nil)
			return nil
		}
		endpoint := Endpoint{Name: "steps", Method: http.MethodPut, Path: "/v1/routes/{route}/sailings/{sailing}", Machine: ledger.Name, Steps: steps}
		addr := serve(t, New([]Endpoint{endpoint}, b, auth.Security{}, Limits{}))
		if status := openOn(apitest.NewClient(t, false), addr, "s", false); status != http.StatusCreated || len(polls) != 2 {
			t.Fatalf("the call got %d after %d reads", status, len(polls))
		}
		if got := []bool{<-polls, <-polls}; !slices.Equal(got, []bool{false, true}) {
			t.Errorf("the reads before and after a %s are polls: %v", name, got)
		}
	}
}
