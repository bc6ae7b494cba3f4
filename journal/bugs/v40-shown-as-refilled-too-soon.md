# V40. A node was shown as refilled before its disk held the log

**Showed.** `e2e.TestADamagedShardRefills` failed once, at `adfc438`, and once more after a first fix. It waited until the view showed every node of an emptied shard as following, killed the cluster, and damaged two other shards.
Those stayed down, because a route had only two intact records. Nothing was lost, but the runbook's refill gate trusts the same reports. 120 more runs of that test alone did not show it, so the cause below comes from reading, and was then staged in the simulator.

**Found by** that test, on real processes.

**Cause.** A rejoin ends once the log in memory is trusted. The node reported its role at once, a store write before its record ceased to be lost. `52f117e` did the same.
Raft was safe, since no vote or acknowledgment leaves before it is stored.

**Fix.** A node that has rejoined reports that it is recovering until the store has confirmed that: the stored `Joined` is then the one in memory.
A first fix waited only if the stored record was lost. That missed a worker which rejoins before its own mark of the loss is stored.

A stale view could fail the test alike: it took any new claim and term for the refill, and those might be from just before the shard was killed.
It now also waits for a report under the claim that the new disk has, and then demands at once that the record there is whole.

**Cost.** The view shows every rejoin one store write later.

**Test.** `sim.TestANodeIsNotShownAsRefilledBeforeItsDiskIs` and `sim.TestANodeIsNotShownAsRefilledBeforeItsMarkIsStored`, each with a guard, and `e2e.TestADamagedShardRefills`.
