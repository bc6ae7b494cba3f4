# Full disks are refused early

**The problem.** A shard took everything until 12 MB were left, and then almost nothing. Equal disks get there together. The writes under way could then not be committed, reads waited behind them ([K122](../bugs/k122-three-full-shards.md), [TZ3](../bugs/tz3-one-of-three-full-shards-dies.md)), and a retirement was refused like any other write.

| who refuses | |
|---|---|
| The shard, sooner | It cannot tell a new booking from an entry that others have stored, a snapshot or a retirement. That only moves K122 to the mark. Not built. |
| The gateways, from the shards' metrics | Library clients and messages pass no gateway, and only the state machine knows what a command does. Not built. |
| **The leader, on the shards' word** | Chosen. The shard refuses nothing at the mark, so all that was taken is committed. |

An answer has two more bytes while its disk is low, and none otherwise. A node read the last word at each tick, which was [too seldom](holes.md), and its mail has a flag. So a calm answer costs two atomic loads, and a calm write no longer looks at each peer for a full disk. The simulator's seeds are as they were.

The leader runs a command, and drops it unless it retires a scope, deletes a range, settles a message or is a retry. That is the rule for a group that has outgrown its tree. The catalog heeds no mark, since a route is deleted there.

**The mark** goes by the shard's own size. Five per cent of the disk would refuse a laptop with 20 GB free. Its floor of 256 MB is a guess at a few seconds of the fastest writes, and no run at the peak has tested it. A small disk has a lower one ([QL1](../bugs/ql1-a-small-disk-took-no-write.md)).

**Under load.** Five shards of 200 routes shared one file system of 400 MB, and were filled as fast as the benchmark prepares its past. Writes stopped with 200 MB free. The cluster was then restarted, and called for two minutes, with workers that lived 30 s.
Free room fell to 87 MB, came back to 298 within a minute, and then stayed at 263 to 276. Every read of 30,711 was answered, 68,084 writes got 429, and 3,785 were taken. No disk was ever full. So a larger cluster on one shared disk might still overrun the floor.

**A wrong first plan** left the cleaner alone. It bears an eighth of its files as garbage, which is more than the mark, so a deletion might never have freed any room. A low disk now bears none.

**Left as it is.** Beside two low disks a route goes on, and those two may become full. Timers wait, or a lease would end whose holder could not renew it ([TW1](../bugs/tw1-full-shards-ended-a-stream-in-use.md)). So whatever a state machine frees by a timer waits too.

**Tests.** `e2e.TestEqualDisksThatFillTogetherLeaveRoomForAllButNewData` fills five real file systems. `sim.TestARouteThatNeedsLowDisksTakesOnlyReadsAndDeletions` has the rule.
