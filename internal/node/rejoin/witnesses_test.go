package rejoin

import (
	"math/bits"
	"testing"

	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/quorum"
)

// Of each quorum, the witnesses must have a trusted record, or every record, or enough that are not lost.
// This tries every state of every record, with no warrant, with the wait's and with an operator's.
func TestWhichRecordsMakeAWitnessSet(t *testing.T) {
	const silent, lost, suspect, trusted, boot = 0, 1, 2, 3, 7
	for _, size := range []int{1, 3, 5} {
		g := group.Group{Shards: []int{0, 1, 2, 3, 4}[:size]}
		for trust, enough := range map[quorum.Trust]int{0: size + 1, quorum.InPairs: 2, quorum.Alone: 1} {
			warrant := quorum.Warrant{Boot: boot, Without: map[int]quorum.Trust{0: trust, 1: trust, 2: trust, 3: trust, 4: trust}}
			for states := range 1 << (2 * size) {
				var in [4]uint // the nodes in each state
				r, vs, records := rejoin{Config: Config{Record: &record.Access{Group: g}}, warrants: map[int]quorum.Warrant{}}, views{}, make([]quorum.Record, size)
				for i, n := range g.Nodes() {
					state := states >> (2 * i) & 3
					in[state] |= 1 << i
					if r.failed[n] = state == silent; state != silent {
						vs[n].Boot, r.warrants[g.Shard(n)] = boot, warrant
						vs[n].Joined = [...]wal.Epoch{suspect: boot + 1, trusted: boot}[state]
						records[i] = quorum.Record{Boot: boot, Trusted: state == trusted, Lost: state == lost, Warrant: warrant}
					}
				}
				want := bits.OnesCount(in[lost]) < g.Quorum()
				for q := range uint(1) << size {
					covered := q&in[trusted] != 0 || q&in[silent] == 0 || bits.OnesCount(q&in[suspect]) >= enough
					want = want && (covered || bits.OnesCount(q) != g.Quorum())
				}
				if got := r.suffice(vs); got != want || quorum.Suffice(g, records) != want {
					t.Fatalf("with trust %d, and silent, lost, suspect and trusted records %05b: %v", trust, in, got)
				}
			}
		}
	}
}
