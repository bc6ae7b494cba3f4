# YA2. A longer wait for trust stayed after the machine with the shorter flag was back

**Found by** a model tester, in a check of [VS2](vs2-trust-outlives-its-flag.md)'s fix, which had brought it. No release has it.

**Showed.** The files said an hour, and one seed without a keeper had a flag of a second. After a power cut it came up late, and another machine stayed dead. The routes stayed down.

**Cause.** While that seed was silent the files' value counted, and each keeper's machine raised its wait to that for good.

**Fix.** The wait is worked out from each round of answers, and is not kept.

**Test.** `e2e.TestAFlagThatTrustsDisksCountsOnceItsMachineIsBack`.
