package bench

import (
	"fmt"
	"math/rand/v2"

	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// fewestZones is how many a cluster needs to do without one.
const fewestZones = 3

// harmZone strikes the zone after that of the first front, whose admin port is in use.
func harmZone(strike blow) func(*spawn.Fleet, int, *rand.Rand) (func() error, error) {
	zone := func(f *spawn.Fleet, _ int) (ups []*spawn.Cluster) {
		for i, up := range f.Ups {
			if f.Zone(i) == f.Zone(f.FirstFront()+1) {
				ups = append(ups, up)
			}
		}
		return ups
	}
	return func(f *spawn.Fleet, victims int, rng *rand.Rand) (func() error, error) {
		if f.Zones < fewestZones {
			return nil, fmt.Errorf("%w: give --zones %d or more", ErrNoVictim, fewestZones)
		}
		return harm(zone, strike)(f, victims, rng)
	}
}
