# TT6. The shard of the last `up` that runs has no deputy

**Found by** a model tester, on real processes. Two of five machines were dead, and `up` hung on two more. The fifth machine's shard lost its lease, and the route stopped.

**Cause.** A shard turns to [deputies](a38-three-ups-that-hang.md) only if its own `up` hangs, and is one only if no `up` notes its counts.

**A fix was built, and not kept.** A seed's first shard was a deputy whenever its own `up` hung, unless a machine had refused or disowned it.
An `up` told its shard when every other witness was silent and nobody had refused the count, and the shard then turned to the deputies.
It worked: on real processes, with two machines killed and two `up`s stopped, the route took bookings after eight more counts, and lost none.

But it let an old disk serve. A deputy hears nothing while other `up`s note the counts. Let the `up`s of B and C hang, and take two runs that are the same until a time T.

1. D and E die at T.
2. A's memory is snapshotted at T, and it serves on, with D and E as its witnesses. It is then resumed from the snapshot, out of their reach.

Today A's shard stops in both. With the fix it counted on in both, on the word of deputies that knew nothing after T. That widens [N4](n4-memory-goes-back.md) to end a stop, which [the watchdog](../decisions/watchdog.md) ends after 20 s.

To tell the deputies of every count would narrow that, at two synced files for each count of each shard. It would not close it, since B and C may be out of reach from T until A is resumed. We did not build it.

**Tests.** `progress.TestTheShardOfTheLastUpThatRunsServes` is expected to fail. `progress.TestAResumedMachineThatReachesOnlyDeputiesDoesNotServe` passes, and failed with the fix.
