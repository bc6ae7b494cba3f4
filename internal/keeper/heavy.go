package keeper

import (
	"cmp"
	"slices"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// Small workers spread themselves over the launchers, since there are many. Large ones are few, and two may fill a machine
// while others are idle. So keepers tell each other where theirs are. See journal/decisions/spreading-large-workers.md.
const (
	heavyNodes = 40  // make a worker large
	maxHeavy   = 256 // are named in a letter
)

func (c *crew) isHeavy() bool { return len(c.groups) >= heavyNodes }

// heavyLaunchers names the launcher of each large worker that this keeper has or is starting, but for one slot's.
func (k *Keeper) heavyLaunchers(but *slot) (names []string) {
	for _, c := range k.crews {
		for i := 0; c.isHeavy() && i < len(c.slots); i++ {
			if at := c.slots[i].nextLauncher(); at != nil && &c.slots[i] != but {
				names = append(names, at.Name)
			}
		}
	}
	slices.Sort(names)
	return names
}

// heavyBeside counts, by launcher, the large workers that a slot's next one would run beside.
func (k *Keeper) heavyBeside(s *slot) map[string]int {
	names, counts := k.heavyLaunchers(s), map[string]int{}
	for _, others := range k.membership.heavy {
		names = append(names, others...)
	}
	for _, name := range names {
		counts[name]++
	}
	return counts
}

// fromSeat puts launchers in the order in which a slot prefers them, if nothing else tells them apart. When a whole
// cluster starts, no keeper has heard of the others' launches. So each slot of a zone begins at a place of its own.
func (k *Keeper) fromSeat(s *slot, open []*launcherState) []*launcherState {
	home := k.homeZone(s)
	open = slices.SortedFunc(slices.Values(open), func(a, b *launcherState) int { return cmp.Compare(a.Name, b.Name) })
	near := slices.DeleteFunc(slices.Clone(open), func(at *launcherState) bool { return at.Zone != home })
	if len(near) == 0 {
		near = open
	}
	zones := max(len(slices.Compact(slices.Sorted(slices.Values(k.opt.ShardZones)))), 1)
	seat := int(s.Crew) * ((group.MaxNodes + zones - 1) / zones)
	for i := range int(s.Node) - 1 {
		if k.homeZone(&s.crew.slots[i]) == home {
			seat++
		}
	}
	return slices.Concat(near[seat%max(len(near), 1):], near, open)
}
