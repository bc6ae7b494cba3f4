# R3. Nothing bounded what a replay had to fetch, or how long it ran

**Showed.** With 400 values of 512 KB and 1,100 commands that read one each, a new leader answered after 7.2 s. In the simulator, 400 commands of 20
ms each take eight seconds to replay.

**Found by** the first search of `52f117e`.

**Cause.** A snapshot was due only by the bytes that commands log and write.

**Fix.** It is also due once the log has read 32 MB of blocks or holds 4,096 commands ([checkpoint.go](../../internal/node/lsm/checkpoint.go)), and once
its commands have taken the leader half a second to run ([apply.go](../../internal/node/apply.go)). The time suits any machine. The count is for a
successor that is slower than its predecessor.

**Cost.** More snapshots for such machines: at most two a second for the time.

**Test.** `rsm.TestAReplayDoesNotFetchMoreThanARecoveryHasTimeFor`, `rsm.TestAReplayHasFewCommandsHoweverShortTheyAre`,
`sim.TestASlowMachineHasAShortReplay`. On real processes, with 1,200 values of 256 KB and 1,100 commands that read one each, new leaders answered after
1.5 and 0.3 s.
