package sim

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// Bug K283. On crowded cores a sound seed took over five minutes, and the sweep panicked.
func TestOnlyARunThatStandsStillHangs(t *testing.T) {
	for gap, want := range map[time.Duration]bool{time.Minute: false, 10 * time.Minute: true} {
		synctest.Test(t, func(t *testing.T) {
			var events atomic.Int64
			done := make(chan struct{})
			go func() {
				defer close(done)
				for range 20 {
					time.Sleep(gap)
					events.Add(1)
				}
			}()
			if got := hangs(&events, done); got != want {
				t.Errorf("with an event every %v, that it hangs is %t", gap, got)
			}
			<-done
		})
	}
	opt := Options{events: new(atomic.Int64)}
	if Run(1, opt); opt.events.Load() == 0 {
		t.Error("a run counts no events")
	}
}
