# WA2. After a power cut, a dead shard kept the list of routes from the keepers

**Found by** [the closing check](../measurements/closing-check.md). Fifteen machines lost power, and one stayed dead. Routes wrote 5.0 s after the others were started, and about as late in three traced runs. With no dead machine it took 2.4 s.

**Cause.** A keeper reads the shards' copies of the list 0.2 s after it starts, so that the routes' workers start beside the catalog's. The living shards were still being judged, and refused.
The read then gave the dead one its whole 1.5 s. So the routes' workers started only once the catalog had a leader.

**Fix.** While the read waits for most shards, it asks again those that have failed, every 0.2 s. It gives up no sooner than before.

**Result.** On the same four cores, five power cuts took 3.9, 4.1 and 4.1 s with a dead seed, and 4.8 s twice with a dead machine that was no seed.
That leaves little to spare. `up` waits a second for the dead machine, and each shard's first canvass 0.3 s. Above twelve machines, one that is no seed seems to wait another second when its disk is judged, by the code and not by a trace. Those waits protect against disks that have gone back, and were left alone.

**Test.** `catalog.TestADeadShardDoesNotKeepTheCopiesFromThoseThatAreStarting`.
