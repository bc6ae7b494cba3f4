package witness

import (
	"errors"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/store/memstore"
)

// Bug Z49 across the upgrade. The disk is from format 3, in which an accepted loss kept the records' names.
func TestADiskThatAnOlderProgramReplacedGivesUpNoRecord(t *testing.T) {
	t.Parallel()
	some := []string{route.Partition(1)}
	found := entry{History: History{{Boot: 1, Count: 5}}}
	for name, c := range map[string]struct {
		missed  History
		refused bool
	}{
		"the stand-in had every record":          {History{{Boot: 2, Count: 9}}, true},
		"it had only some":                       {History{{Boot: 2, Count: 9, Partial: true, Holds: some}}, true},
		"its first were noted after the upgrade": {History{{Boot: 2, Count: 9, Partial: true}, {Boot: 3, Count: 12, Format: datadir.Format}}, true},
		"it had none":                            {History{{Boot: 2, Count: 9, Partial: true}}, false},
		"it came only after the upgrade":         {History{{Boot: 2, Count: 9, Format: datadir.Format}}, false},
	} {
		st := listed{memstore.New()}
		d := &disk{Store: st, lister: st, cfg: shard.Config{Cluster: "ours"}}
		if err := d.markLosses(t.Context(), found, Verdict{Missed: c.missed}); errors.Is(err, errReplaced) != c.refused || !c.refused && err != nil {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestARunNotesTheFoldersFormat(t *testing.T) {
	t.Parallel()
	m := newSite(t, withAll)[0]
	m.run(newVolume(t)).counts(2)
	if run := m.mirror.Load().recall(0).History.last(); run.Format != datadir.Format {
		t.Errorf("the witness remembers %+v", run)
	}
}
