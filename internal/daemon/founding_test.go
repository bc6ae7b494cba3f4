package daemon

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFoundingWaitsWhileShardsKeepComing(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		arrivals []time.Duration
		want     time.Duration
	}{
		"all are up":         {[]time.Duration{0, 0}, s},
		"they come slowly":   {[]time.Duration{8 * s, 16 * s, 24 * s, 32 * s}, 32 * s},
		"the last one never": {[]time.Duration{8 * s, 16 * s, time.Hour}, 16*s + latecomers},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			awaitShards(t.Context(), func(context.Context) (down []int) {
				time.Sleep(s)
				for n, at := range c.arrivals {
					if at > time.Since(began) {
						down = append(down, n)
					}
				}
				return down
			})
			if took := time.Since(began); took != c.want {
				t.Errorf("%s: it waited %v, and not %v", name, took, c.want)
			}
		})
	}
}
