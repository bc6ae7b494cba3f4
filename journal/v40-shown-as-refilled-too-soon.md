# V40. A node was shown as refilled before its disk held the log

**Fixed** for a record that is lost in the store. **Open** for one whose mark is still on its way there.

**Showed.** `e2e.TestADamagedShardRefills` failed once, at `adfc438`. It waited until the view showed every node of an emptied shard as following, killed the cluster, and damaged two other shards.
Those stayed down, because a route had only two intact records. Nothing was lost, but the runbook's refill gate trusts the same reports. 120 more runs of that test alone did not show it, so the cause below comes from reading, and was then staged in the simulator. A stale view could fail that test alike, and is not ruled out.

**Cause.** A rejoin ends once the log in memory is trusted. The node reported its role at once, a store write before its record ceased to be lost. `52f117e` did the same.
Raft was safe, since no vote or acknowledgment leaves before it is stored.

**Fix.** A node whose stored record is lost when it joins reports that it is recovering, until the store has confirmed the rejoined one.

**What is left.** A disk goes back under a live worker, which rejoins before its mark of the loss is stored. It still shows its role too soon, until its writes land.
To wait instead until the stored `Joined` is the one in memory mends that story. It touches every rejoin, and has not been run on the seeds.

**Cost.** The view shows a refill one store write later.

**Test.** `sim.TestANodeIsNotShownAsRefilledBeforeItsDiskIs`. The `e2e` test is unchanged. `sim.TestANodeIsNotShownAsRefilledBeforeItsMarkIsStored` is expected to fail.
