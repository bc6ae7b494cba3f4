package solo

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A lastWord raises an alarm and retires its scope as it sends. Its Replied breaks a limit, unless it is mended.
type lastWord struct{ mended *bool }

func (lastWord) Apply(tx state.Tx, _ []byte) []byte {
	tx.Alarm("alarms", 3)
	tx.Send("last", state.Address{Group: "nowhere", Scope: "s"}, nil, 0)
	tx.Retire()
	return nil
}

func (m lastWord) Replied(tx state.Tx, _ string, _ []byte, r state.Reply) {
	if !*m.mended {
		tx.Send("", r.From, nil, 0)
	}
}

func (lastWord) Query(state.Tx, []byte) []byte { return nil }
func (lastWord) Recheck(state.Tx, string)      {}

// Bug BC5.
func TestAScopeKeepsItsAlarmAndItsLetterUntilItsLastRepliedHasRun(t *testing.T) {
	mended, stuck := false, false
	release, err := state.Describe(lastWord{&mended})
	if err != nil {
		t.Fatal(err)
	}
	n := NewNetwork(Config{Release: release, Version: 1, Now: 1, Panicked: func(*state.Panic) {}, Stuck: func(error) { stuck = true }})
	g := n.Create("g")
	n.Write("g", state.Command{Scope: "s", ID: "1"})
	if box := g.state.Outbox(); !stuck || box.Rows != 1 || box.Alarms != 3 {
		t.Fatalf("a Replied that breaks a limit leaves %+v", box)
	}
	mended = true
	clear(n.members["g"].stuck)
	if n.Run(); g.state.Outbox().Alarms != 0 || g.Read("s", nil).Status != state.Retired {
		t.Errorf("the scope is not retired, or has left %+v", g.state.Outbox())
	}
}
