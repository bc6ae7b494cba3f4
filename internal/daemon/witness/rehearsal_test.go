package witness

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"
)

// Bugs BB4 and BF10. The shard is on m0, and machines from the sixth on have only a launcher.
func TestARehearsalSaysWhetherWritesWouldGoOn(t *testing.T) {
	t.Parallel()
	spoil := func(m *machine) {
		for os.Mkdir(m.stepsFile(), 0o700) != nil { // a late save may make the file again
			os.Remove(m.stepsFile())
		}
	}
	for name, test := range map[string]struct {
		machines int
		fault    func([]*machine)
		stopped  []int
		goesOn   bool
	}{
		"two of six":                        {6, func([]*machine) {}, []int{3, 4}, true},
		"two of six, beside a bad folder":   {6, func(site []*machine) { spoil(site[5]) }, []int{3, 4}, false},
		"one of six, beside a bad folder":   {6, func(site []*machine) { spoil(site[5]) }, []int{4}, true},
		"two of six, beside a cut link":     {6, func(site []*machine) { cutOff(true, site[1]) }, []int{3, 4}, false},
		"two of five, beside a cut link":    {5, func(site []*machine) { cutOff(true, site[1]) }, []int{3, 4}, true},
		"three of five, and its own folder": {5, func(site []*machine) { site[0].makeReadOnly() }, []int{2, 3, 4}, false},
		"two of five, and its own folder":   {5, func(site []*machine) { site[0].makeReadOnly() }, []int{3, 4}, true},
		"one of eight, beside two dead":     {8, func(site []*machine) { powerOff(site[5:7]...) }, []int{1}, true},
		"one of eight, beside three dead":   {8, func(site []*machine) { powerOff(site[5:]...) }, []int{1}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site := siteOf(t, test.machines)
			s := site[0].serves(newVolume(t))
			var without []string
			for _, n := range test.stopped {
				without = append(without, fmt.Sprint("m", n))
			}
			// A busy host may make a machine too late, which refuses.
			passes := func() bool {
				return s.turns(20*time.Second, func() bool { return s.steps.rehearse(t.Context(), without) == nil })
			}
			if !passes() {
				t.Fatal("with no fault:", s.steps.rehearse(t.Context(), without))
			}
			test.fault(site)
			if test.goesOn && !passes() {
				t.Fatal("it is refused:", s.steps.rehearse(t.Context(), without))
			}
			if !test.goesOn && s.steps.rehearse(t.Context(), without) == nil {
				t.Fatal("it says that writes would go on")
			}
			for _, n := range test.stopped {
				powerOff(site[n])
			}
			if test.goesOn {
				s.confirms()
			} else {
				s.confirmsNothing()
			}
		})
	}
}

// Bug BB4.
func TestAMachineSaysThatItsFolderFails(t *testing.T) {
	t.Parallel()
	m := siteOf(t, 6)[5]
	trouble := func() (said string) {
		m.mirror.Load().Save()
		if err := m.cfg.Control.Get(t.Context(), m.address, TroublePath, &said); err != nil {
			t.Fatal(err)
		}
		return said
	}
	mend := m.makeReadOnly()
	m.mirror.Load().hear(report{0: {{Boot: 9, Count: 1}}})
	if said := trouble(); !strings.Contains(said, "cannot be written") {
		t.Errorf("it says %q", said)
	}
	if mend(); trouble() != "" {
		t.Error("once it is mended, it says:", trouble())
	}
}
