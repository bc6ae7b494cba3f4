# UB4. On a shared database, a forgotten machine could not be restored

**Found by** a model tester, on real processes. The new cluster waited for its shard.

**Cause.** `mayfly restore` wanted the old cluster's stamp, which the founding had replaced.

**Fix.** On a machine that is no seed, it leaves such a store alone, as `up` already did.

**Cost.** There, another cluster's database is refused only by `up`.

**Test.** `e2e.TestAForgottenMachineIsRestoredOnASharedDatabase`.
