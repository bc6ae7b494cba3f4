package sim

import (
	"iter"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A costlyToList ledger takes its time only for a feed's items.
type costlyToList struct{ costly }

func (m *costlyToList) Apply(tx state.Tx, command []byte) []byte { return m.Ledger.Apply(tx, command) }

func (m *costlyToList) Items(tx state.Tx, from string) iter.Seq[state.Item] {
	m.spend()
	return m.Ledger.Items(tx, from)
}

// Bug WD1. A new consumer's pages all come to one worker at once.
func TestAFeedsPagesMakeNoTurnLong(t *testing.T) {
	t.Parallel()
	w := withOneWorker(1)
	m := &costlyToList{costly{cost: 2 * ms}}
	w.program = programOf(m)
	w.startKeeper(0, w.newHost("keeper1"))
	r, g := w.routes[0], w.gateways[0]
	opening := r.operation("s1", open)
	w.begin(opening, g, func() {})
	w.await(patience, []*operation{opening})
	m.worker = w.workers[0]

	const pages = 50
	listed := 0
	g.post(func() {
		for range pages {
			page := mail.Request{Verb: mail.History, Feed: true, Command: state.Command{Body: state.View{Kind: state.ViewAll}.Encode()}}
			g.groupClient.Do(r.Group, page, func(o state.Outcome, err error) {
				if err == nil && o.Status == state.Decided {
					listed++
				}
			})
		}
	})
	if !w.runFor(time.Second, func() bool { return listed == pages }) {
		t.Errorf("%d pages of %d have come", listed, pages)
	}
	if m.longest != m.cost {
		t.Errorf("a turn spent %v on pages of %v each", m.longest, m.cost)
	}
}
