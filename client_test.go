package mayfly

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

func TestCallersThatShareAReadDoNotShareItsAnswer(t *testing.T) {
	shared := state.Outcome{Status: state.Decided, Answer: []byte("free")}
	first, _ := resultOf(shared)
	second, _ := resultOf(shared)
	copy(first.Answer, "sold")
	if string(second.Answer) != "free" {
		t.Errorf("the second caller is told %q", second.Answer)
	}
}
