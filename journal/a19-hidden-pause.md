# A19. A machine whose memory and clocks go back keeps its lease for a second

**Showed.** By reading, and in a test. It is resumed from a snapshot of its memory, and its clocks hide the pause. Its shard answers with old records until its next count is refused, up to a second later.
To do harm, two other records of a route must lack the same writes, and those that have them must be out of the route's reach within that second.

**Cause.** A lease is measured by the machine's own clocks.

**Fix.** None that we could keep. No clock can help, so an answer must depend on a word from outside that was sent after the call came. We built that: each answer waited for a round to all the witnesses,
which the answers of one shard shared. On five machines with shards and three front machines, all on four cores:

| one run each | with the lease | with a round for each answer |
|---|--:|--:|
| holds a second, from eight clients | 784 | 415 |
| cores used by `up` | 0.03 | 2.0 |
| holds a second while one front machine's `up` was paused | 774 | 0 |

So one silent witness stopped the cluster, which is worse than the bug. A round could pass over a witness that was silent in the last one. But each witness would still answer hundreds of calls a second for each shard, in place of one,
which no large cluster could bear, and every booking would wait for `up`.

We also built a round for each new *connection*, since those in the snapshot are as a rule dead. It must wait for a witness that has just fallen silent, and that is when successors connect.
When a machine and every worker died, routes were back in 3.1, 1.8 and 3.3 s, against 1.9, 1.0 and 2.3. On a PostgreSQL with 1.2 s a round trip a route was silent for 12.4 s, against 4.3, in one run each.
Nor does it cover a worker on the same machine, whose connection goes back with it. So it would slow every failover from a dead machine and leave the bug, and we dropped it.

**Test.** `progress.TestAMachineGoesBackWithItsMemoryAndItsClocks`, which is expected to fail.
