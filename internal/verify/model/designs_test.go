package model

import (
	"flag"
	"testing"
)

var schedules = flag.Int("schedules", 2000, "for each design and size")

// TestDesigns compares the ways to move a record.
func TestDesigns(t *testing.T) {
	const sealing = TermNamesPlacement | NoSeal
	for _, design := range []struct {
		name    string
		without Rule
		safe    bool
	}{
		{"seal the old record", sealing | NoWaitForSeal | RegistryIsAsked, false},
		{"seal it, and ask the registry", sealing | NoWaitForSeal, true},
		{"seal it if it answers, and ask", sealing, false},
		{"terms name placements, and ask", 0, true},
	} {
		for _, nodes := range []int{3, 5} {
			m := Model{Without: design.without, Nodes: nodes, Terms: 8, Campaigns: 4, Faults: 12, Moves: 5}
			r := m.Sample(0, *schedules)
			t.Logf("%s, %d nodes: %v in %d schedules and %d steps: %v", design.name, nodes, r.Violation, r.Schedules, r.States, r.Story)
			if design.safe && r.Violation != None {
				t.Fail()
			}
		}
	}
}
