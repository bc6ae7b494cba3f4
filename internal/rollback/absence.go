package rollback

import (
	"slices"
	"time"
)

// An absence is a time in which the shard's machine has not run. It may have been paused, or it may have run on and been
// resumed from a snapshot. Its panel has each mark that it confirmed, so it goes on if enough answer and none knows better.
type absence struct {
	open    bool          // no answer leaves until it has been accounted for
	noticed time.Duration // when
	left    time.Duration // when it began; never unless the shard's own clock shows it
	panels  []Panel       // as they were then
}

// Away is told that the shard's process has not run from some time until now.
func (a *Asker) Away(now, left time.Duration) {
	//guard:absence-that-own-clock-shows-is-accounted-for false
	if len(a.members) > 0 {
		a.beAbsent(now, left)
	}
}

func (a *Asker) beAbsent(now, left time.Duration) {
	if !a.absence.open {
		a.absence = absence{open: true, left: left, panels: a.panels}
	}
	a.absence.noticed, a.absence.left = now, min(a.absence.left, left)
	a.shard.Recount()
}

// excuse is told when the machine's `up` was asked, and for how long it had run without a gap. The machine was there, if that was.
func (b *absence) excuse(now, asked, steady time.Duration) {
	//guard:only-up-that-ran-on-excuses-absence steady > now-b.left => true
	if b.left != never && asked > b.noticed && steady > now-b.left {
		b.open = false
	}
}

// withWitnesses adds those that are to account for the absence. In a large cluster some are outside the circle.
func (a *Asker) withWitnesses(asked []*peer) []*peer {
	for _, p := range a.absence.panels {
		for _, host := range p.Witnesses {
			if o := a.witnessAt(host); o != nil && !slices.Contains(asked, o) {
				asked = append(slices.Clip(asked), o)
			}
		}
	}
	return asked
}

// accountForAbsence is told of a look that has passed, and reports whether it may clear calls.
func (a *Asker) accountForAbsence(now time.Duration, k *look) bool {
	// One machine's clock may be at fault. A machine that was away sees every other's run ahead.
	//guard:absence-that-other-clocks-show-is-accounted-for false
	//guard:look-needs-answer false
	if !slices.ContainsFunc(k.to, func(s slot) bool { return s.heard && !s.ranAhead }) {
		a.beAbsent(now, never)
	}
	for _, s := range k.to {
		s.ranAhead = s.ranAhead && !s.heard
	}
	b := &a.absence
	switch {
	case !b.open:
		k.steadies()
		return true
	case a.noted <= b.noticed: // its `up` may yet excuse it
		a.shard.Recount()
		return false
	case k.isGlance || k.began <= b.noticed:
		return false
	}
	heard, ranOn := k.hasHeard(func(*peer) bool { return true }), k.hasHeard(func(o *peer) bool { return !o.wavered })
	//guard:absence-is-accounted-for-by-panel-that-snapshot-had b.panels => a.panels[len(a.panels)-1:]
	for _, p := range b.panels {
		// One of those that saved each mark must answer. It has run on, or else there is room for one more machine that has gone back.
		//guard:absence-is-accounted-for-by-every-witness false
		//guard:machines-that-ran-on-account-for-absence p.Silent(ranOn) >= p.Need => p.Silent(ranOn) >= 0
		if p.Need > 0 && p.Silent(ranOn) >= p.Need && p.Silent(heard) > max(p.Spare(), 0) && a.fate == Serves {
			a.fate = Absent
		}
	}
	b.open = false
	k.steadies()
	return true
}

// hasHeard returns whether a machine of some kind has answered the look.
func (k *look) hasHeard(is func(*peer) bool) func(host string) bool {
	return func(host string) bool {
		return slices.ContainsFunc(k.to, func(s slot) bool { return s.heard && s.Host == host && is(s.peer) })
	}
}

// steadies is told that the look has passed. What befell its machines before that hides no later mark.
func (k *look) steadies() {
	for _, s := range k.to {
		s.wavered = s.wavered && !s.heard
	}
}
