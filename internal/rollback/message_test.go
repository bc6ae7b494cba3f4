package rollback

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/golden"
)

var (
	aStanding = Standing{3, 7, 100, Mark{9000, 515}, []Mark{{8990, 1}, {First, 65535}}}
	anAnswer  = Answer{1 << 16, []Finding{{101, Mark{9001, 2}, Mark{8000, 3}}}, 0, 0, false, 7, time.Hour, time.Minute, time.Second, Mark{9000, 515}, []byte("runs")}
)

func TestFormatOfQuestions(t *testing.T) {
	g := golden.Open(t, "questions")
	for duty := range ToCensus + 1 {
		golden.Format[Question]{Encode: func(q Question) []byte { return q.Append(nil) }, Decode: ParseQuestion}.
			Pin(g, fmt.Sprint("a question with duty ", duty), Question{1 << 16, duty, 2, 5, []Standing{aStanding}, maxWait})
	}
	answers := golden.Format[Answer]{Encode: func(a Answer) []byte { return a.Append(nil) }, Decode: ParseAnswer}
	answers.Pin(g, "an answer to a save", anAnswer)
	answers.Pin(g, "one to a census", Answer{Number: 1 << 16, Findings: []Finding{{}, anAnswer.Findings[0]}, Next: ms, Pause: Prompt, Stutters: true})
}

func TestAMessageThatIsCutShortOrMakesNoSenseIsRefused(t *testing.T) {
	question, answer := (&Question{Duty: ToSave, Standings: []Standing{aStanding}}).Append(nil), anAnswer.Append(nil)
	for n := range question {
		if _, err := ParseQuestion(question[:n]); err == nil {
			t.Errorf("%d bytes of a question are taken", n)
		}
	}
	for n := range answer {
		if _, err := ParseAnswer(answer[:n]); err == nil {
			t.Errorf("%d bytes of an answer are taken", n)
		}
	}
	one := []Standing{aStanding}
	for _, q := range []Question{
		{Duty: ToCensus + 1, Standings: one}, {Duty: ToLook}, {Duty: ToCensus, Standings: []Standing{aStanding, aStanding}},
		{Duty: ToRelay, Section: 2, Sections: 2}, {Duty: ToRelay, Section: -1, Sections: 2}, {Duty: ToRelay, Sections: 1 << 40},
	} {
		if _, err := ParseQuestion(q.Append(nil)); err == nil {
			t.Errorf("%+v is taken", q)
		}
	}
}
