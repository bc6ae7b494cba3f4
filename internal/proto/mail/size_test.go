package mail

import (
	"slices"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/mailbox"
	"github.com/ferrybook/mayfly/store"
)

// A letter may be almost full when the largest message is added to it.
func TestTheLargestMessagesFitALetter(t *testing.T) {
	const years = 1e13 // of a counter's growth
	troubled := NodeReport{
		Group: 1e19, Incarnation: 1e9, Role: Recovering, Term: 1e9, Commit: years,
		Trouble: strings.Repeat("<", 1000), ShardSilent: true, Suspect: true,
		Meter:       Meter{Reads: years, Writes: years, BytesRead: years, BytesWritten: years, BytesLogged: years},
		BytesToVote: 1e9, BytesToAnswer: 1e9,
	}
	report := &Report{Nodes: slices.Repeat([]NodeReport{troubled}, group.MaxNodesPerWorker)}
	report.Abridge()
	if first, last := report.Nodes[0], report.Nodes[len(report.Nodes)-1]; first.Trouble != troubled.Trouble || last.Trouble == "" {
		t.Errorf("the abridged report says %q and %q", first.Trouble, last.Trouble)
	}

	relieve := &HandoverRequest{Upto: map[group.ID]store.Incarnation{}}
	for n := range group.ID(group.MaxNodesPerWorker) {
		relieve.Upto[1e19+n] = 1e9
	}
	decision := state.MaxScope + state.MaxID + state.MaxBody + state.MaxAnswer + 64
	page := &Reply{Group: 1, Outcome: state.Outcome{Answer: make([]byte, state.MaxHistory+decision)}}
	longest := group.Group{ID: 1e19, Name: strings.Repeat("n", 64), Shards: []int{1e4, 1e4, 1e4, 1e4, 1e4}, Machine: strings.Repeat("<", state.MaxName), Floor: 1e18, First: 1e19}
	offer := &TakeOn{Assignments: slices.Repeat([]invocation.Assignment{{Group: longest, Incarnation: 1e9}}, MaxTakeOn)}
	for _, m := range []Message{report, relieve, page, offer} {
		if size := len(Encode(m)); size+fullLetter > mailbox.MaxLetter {
			t.Errorf("a %T can take %d bytes", m, size)
		}
	}
}
