package shard

import (
	"testing"
	"time"
)

// Bug QO4. A shard polled for its witnesses every half millisecond, however late they were.
func TestOnlyAShardWhoseAnswersAreAllLateTakesFewerTurns(t *testing.T) {
	const ms, tick = time.Millisecond, 500 * time.Microsecond
	for name, c := range map[string]struct {
		quickest, oldest time.Duration
		least, most      int // turns in a second
	}{
		"all are quick":   {5 * ms, 5 * ms, 2000, 2000},
		"one is held up":  {5 * ms, time.Second, 2000, 2000},
		"all are late":    {200 * ms, 400 * ms, 125, 125},
		"none is allowed": {0, time.Second, 125, 125},
	} {
		var g lag
		turns := 0
		for now := time.Duration(0); now < time.Second; now += max(tick, g.lull(now, c.oldest)) {
			if turns++; c.quickest > 0 {
				g.answered(c.quickest)
			}
		}
		if turns < c.least || turns > c.most {
			t.Errorf("%s: %d turns", name, turns)
		}
	}
}
