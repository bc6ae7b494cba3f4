package witness

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/daemon/circle"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/rollback"
)

// This file says which machines save a shard's marks, and hands over from one such panel to the next.

// PanelOf returns that of a machine's shards. The seeds come first, because a shard that starts waits for them.
func PanelOf(t topology.Topology, self string) rollback.Panel {
	return panelOf(t, circle.Of(t, self), self)
}

func panelOf(t topology.Topology, c *circle.Circle, self string) (p rollback.Panel) {
	few := t.FewSeeds()
	switch {
	//guard:many-machines-save-each-mark len(t.Machines) >= rollback.ManyMachines => false
	case few == nil && len(t.Machines) >= rollback.ManyMachines && len(t.Machines) <= rollback.MostMachines:
		p.Need = rollback.Saves(len(t.Machines), largestZone(t.Machines)) - 1
	//guard:steps-need-witness-besides-own-folder false
	case !slices.Contains(few, self):
		p.Need = 1
	}
	var first, second, rest []string
	seeds := t.Seeds()
	machines := c.Members
	if p.Spare() > 0 {
		machines = slices.Concat(c.Members, c.Rest)
	}
	for _, w := range machines {
		switch {
		case isAmong(seeds, w.Host):
			first = append(first, w.Host)
		case isAmong(c.Witnesses, w.Host):
			second = append(second, w.Host)
		case p.Spare() > 0: // otherwise no disk would wait for its word
			rest = append(rest, w.Host)
		}
	}
	turn := 0
	if own := t.ShardsOn(self); len(own) > 0 && len(first) > 0 {
		turn = own[0] / len(own) % len(first)
	}
	p.Witnesses = slices.Concat(first[turn:], first[:turn], second, rest)
	if p.Spare() > 0 {
		p.Ranked = len(first) + len(second)
	}
	return p
}

// largestZone returns how many of some machines may fail together. With under three zones no route bears the loss of each.
func largestZone(machines []topology.Machine) (most int) {
	in := map[string]int{}
	for _, m := range machines {
		in[m.Zone]++
		most = max(most, in[m.Zone])
	}
	if len(in) < 3 {
		return 1
	}
	return most
}

func (m *Mirror) panel() rollback.Panel { return panelOf(m.cfg.Topology(), m.circle(), m.cfg.Self) }

// deadHosts returns the machines that are not called, and may yet come back.
func deadHosts(t topology.Topology) (dead []string) {
	for _, m := range t.List.Machines {
		if m.Dead {
			dead = append(dead, m.Host)
		}
	}
	return dead
}

// A handover is the part of a lookout that goes from one panel to the next.
//
// A disk names its panels, since its machine's list may go back with it. It is judged by the last. So each earlier one must
// save a mark that follows the commit which names its successor: a disk from before that commit then lacks the mark.
type handover struct {
	named   []rollback.Panel // in the disk's next entry; each saves every mark
	owed    []rollback.Panel // the same, less the machines that have left
	stored  int              // how many of them the disk is known to name
	settles rollback.Step    // the mark that follows that; zero until it is wanted
}

// seatPanel's caller holds mu.
func (l *lookout) seatPanel(given receipt) {
	if l.tally == nil || given.Home == "" {
		return
	}
	if n := len(l.named); n > 0 && l.named[n-1].IsLike(given.Panel) {
		l.named = l.named[:n-1]
	}
	l.named = append(slices.Clip(l.named), given.Panel)
	l.owed = slices.Clone(l.named)
	for i, p := range l.owed[:len(l.owed)-1] {
		isCalled := func(host string) bool { return isAmong(given.Others, host) || isAmong(given.Rest, host) }
		// One that has left is silent in every proof, so it may count as having saved.
		//guard:dead-machine-is-still-owed-marks slices.Contains(given.Dead, host) => false
		l.owed[i].Need -= p.Silent(func(host string) bool { return isCalled(host) || slices.Contains(given.Dead, host) })
		if p.Spare() <= 0 && p.Silent(isCalled) == len(p.Witnesses) { // it proves nothing
			l.owed[i].Need = 0
		}
	}
	l.asker.SavedBy(l.owed...)
}

// panels returns those that the disk is to name.
func (l *lookout) panels() []rollback.Panel {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.named
}

// hasStored is told that the disk names some panels.
func (l *lookout) hasStored(panels []rollback.Panel) {
	l.mu.Lock()
	defer l.mu.Unlock()
	// The first may have been dropped since, and then the next count will do.
	if len(panels) > 1 && l.stored == 0 && slices.EqualFunc(panels, l.named, rollback.Panel.IsLike) {
		l.stored = len(panels)
	}
}

// handOver's caller holds mu, in a turn of the shard's loop.
func (l *lookout) handOver() {
	switch {
	case l.stored == 0:
	case l.settles == 0:
		l.settles = l.tally.Next()
	//guard:old-panel-saves-mark-that-follows-change true
	case l.tally.IsClear(l.settles):
		l.named, l.stored, l.settles = l.named[l.stored-1:], 0, 0
		l.seatPanel(*l.given.Load())
	}
}
