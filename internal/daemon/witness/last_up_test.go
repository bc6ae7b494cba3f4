package witness

import "testing"

// This is why bug TT6 stays. A deputy hears nothing while other `up`s note the counts, so its word would let an old disk serve.
func TestAResumedMachineThatReachesOnlyDeputiesDoesNotServe(t *testing.T) {
	t.Parallel()
	site, shards := withDeputies(t)
	hangAll(site[1:3], shards[1:3], nil)
	resume := site[0].snapshotMemory(shards[0], shards[0].Store.(*volume))
	shards[0].counts(2)
	for _, m := range site[3:] {
		m.freeze()
	}
	if resume().step() == nil {
		t.Error("an old disk serves")
	}
}
