package witness

import (
	"testing"
	"time"
)

func TestAQuietShardLooksAsSeldomAsItsStoreAllows(t *testing.T) {
	const ms = time.Millisecond
	for name, tc := range map[string]struct {
		leisure, callEvery time.Duration
		least, most        int64 // looks in a second
	}{
		"quiet and slow":  {10 * ms, 2 * ms, 100, 125},
		"quiet and quick": {ms, 2 * ms, 190, 220},
		"busy":            {0, ms / 2, 190, 220},
	} {
		t.Run(name, func(t *testing.T) {
			nineSeated(t, func(t *testing.T, w *watched) {
				w.SetLeisure(tc.leisure)
				before := w.peers[0].asked.Load()
				for range time.Second / tc.callEvery {
					w.Admit()
					time.Sleep(tc.callEvery)
				}
				if looks := w.peers[0].asked.Load() - before; looks < tc.least || looks > tc.most {
					t.Errorf("%d looks in a second", looks)
				}
				w.keepsClearing(t, max(tc.leisure, 2*lookEvery))
			})
		})
	}
}
