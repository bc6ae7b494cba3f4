package groupclient

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/mailbox"
)

type addressees map[mailbox.Address]bool

func (a addressees) Send(to mailbox.Address, _ []byte) { a[to] = true }

func TestACallerThatHasNotHeardOfAMoveLeadsNoGroupClientBack(t *testing.T) {
	l, mailed := loop.New(1), addressees{}
	c, was, is := New(l, mailed), group.Catalog, group.Catalog
	is.Crew, is.Moves = was.Crew+1, was.Moves+1
	for i, g := range []group.Group{is, was} {
		clear(mailed)
		l.Turn(time.Duration(i+1)*time.Millisecond, 0, func() { c.Do(g, mail.Request{Verb: mail.History}, func(state.Outcome, error) {}) })
		if !mailed[is.Slot(1).Address()] || mailed[was.Slot(1).Address()] {
			t.Errorf("call %d has gone astray, to %v", i+1, mailed)
		}
	}
}
