package group

import (
	"slices"
	"testing"
)

func TestACrewsGroupsShareOutItsWorkersHoweverManyCrewsThereAre(t *testing.T) {
	const groups = 100
	for crews := 1; crews <= 200; crews++ {
		var leads [MaxNodes]int
		for i := range groups {
			leads[Group{Number: Number(1 + i*crews)}.Ordinal()%MaxNodes]++
		}
		if slices.Max(leads[:]) > 2*groups/MaxNodes {
			t.Errorf("with %d crews, the first one's workers lead %v", crews, leads)
		}
	}
}
