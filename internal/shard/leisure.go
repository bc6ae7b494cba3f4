package shard

import "time"

const (
	// A shard is quiet while it has fewer than quietParts writes and reads in quietSpan. Waking is then most of its work.
	quietParts = 800
	quietSpan  = 100 * time.Millisecond
	// MaxLeisure bounds the leisure.
	MaxLeisure = 10 * time.Millisecond
)

// A leisure is how long a quiet shard's calls wait for its store anyway. Its turns and looks
// are spaced by that, so that calls share them. See journal/decisions/quiet-crews.md.
type leisure struct {
	median time.Duration // about that of the calls
	parts  int           // in this span
	ends   time.Duration // this span
	busy   bool          // in the last
}

// took is told of a call that the store has finished. Each moves the median only a step, so a store that has hung leaves no mark.
func (e *leisure) took(d time.Duration, parts int) {
	const step = 50 * time.Microsecond
	e.median += min(max(min(d, 2*MaxLeisure)-e.median, -step), step)
	e.parts += parts
}

// at returns the leisure, which is zero for a busy shard.
func (e *leisure) at(now time.Duration) time.Duration {
	if now >= e.ends {
		e.busy, e.parts, e.ends = e.parts >= quietParts, 0, now+quietSpan
	}
	if e.busy || e.parts >= quietParts {
		return 0
	}
	return min(e.median, MaxLeisure)
}

// parts returns how many writes or reads a call brings. Any frames but its last are as a rule copies.
func (c *call) parts() int {
	if frames := c.request.Frames; len(frames) > 0 {
		return frames[len(frames)-1].Parts
	}
	return max(len(c.request.Queries), 1)
}
