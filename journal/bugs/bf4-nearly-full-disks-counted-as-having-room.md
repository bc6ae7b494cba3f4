# BF4, BF5 and BF6. Disks that took no data counted as having room

**Found by** a model tester, on real processes.

| bug | what happened |
|---|---|
| BF4 | Two of five disks were nearly full. `safe-to stop` said yes to a third machine, and every write then got 429. |
| BF5 | `predecessors revert` passed its check beside a full disk, ended a group that served, and could not make the next. |
| BF6 | A drain moved the majorities of six routes onto nearly full disks. |

**Cause.** A shard said only how many bytes were free, and each reader had its own idea of how many are enough. None knew of the mark or the reserves.

**Fix.** The store says how much it takes before it is low, and before it is full, and which disk it is on. The admin port's `roomOf` is the one reader, and gives a shard that does not work no room. `safe-to` demands a majority that is not low, wherever records may move. The planner stays above the mark. A succession may go below it, since a route that has lost its disks has no other way on, and it counts the shards of one disk together.

**Left as it is.** `/readyz/machine` does not fail for a low disk. It is asked only after a restart, so it could not hold back the stop that does the harm, and equal disks would take away every gateway (K245). Nothing moves records off a low disk but a drain, and a new route may be placed on one.

**Cost.** While only low disks are left, a dead shard's records are not rebuilt, and a drain waits. `safe-to` says no while a route refuses writes for want of room, and says so if that is its only objection.

**Tests.** `admin.TestWhatIsSafeToTakeAway`, `admin.TestTheRoomThatAShardIsTakenToHave`, `placement.TestANearlyFullShardGetsNoRecord` and `disks.TestRoomIsCheckedForAllSuccessorsTogether`.
