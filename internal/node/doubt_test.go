package node

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A third machine's answer was on its way during the freeze, and comes between a call's round and its stamp.
func TestAnAnswerFromBeforeACallEndsNoDoubt(t *testing.T) {
	const before, arrival = 1_800_000_000_000, time.Hour + 10*time.Millisecond
	l := loop.New(1)
	l.Turn(arrival, before)
	c := clock{loop: l, group: group.Catalog, self: 1, host: 1}
	c.hear(&mail.Peer{From: 2, Wall: before, Echo: arrival, Host: 1})
	c.hear(&mail.Peer{From: 3, Wall: before, Echo: arrival, Host: 2})
	c.doubt(arrival)
	if c.hear(&mail.Peer{From: 4, Wall: before, Echo: time.Hour, Host: 3}); c.toldByQuorum(c.doubted) {
		t.Error("an old answer ends the doubt")
	}
	if c.hear(&mail.Peer{From: 4, Wall: before, Echo: arrival, Host: 3}); !c.toldByQuorum(c.doubted) {
		t.Error("a new answer leaves the doubt")
	}
}

// This machine ran on while the anchor's was frozen for 30 s.
func TestAnUptimeFromBeforeAnAnchorConfirmsNothing(t *testing.T) {
	l := loop.New(1)
	l.Turn(time.Hour, 1_800_000_000_000)
	c := clock{loop: l, group: group.Catalog, self: 1}
	c.hear(&mail.Peer{From: 2, Boot: 7, Uptime: 5000})
	l.Turn(l.Now()+30*time.Second, l.Wall()+30_000)
	if got := c.reachedSince(state.Anchor{Boot: 7, Uptime: 5000, Doubted: true}); got != 0 {
		t.Errorf("the frozen clock is said to have reached %d", got)
	}
	if got := c.reachedSince(state.Anchor{Boot: 7, Uptime: 4999, Doubted: true}); got != 35_000 {
		t.Errorf("an anchor from before the freeze is borne out until %d", got)
	}
}
