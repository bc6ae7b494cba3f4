// Package clock sleeps in a way that a context can cut short.
package clock

import (
	"context"
	"time"
)

// Sleep reports whether d passed before ctx was done.
func Sleep(ctx context.Context, d time.Duration) bool {
	if d <= 0 { // timers that are already due can crash the race detector under testing/synctest
		return ctx.Err() == nil
	}
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
