// Package chance is the runtime's generator as a [rand.Source], for code that has no loop to draw from.
package chance

import "math/rand/v2"

// A Source is seeded by the system, and safe for concurrent use.
type Source struct{}

func (Source) Uint64() uint64 { return rand.Uint64() }
