# TB2. A standby with `fsync = off` confirmed commits that a power cut lost

A model tester cut the power of the primary and of such a standby, and promoted the standby with `fsync` on. A confirmed hold was gone.

**Cause, fix and cost** are those of [TB1](tb1-a-standby-with-a-recovery-target.md). A reload can change `fsync`, so that goes unseen for up to two seconds. On a standby that the shards cannot reach, it is never seen.

**Test.** `postgres.TestAStandbyThatCouldLoseWhatItConfirmsIsRefused`.
