package rollback

import "time"

// A stutterGauge finds out that a relay's own machine keeps pausing, from the gaps between turns that should follow each other at once.
// A shard could not tell that from its own pauses, and all shards must leave a chief together.
type stutterGauge struct {
	last time.Duration // turn
	busy bool          // it asked for another
	// quickAt is when a census was last quick. If none has been lately, all may be overloaded, and no chief would do better.
	quickAt time.Duration
	lost    time.Duration // to pauses, beyond half of the time
	badAt   time.Duration // when that was last too much
}

func (g *stutterGauge) tick(now time.Duration) {
	gap := now - g.last
	if g.busy && gap >= Prompt && g.last-g.quickAt < Longest {
		g.lost = min(g.lost+gap/2, 2*maxStutter)
	} else {
		g.lost = max(g.lost-gap/2, 0)
	}
	if g.last = now; g.lost > maxStutter {
		g.badAt = now
	}
}

// isBad holds for long enough that every shard hears of it.
func (g *stutterGauge) isBad() bool { return g.last-g.badAt < Remembered }
