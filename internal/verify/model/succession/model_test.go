package succession

import (
	"flag"
	"fmt"
	"testing"
)

// -deep searches millions of states. It is off because it takes minutes, for a few seconds. Use it after a change
// to the steps of a succession. See journal/decisions/successions-model.md.
var deep = flag.Bool("deep", false, "search for minutes, within wider bounds")

const anyViolation = ^Violation(0)

func TestNoStateBreaksAPromise(t *testing.T) {
	models := []Model{
		{Nodes: 3, Groups: 2, Keepers: 1, Mounts: 3, Writes: 1},
		{Nodes: 3, Groups: 2, Keepers: 2, Mounts: 1, Writes: 2},
		{Nodes: 3, Groups: 3, Keepers: 1, Mounts: 1, Writes: 2},
	}
	if *deep {
		models = []Model{
			{Nodes: 3, Groups: 2, Keepers: 1, Mounts: 6, Writes: 2},
			{Nodes: 3, Groups: 2, Keepers: 2, Mounts: 3, Writes: 2},
			{Nodes: 3, Groups: 3, Keepers: 1, Mounts: 3, Writes: 2},
			{Nodes: 3, Groups: 3, Keepers: 2, Mounts: 2, Writes: 1},
			{Nodes: 5, Groups: 2, Keepers: 1, Mounts: 5, Writes: 1},
		}
	}
	for _, m := range models {
		t.Run(fmt.Sprintf("nodes=%d,groups=%d,keepers=%d,mounts=%d,writes=%d", m.Nodes, m.Groups, m.Keepers, m.Mounts, m.Writes), func(t *testing.T) {
			t.Parallel()
			wantNoViolation(t, m)
		})
	}
}

func wantNoViolation(t *testing.T, m Model) {
	found := m.Exhaust(anyViolation)
	t.Logf("%d states", found.States)
	if found.Violation != 0 {
		t.Errorf("%v: %v", found.Violation, found.Story)
	}
}

// Each search finds a violation without its rule, and none with it.
func TestNoRuleCanBeRemoved(t *testing.T) {
	var removed Rule
	for _, removal := range []struct {
		rule            Rule
		name            string
		keepers, mounts int
		ending          Violation
	}{
		{SuccessorHasNewID, "the successor has a new ID", 1, 5, Overwritten},
		{RecordsAreClosed, "records are closed", 1, 0, TwoLedgers},
		{RegistryIsAsked, "the registry is asked", 1, 4, TwoLedgers},
		{GroupEndsFirst, "the group ends first", 1, 4, TwoLedgers},
		{LogIsChosenLast, "the log is chosen last", 1, 0, LeftBehind},
		{ChoiceIsStored, "the choice is stored", 1, 2, RecordsDiffer},
		{LateWritersAreFenced, "late writers are fenced", 2, 0, Overwritten},
	} {
		removed |= removal.rule
		t.Run(removal.name, func(t *testing.T) {
			t.Parallel()
			m := Model{Nodes: 3, Groups: 2, Keepers: removal.keepers, Mounts: removal.mounts, Writes: 1}
			wantNoViolation(t, m)
			m.Without = removal.rule
			found := m.Exhaust(removal.ending)
			t.Logf("%v after %d states: %v", found.Violation, found.States, found.Story)
			if found.Violation != removal.ending {
				t.Errorf("without it, nothing ends in %v", removal.ending)
			}
		})
	}
	if removed != allRules {
		t.Errorf("the rules %b are never removed", allRules&^removed)
	}
}
