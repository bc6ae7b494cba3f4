package witness

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/rollback"
)

// panel returns that of the machine's shards. The seeds come first, because a shard that starts waits for them.
func (m *Mirror) panel() (p rollback.Panel) {
	t, c := m.cfg.Topology(), m.circle()
	//guard:steps-need-witness-besides-own-folder false
	if !m.isOwnWitness() {
		p.Need = 1
	}
	var first, rest []string
	seeds := t.Seeds()
	for _, w := range c.Members {
		if isAmong(seeds, w.Host) {
			first = append(first, w.Host)
		} else if isAmong(c.Witnesses, w.Host) {
			rest = append(rest, w.Host)
		}
	}
	turn := 0
	if own := t.ShardsOn(m.cfg.Self); len(own) > 0 && len(first) > 0 {
		turn = own[0] / len(own) % len(first)
	}
	p.Witnesses = slices.Concat(first[turn:], first[:turn], rest)
	return p
}

// seatPanel's caller holds mu.
func (l *lookout) seatPanel(given receipt) {
	if l.tally != nil && given.Home != "" {
		l.asker.SavedBy(l.panels()...)
	}
}

func (l *lookout) panels() []rollback.Panel { return []rollback.Panel{l.given.Load().Panel} }

// standInsOf returns the machines that may save a mark in place of this one's folder.
func (m *Mirror) standInsOf(rollback.Panel) []topology.Machine {
	return slices.DeleteFunc(slices.Clone(m.cfg.Topology().Seeds()), func(s topology.Machine) bool { return s.Host == m.cfg.Self })
}
