package node

import (
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// When most of a crew has died, the survivors would win nearly every election, and replay every log on their
// few cores. So they leave that to the new workers. Nothing here bears on safety. See journal/storms.md.

// loadMargin is by how much a worker's load must exceed a newcomer's: that of a tenth of a second's elections.
const loadMargin = 40 * idleWork

// busierThan reports whether this node has lost a leader, and its worker leads far more than a newcomer's.
func (e *election) busierThan(newcomer group.Node) bool {
	m := e.m
	return e.former != 0 && m.crowded() && m.cfg.Crew.Load(m.cfg.Self) >= m.cfg.Crew.Load(newcomer)+loadMargin
}

// invite gives a newcomer a head start. Its log may be too short, so this node still stands soon.
func (e *election) invite(newcomer group.Node) {
	e.m.reached("a newcomer is invited to stand")
	e.m.signal(newcomer, mail.SignalStand)
	e.campaign.Reset(stagger + e.campaignDelay())
}

// invited spares a new node its wait for a leader's greeting.
func (e *election) invited() {
	if e.leaderless() && e.tries == 0 && !e.backing() {
		e.campaign.Within(0)
	}
}
