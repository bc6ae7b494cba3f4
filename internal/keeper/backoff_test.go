package keeper

import (
	"testing"
	"time"
)

// Bug L74.
func TestOnlyMovesThatMayNotHaveHelpedAreSpacedOut(t *testing.T) {
	for name, test := range map[string]struct {
		hosts  string
		reason launchReason
		waits  bool
	}{
		"a crew leaves one host":   {"aaaa", retirement, false},
		"it leaves one after one":  {"abcd", retirement, true},
		"it is moved to that host": {"aaaa", relocation, true},
	} {
		var b moveBackoff
		for _, host := range test.hosts {
			w := &worker{cutOff: []int{2}, launchedFor: test.reason}
			w.Host = string(host)
			b.moved(time.Second, w)
		}
		if waits := b.until > time.Second; waits != test.waits {
			t.Errorf("%s: the next move waits until %v", name, b.until)
		}
	}
}
