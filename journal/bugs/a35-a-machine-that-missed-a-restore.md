# A35. A machine that had missed a revert or a restore never heard of the shard again

**Showed.** By reading [A31](a31-a-bystander-knew.md)'s fix, and then in a test. A launcher's machine was left out of a restore. When the restored seeds later went back to snapshots beside it, their old disks were let in.

**Found by** reading. The reader is not recorded.

**Cause.** It knew of work that the shard lacked, so it refused every later count, and nobody heard its refusals. It was left with a history that told nothing about the new runs.

**Fix.** Its refusal [is now heard](a32-beyond-the-seeds.md), so after a revert the disk is judged again and takes in what the machine knew. A restore must not be undone so. A disk that goes on when no witness remembers its shard
marks that place in its history. A machine that is no witness, and knows of no run after the mark, is overruled and follows the shard from there.

**Cost.** A history may have the member `restored`. An older program refuses it, so such a witness is told without it. See also [A51](a51-an-older-restore.md), on restores that left no mark,
and [A52](a52-a-mark-that-was-lost.md). Rolling upgrades of seven machines
from `52f117e` and `e938bad`, and back, lost nothing and stopped no route for over 0.6 s.

**Test.** `progress.TestAMachineThatMissedARestoreKnowsWhatCameAfterIt` and `TestAnyMachineThatComesLateIsHeard`, which failed without the fix, and `TestAnOlderWitnessIsNotToldOfARestore`.
