package spawn

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

const (
	keepers      = 3
	fewestFronts = 2
	mostMachines = 10_000
)

// A Layout deals roles to a number of machines, which are numbered from 0. The first have a shard
// each, and the first five of those are the seeds. Next come the fronts, with a gateway and a mailbox
// server each, and a keeper on the first three. The rest have a launcher. If those are fewer than
// five, the shards' machines have one too. The machines are dealt to the zones in turn.
type Layout struct {
	Machines int `json:"machines"`
	Shards   int `json:"shards"` // a fifth by default, and at least 5
	Fronts   int `json:"fronts"` // a tenth by default, and at least 3
	Zones    int `json:"zones,omitempty"`
}

// Complete fills in the defaults, and returns an error if no cluster can have the layout.
func (l *Layout) Complete() error {
	l.Shards, l.Fronts = cmp.Or(l.Shards, max(l.Machines/5, group.MaxNodes)), cmp.Or(l.Fronts, max(l.Machines/10, keepers))
	switch {
	case l.Shards < group.MaxNodes || l.Fronts < fewestFronts:
		return fmt.Errorf("at least %d machines must have shards, and %d be in front", group.MaxNodes, fewestFronts)
	case l.Zones < 0 || l.Zones > l.Machines:
		return fmt.Errorf("%d machines cannot be in %d zones", l.Machines, l.Zones)
	case l.Machines > mostMachines:
		return fmt.Errorf("a cluster has at most %d machines", mostMachines)
	case l.Shards > l.Machines || l.Fronts > l.Machines-l.Shards:
		return fmt.Errorf("%d machines are too few for %d with shards and %d in front", l.Machines, l.Shards, l.Fronts)
	}
	return nil
}

// FirstFront returns the number of the first machine in front.
func (l Layout) FirstFront() int { return l.Shards }

// FirstLauncher returns the number of the first machine that has only a launcher, or Machines if none has.
func (l Layout) FirstLauncher() int { return l.Shards + l.Fronts }

// Zone returns the number of a machine's zone.
func (l Layout) Zone(machine int) int { return machine % max(l.Zones, 1) }

// Tables returns the [[machines]] tables of a cluster file.
func (l Layout) Tables(host func(machine int) string) string {
	var text strings.Builder
	table := func(from, to int, roles ...string) {
		zones := max(l.Zones, 1)
		for first := from; first < min(from+zones, to); first++ {
			text.WriteString("[[machines]]\nhosts = [")
			for i := first; i < to; i += zones {
				fmt.Fprintf(&text, "%q, ", host(i))
			}
			text.WriteString("]\n")
			if l.Zones > 0 {
				fmt.Fprintf(&text, "zone = \"zone-%d\"\n", l.Zone(first))
			}
			for _, role := range roles {
				fmt.Fprintf(&text, "%s = 1\n", role)
			}
		}
	}
	table(0, l.Shards, "shards")
	if l.Machines-l.FirstLauncher() < group.MaxNodes {
		table(0, l.Shards, "launchers")
	}
	table(l.FirstFront(), l.FirstLauncher(), "gateways", "mailboxes")
	table(l.FirstFront(), l.FirstFront()+min(l.Fronts, keepers), "keepers")
	table(l.FirstLauncher(), l.Machines, "launchers")
	return text.String()
}
