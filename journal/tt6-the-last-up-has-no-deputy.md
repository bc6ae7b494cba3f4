# TT6. The shard of the last `up` that runs has no deputy

**Found by** a model tester, on real processes. Two of five machines were dead, and `up` hung on two more. The fifth machine's shard lost its lease, and the route stopped.

**Cause.** A shard turns to [deputies](a38-three-ups-that-hang.md) only if its own `up` hangs, and is one only if no `up` notes its counts.

**Open, and not attempted.** Deputies would have to act whenever their own `up` hangs, and [TT3](tt3-deputies-sold-beside-restored-seeds.md) shows how readily they overlook what an `up` would stop for.

**Test.** `progress.TestTheShardOfTheLastUpThatRunsServes` is expected to fail.
