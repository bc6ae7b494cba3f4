package loop

import (
	"context"
	"testing"
	"time"
)

// Two runners with one seed are a process, and an image of its memory.
func TestAResumedProcessDrawsOtherNumbers(t *testing.T) {
	draw := func(after time.Duration) (n uint64) {
		r := NewRunner(BusyPeriod)
		r.Loop = New(1)
		ctx, stop := context.WithCancel(t.Context())
		r.Loop.After(after, func() { n = r.Loop.Rand().Uint64(); stop() })
		r.Run(ctx)
		return n
	}
	if draw(time.Millisecond) == draw(2*time.Millisecond) {
		t.Error("both have drawn the same number")
	}
}
