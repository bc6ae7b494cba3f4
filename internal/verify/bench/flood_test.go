package bench

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/bench/series"
	"github.com/ferrybook/mayfly/internal/verify/check/history"
)

// The cluster here is a queue that is served at 1,000 a second, and has one hiccup on the way.
func TestAFloodIsAMultipleOfTheMostThatIsCarried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &Load{Workload: Workload{Rate: 300}, clock: history.NewClock(), series: series.NewRecorder()}
		defer l.series.Close()
		cfg := Config{Duration: 30 * time.Second, Multiple: 3}
		steps := l.planFlood(cfg)
		l.schedule(cfg, steps)
		l.start = l.clock.Now()
		go func() {
			for queued := 0; Sleep(t.Context(), 100*time.Millisecond) == nil; {
				now := l.Elapsed()
				for range int(l.Rate * l.pace.at(now) / 10) {
					l.series.Due(series.Writes, now)
					queued++
				}
				for n := 0; n < 100 && queued > 0 && now/time.Second != 5; n, queued = n+1, queued-1 {
					l.series.Decided(series.Call{Stream: series.Writes, Due: now, Admitted: now}, now)
				}
			}
		}()
		at, err := steps[climbing].lead(t.Context(), 0)
		if err != nil || l.most != 1000 {
			t.Fatalf("the most is %v: %v", l.most, err)
		}
		for second, want := range map[time.Duration]float64{0: 300, 14: 300, 15: 3000, 44: 3000, 45: 300, 59: 300, 60: 0} {
			if rate := l.Rate * l.pace.at(at+second*time.Second); math.Round(rate) != want {
				t.Errorf("%d s after the climb the rate is %v, want %v", second, rate, want)
			}
		}
	})
}
