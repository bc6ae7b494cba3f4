package groupclient

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// Bug L76. Each rejoin ends a term, and its leader wins the next.
func TestALeaderThatIsElectedAgainBarsNoCall(t *testing.T) {
	for last, barred := range map[group.Node]bool{3: false, 1: true} {
		r := newRig()
		k := r.calls[1]
		for i, leader := range three.Nodes() {
			r.hear(mail.Reply{Verdict: mail.NotLeader, Leader: leader, Term: uint64(1 + i)})
		}
		r.loop.Turn(1, 0)
		r.hear(mail.Reply{Serial: r.groups[three.ID].owed.last.Serial, Verdict: mail.Answered, Leader: 3, Term: 3}) // the probe
		if !k.onTrial {
			t.Fatal("the call is not on trial")
		}
		r.hear(mail.Reply{Verdict: mail.NotLeader, Leader: last, Term: 4})
		if bar := k.suspicion.bar; (bar > 0) != barred {
			t.Errorf("node %d follows node 3, and the call is barred for %v", last, bar)
		}
	}
}
