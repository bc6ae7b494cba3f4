package witness

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/ferrybook/mayfly/internal/daemon/topology"
)

// A folder hears only of the shards that run. So a seed with a new folder learns of the others from its fellow seeds,
// or nobody would be left to vouch for a disk that is away while they are replaced in turn.

// maxInherited is how many shards a seed asks about in one turn.
const maxInherited = 8

// inherit asks about some shards that the machine knows nothing of.
func (m *Mirror) inherit(ctx context.Context) {
	t, asked := m.cfg.Topology(), 0
	seeds, shards := t.Seeds(), t.Servers[topology.Store]
	if !isAmong(seeds, m.cfg.Self) {
		return
	}
	for _, number := range rand.Perm(len(shards)) {
		if asked == maxInherited || shards[number].Gone() || len(m.recall(number).History) > 0 {
			continue
		}
		asked++
		fellows := slices.DeleteFunc(slices.Clone(m.otherWitnesses()), func(w topology.Machine) bool {
			//guard:seed-inherits-nothing-from-shards-own-machine w.Host == shards[number].Host => false
			return !isAmong(seeds, w.Host) || w.Host == shards[number].Host
		})
		answers, _ := testimony(ask[recollection](ctx, m, fellows, recallPath, report{number: nil}))
		m.mu.Lock()
		if h := legacy(answers, len(fellows)); len(h) > 0 && len(m.remembered[number]) == 0 {
			m.remembered[number], m.firstHand[number], m.unsaved = h, false, true
		}
		m.mu.Unlock()
	}
}

// legacy returns the furthest history that some seeds have. It is nil unless most of those asked know
// of its last run, and none knows of a run that it lacks. So it vouches only for what most of them do.
func legacy(answers []Witness, asked int) (furthest History) {
	answers = slices.DeleteFunc(answers, func(w Witness) bool { return !w.History.heldRecords() })
	for _, w := range answers {
		if w.History.Count() > furthest.Count() {
			furthest = w.History
		}
	}
	dissent := slices.DeleteFunc(slices.Clone(answers), func(w Witness) bool { return w.History.latest().Boot == furthest.latest().Boot })
	//guard:seed-inherits-only-from-most-seeds len(furthest) == 0
	if 2*(len(answers)-len(dissent)) <= asked {
		return nil
	}
	//guard:seed-inherits-nothing-that-seeds-dispute > 0 => < 0
	if slices.ContainsFunc(dissent, func(w Witness) bool { return len(furthest.lacks(w.History)) > 0 }) {
		return nil
	}
	all := report{0: furthest}
	for _, w := range answers {
		all.takeMarks(mark{Boot: w.History.latest().Boot, Mark: w.History.latest().mark()})
	}
	h := slices.Clone(all[0])
	//guard:seed-inherits-no-agreement = nil, => = h[len(h)-1].Agreed,
	h[len(h)-1].Agreed, h[len(h)-1].Inherited = nil, true
	return h
}
