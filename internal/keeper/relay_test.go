package keeper

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// Bug A130. A gateway that reaches no worker must not take the keeper from its staffing.
func TestAKeeperRelaysOnlySoManyCalls(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1, 5)
	k := w.steady()
	relayed := func(r *mail.Request) (count uint64) {
		k.do(func() {
			k.staffed(w.groups[0].ID).nodes[0].report = &mail.NodeReport{Role: mail.Leader, Term: 1}
			before := k.out.Messages
			for range 10 * maxRelayed {
				k.Receive([]mail.Message{r})
			}
			count = k.out.Messages - before
		})
		return count
	}
	if n := relayed(&mail.Request{Group: 12345}); n != 0 {
		t.Errorf("%d calls to an unknown group were relayed", n)
	}
	for range 2 {
		if n := relayed(&mail.Request{Group: w.groups[0].ID}); n != maxRelayed {
			t.Errorf("%d calls were relayed at once, want %d", n, maxRelayed)
		}
		w.run(2 * aliveEvery)
	}
}
