# T5. With the first fix for L1, one route that was down tripled every launch in the cluster

**Showed.** With three shards of eight dead there were 238 launches in 20 s, against 77, and healthy routes had gaps of 2 s.

**Found by** the first search of `52f117e`, when it attacked its own trial fixes.

**Cause.** A keeper asked the others to staff its crews whenever a shard did not answer it, so with a dead shard all did. A first repair asked for
only ten seconds in every two minutes, and a second fault could wait that long.

**Fix.** The others try the part first, and [cover](../../internal/keeper/cover.go) only if they reach it. Nobody reaches a dead part, so there is no
timer. The same holds for dead launchers.

**Cost.** Every keeper probes a part that one of them needs and does not reach, three times a second.

**Test.** `keeper.TestPartsThatAreDeadMakeNoKeeperCoverForAnother`, `keeper.TestAKeeperIsCoveredForHoweverLongItsCrewsHaveBeenDown`.
