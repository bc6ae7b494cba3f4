# TE2. A joined machine's flag stayed in force after it was taken away

**Found by** a model tester, on real processes. Healing stayed off after `--move-after 0` was removed, and disks were trusted by the flag of a machine that had been drained.

**Cause.** What a machine inherits may be out of date, so it was never allowed to shorten a wait. And nothing said whose flag a value was.

**Fix.** A flag's value carries its host, and what the cluster had before. Its removal goes back to that, or to the inherited value if that is longer. `trust-disks-after` is withdrawn when its host has gone.
The other three stay, or a drain could trim logs, or end all sleep ([MV15](mv15-a-new-seed-ended-all-sleep.md)).

**Cost.** The list of machines has a new member. If two joined machines give different values in turn, the removal of the second can bring back the first, if that waits longer. `status` still does not show these settings.

**Tests.** `TestTheFlagOfJoinedMachinesCanBeTakenBack`, `TestTrustInDisksGoesWithTheMachineWhoseFlagItWas`.

The ranks [have since been replaced](../decisions/settings-without-ranks.md).
