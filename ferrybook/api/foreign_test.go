package api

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
	c := newCaller(t, cluster, auth.Security{}, false)
	c.Expect(`PUT sailings/a before {"seats":5}`, 201, "")
	stray := state.Command{Scope: "printer", ID: "a1", Body: []byte("acquire ada 600000")}
	cluster.Do(t.Context(), group.Group{Name: "r"}, mail.Request{Verb: mail.Write, Command: stray})
	c.Expect(`PUT sailings/b after {"seats":5}`, 201, "")

	status, _, body := c.Call("GET log")
	if log := string(body); status != 200 || !strings.Contains(log, `"before"`) || !strings.Contains(log, `"after"`) {
		t.Errorf("the log is %d %s", status, log)
	}
}
