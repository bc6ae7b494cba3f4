# XC4. A backup had a fork, but not the bytes that it inherited

**Found by** a model tester, on real processes. One shard's dump began 2 s late, and meanwhile the last fork of a deleted source was deleted.

**Cause.** The source was freed at once, so one dump had the fork and a later one lacked its bytes.

**Fix.** Under [the one rule for freeing bytes](xc1-a-revert-brought-back-an-empty-fork.md), they stay for a minute after the last heir has gone, and the heirs are then counted again.

**Cost.** See there.

**Tests.** `TestAForkThatEndsDuringABackupIsRestoredWithItsBytes`.
