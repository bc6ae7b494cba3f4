# TI2. A drain turns off the `trust-disks-after` that every file has

**Found by** a model tester, on real processes. TE2's fix caused it.

**Shows.** A machine that had the setting as a flag is drained. After a power cut beside a dead machine, routes then wait for an operator.

**Cause.** `Withdraw` writes 0 at the files' own rank, and 0 wins a tie.

**Fix.** The catalog [notes what each machine says](../decisions/settings-without-ranks.md). When a flag goes, the files' value is there to go back to.

**Cost.** As there.

**Test.** `membership.TestTrustInDisksGoesWithTheMachineWhoseFlagItWas`.
