package keeper

import (
	"testing"
	"time"
)

// Bug L28. A cluster restarts, and one of its two machines has no room. The other has, and starts 80 workers a second.
func TestCrewsThatWaitOnlyForTheWindowKeepTheirWorkers(t *testing.T) {
	w := newWorld(t, 200, 1, 2)
	w.suspect, w.perStart, w.full = true, 12*ms, map[string]bool{w.launchers[0].Name: true}
	w.start("a")
	w.until("all staffed", 30*time.Second, w.staffed)
	if w.dismissed > 0 {
		t.Errorf("%d workers were sent away", w.dismissed)
	}
}
