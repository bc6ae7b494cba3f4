// Package chance is the runtime's generator as a [rand.Source], for code that has no loop to draw from.
package chance

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// A Source is seeded by the system, and safe for concurrent use. Two processes that are resumed
// from one image of memory would draw the same numbers, so the times of all draws are stirred in.
type Source struct{}

var times atomic.Uint64

func (Source) Uint64() uint64 {
	return rand.NewPCG(rand.Uint64(), times.Add(uint64(time.Now().UnixNano()))).Uint64()
}
