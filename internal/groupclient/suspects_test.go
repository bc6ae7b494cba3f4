package groupclient

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// Bugs QM4 and L76. Node 3 leads when the call is tried. Each rejoin ends a term too, and its leader wins the next.
func TestOnlyACallThatStandsNamedIsBarred(t *testing.T) {
	for _, c := range []struct {
		notices []mail.Verdict
		next    group.Node
		barred  bool
	}{
		{nil, 3, false},
		{nil, 1, false},
		{[]mail.Verdict{mail.Running}, 1, true},
		{[]mail.Verdict{mail.Running, mail.Returned}, 3, false},
		{[]mail.Verdict{mail.Running, mail.Returned}, 1, false},
	} {
		r := newRig()
		k := r.calls[1]
		for i, leader := range three.Nodes() {
			r.hear(mail.Reply{Verdict: mail.NotLeader, Leader: leader, Term: uint64(1 + i)})
		}
		r.loop.Turn(1, 0)
		r.hear(mail.Reply{Serial: r.groups[three.ID].owed.last.Serial, Verdict: mail.Answered, Leader: 3, Term: 3}) // the probe
		if !k.Trial {
			t.Fatal("the call is not on trial")
		}
		for _, v := range c.notices {
			r.hear(mail.Reply{Serial: k.Serial, Verdict: v, Leader: 3, Term: 3})
		}
		r.hear(mail.Reply{Verdict: mail.NotLeader, Leader: c.next, Term: 4})
		if bar := k.suspicion.bar; (bar > 0) != c.barred {
			t.Errorf("after the notices %v, node %d leads, and the call is barred for %v", c.notices, c.next, bar)
		}
	}
}
