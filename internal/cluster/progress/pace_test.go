package progress

import (
	"testing"
	"time"
)

func TestAQuietShardLooksAsSeldomAsItsStoreAllows(t *testing.T) {
	const ms = time.Millisecond
	for name, tc := range map[string]struct {
		store, callEvery time.Duration
		least, most      int64 // looks in a second
	}{
		"quiet and slow":  {10 * ms, 2 * ms, 100, 125},
		"quiet and quick": {ms, 2 * ms, 190, 220},
		"busy":            {10 * ms, ms / 2, 190, 220},
		"once hung":       {time.Minute, 4 * ms, 60, 80},
	} {
		t.Run(name, func(t *testing.T) {
			nineSeated(t, func(t *testing.T, w *watched) {
				for range 1000 {
					w.StoreTook(tc.store)
				}
				before := w.peers[0].asked.Load()
				for range time.Second / tc.callEvery {
					w.Admit()
					time.Sleep(tc.callEvery)
				}
				if looks := w.peers[0].asked.Load() - before; looks < tc.least || looks > tc.most {
					t.Errorf("%d looks in a second", looks)
				}
				w.keepsClearing(t, max(min(tc.store, 15*ms), 2*lookEvery))
			})
		})
	}
}
