# T1. A full disk confirmed writes that no witness heard of

**Showed.** With the fix for [S5](s5-full-disk-and-a-restart.md), five full disks acknowledged 434 holds. Older disks then passed for the newest, and all were lost. It was never released.

**Found by** the first search of `52f117e`, when it attacked its own trial fixes.

**Cause.** A short hold passed for a term. The shard's count was longer and was refused, which the shard took to mean that it had nothing to count.

**Fix.** A full disk takes the count whatever its size, and for 512 KB longer than any other put. With one limit for both, a hold could have found room each time that the count did not.

**Cost.** A full disk goes on taking short writes. The runbook says so.

**Test.** `diskstore.TestAFullDiskTakesATermAndForLongerTheCount`.
