package health

import (
	"math"
	"time"
)

const (
	// congestionHalfLife is how fast an answer ceases to be news.
	congestionHalfLife = Doubt
	// crowd is how many answers it takes to be half believed. Fewer may be one caller's bad luck.
	crowd = 4
	// mostCongestion is the most that one answer counts for.
	mostCongestion = 10 * Tick
)

// A Congestion is how long the answers took that are coming in just now, from many senders.
//
// While they are late, silence is no sign that anything is lost, and to ask again would only make
// them later. The dead never answer late, so they are given up as soon as ever.
type Congestion struct {
	sum, count float64 // as of at
	at         time.Duration
}

// Observe notes an answer, also one that has come too late to be of use.
func (c *Congestion) Observe(took, now time.Duration) {
	left := c.left(now)
	c.sum, c.count, c.at = c.sum*left+float64(min(took, mostCongestion)), c.count*left+1, now
}

// Allowance returns how much longer than usual to wait for an answer.
func (c *Congestion) Allowance(now time.Duration) time.Duration {
	left := c.left(now)
	return Threshold(time.Duration(c.sum * left / (c.count*left + crowd)))
}

func (c *Congestion) left(now time.Duration) float64 {
	return math.Exp2(-float64(now-c.at) / float64(congestionHalfLife))
}
