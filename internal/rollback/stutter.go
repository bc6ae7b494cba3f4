package rollback

import "time"

// A stutterGauge finds out that a relay's own machine keeps pausing, from the gaps between turns that should follow each other at once.
// A shard could not tell that from its own pauses, and all shards must leave a chief together.
type stutterGauge struct {
	last time.Duration // turn
	busy bool          // it asked for another
	// alone says that a census has been quick since the last pause. Otherwise all may be overloaded, and no chief would do better.
	alone bool
	lost  time.Duration // to pauses, beyond half of the time
}

func (g *stutterGauge) tick(now time.Duration, busy bool) {
	gap := now - g.last
	if g.busy && g.alone && gap >= Prompt {
		g.lost = min(g.lost+min(gap, Late)/2, 2*maxStutter) // one long pause is no stutter
	} else {
		g.lost = max(g.lost-gap/2, 0)
	}
	g.last, g.busy, g.alone = now, busy, g.alone && gap < Prompt
}

func (g *stutterGauge) isBad() bool { return g.lost > maxStutter }
