package streams

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/golden"
)

func TestAGroupFollowsOneRunOfEachSender(t *testing.T) {
	g := newGroup(t)
	for _, c := range []struct {
		what  string
		trail Trail
		want  Verdict
	}{
		{"the first", Trail{7, []Link{{1, 10}}}, Done},
		{"one that overtakes", Trail{7, []Link{{1, 10}, {2, 20}, {3, 30}}}, Done},
		{"the overtaken", Trail{7, []Link{{1, 10}, {2, 20}}}, Done},
		{"another run's first", Trail{7, []Link{{1, 10}, {2, 21}}}, Twinned},
		{"one as far on", Trail{7, []Link{{1, 10}, {2, 21}, {3, 31}}}, Twinned},
		{"one further on", Trail{7, []Link{{1, 10}, {2, 21}, {3, 31}, {4, 41}}}, Twinned},
		{"one after the group has gone back", Trail{7, []Link{{8, 80}, {9, 90}}}, Done},
		{"another sender's, in the same slot", Trail{7 + senderSlots, []Link{{1, 11}}}, Done},
	} {
		op := Op{Verb: Trace, Trail: c.trail}
		if got := golden.Must(DecodeResults(g.apply(op.AppendTo(nil)).Answer))[0].Verdict; got != c.want {
			t.Errorf("%s gets %v", c.what, got)
		}
	}
}
