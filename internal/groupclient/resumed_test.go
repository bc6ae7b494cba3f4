package groupclient

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// Two group clients with one seed are one group client, and an image of its memory.
func TestAResumedGroupClientTakesNoAnswerToItsLaterSelf(t *testing.T) {
	var answers []uint64
	hold := func(r *rig, customer string) mail.Request {
		r.loop.Turn(0, 0, func() {
			r.Do(three, mail.Request{Verb: mail.Write, Command: state.Command{ID: customer}}, func(o state.Outcome, _ error) { answers = append(answers, o.Index) })
		})
		return r.groups[three.ID].owed.last.Request
	}
	resumed := newRig()
	for index, asked := range []mail.Request{hold(newRig(), "ada"), hold(resumed, "grace")} {
		resumed.hear(mail.Reply{Serial: asked.Serial, Tag: asked.Tag, Verdict: mail.Answered, Outcome: state.Outcome{Index: uint64(index)}})
	}
	if len(answers) != 1 || answers[0] != 1 {
		t.Errorf("it has taken another call's answer, or none: %v", answers)
	}
}
