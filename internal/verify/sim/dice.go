package sim

import (
	"math"
	"math/rand/v2"
	"time"
)

const ms = time.Millisecond

// dice are the only source of chance in a run.
type dice struct{ *rand.Rand }

func newDice(seed uint64) dice { return dice{rand.New(rand.NewPCG(seed, 0x73696d))} }

// chance is true with probability p.
func (d dice) chance(p float64) bool { return p > 0 && d.Float64() < p }

// spread draws from lo to hi, evenly over the orders of magnitude between them.
func (d dice) spread(lo, hi float64) float64 { return lo * math.Pow(hi/lo, d.Float64()) }

// span is spread for durations.
func (d dice) span(lo, hi time.Duration) time.Duration {
	return time.Duration(d.spread(float64(lo), float64(hi)))
}

// upto draws evenly from 0 to limit.
func (d dice) upto(limit time.Duration) time.Duration {
	return time.Duration(d.Int64N(int64(limit) + 1))
}

func pick[T any](d dice, from ...T) T { return from[d.IntN(len(from))] }
