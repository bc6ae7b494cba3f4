package sim

import (
	"strconv"
	"testing"

	"github.com/anishathalye/porcupine"

	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A stamper answers each call with when a deadline at 200 falls due.
type stamper struct{}

func (stamper) Apply(tx state.Tx, body []byte) []byte { return stamper{}.Query(tx, body) }
func (stamper) Query(tx state.Tx, _ []byte) []byte {
	return strconv.AppendInt(nil, tx.Deadline(200), 10)
}

// A leap takes no index, so it joins the model of the write before it. The check once ran that write again under the leap.
func TestAWriteIsCheckedWithoutALeapThatFollowsIt(t *testing.T) {
	first, c := &model{machine: stamper{}}, state.Command{Scope: "s", ID: "k"}
	second, outcome := first.tick(1, 100).apply(c)
	second.leap(state.ClockLeap{From: 150, To: 1150})
	for answer, want := range map[string]bool{"200": true, "1200": false} {
		outcome.Answer = []byte(answer)
		op := &witness{operation: operation{Request: mail.Request{Verb: mail.Write, Command: c}, outcome: outcome}}
		history := []porcupine.Operation{{Input: op, Output: outcome, Return: 1}}
		if got := porcupine.CheckOperations(specification([]*model{first, second}), history); got != want {
			t.Errorf("the answer %s is accepted: %v", answer, got)
		}
	}
}
