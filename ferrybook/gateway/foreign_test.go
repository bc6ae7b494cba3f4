package gateway

import (
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A library client can write any bytes to a route. The ledger refuses them, and the
// refusal is logged like any other.
func TestACommandThatIsNotTheLedgersLeavesTheLogReadable(t *testing.T) {
	cluster := ledgertest.New("r")
	g := New(backendOf(cluster), auth.Security{}, Limits{})
	direct(g, "PUT", "r/sailings/a", "before", `{"seats":5}`)
	stray := state.Command{Scope: "printer", ID: "a1", Body: []byte("acquire ada 600000")}
	cluster.Do(t.Context(), group.Group{Name: "r"}, mail.Request{Verb: mail.Write, Command: stray})
	direct(g, "PUT", "r/sailings/b", "after", `{"seats":5}`)

	w := direct(g, "GET", "r/log", "", "")
	if log := w.Body.String(); w.Code != 200 || !strings.Contains(log, `"before"`) || !strings.Contains(log, `"after"`) {
		t.Errorf("the log is %d %s", w.Code, log)
	}
}
