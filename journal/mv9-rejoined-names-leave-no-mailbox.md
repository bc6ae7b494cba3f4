# MV9. Drained machines that join again take the last mailbox server away

**Found by** a model tester, on real processes. The three machines with mailbox servers were drained, wiped, and joined again with the default roles. Every route stopped, and no `up` would start.

**Cause.** `members.standIns` counts the mailbox servers that the cluster has had from the listed machines, the gone ones too. A name that returns replaces its old entry, and an admission does not go through `IfSpared`.

**Not yet fixed.** `membership.TestSeedsGoOnStandingInWhenDrainedNamesJoinAgain`, expected to fail.

**Test.** The list could keep the wanted counts itself, and no change should leave a need unmet.
