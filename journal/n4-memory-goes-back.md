# N4. A machine's memory goes back, and those who know are out of reach

**Showed.** A, B and C commit writes while D and E are cut off. A is resumed from an earlier snapshot of its memory, and now reaches only D and E. Its shard answers with its old records,
so those three are a majority that lacks the writes.

**Found by** the first search of `52f117e`.

**Cause.** Take the history in which A was paused at the snapshot, and B and C then failed. A, D and E have the same memory and the same disks in both. In that one they are a healthy majority,
and must serve.

**Fix.** None is possible. If A reaches any machine that knows better, [it stops](a2-lease.md), so a machine with a keeper or a gateway on its side is as a rule enough.

If its clocks hide the pause, *reaching* a machine means that it [answers in time](a19-hidden-pause.md).

A second reader checked this. It assumes that the hypervisor says nothing. Some tell their guests of a snapshot by a generation ID, which Mayfly does not read, and we had none to try it on.

**Test.** `progress.TestAMachineGoesBackWithItsMemory`, of which one half is expected to fail, as is the last case of `TestALookoutClearsNoCallOnceAMachineKnowsBetter`.
