# MV9. Drained machines that join again take the last mailbox server away

**Found by** a model tester, on real processes. The three machines with mailbox servers were drained, wiped, and joined again with the default roles. Every route stopped, and no `up` would start.

**Cause.** `members.standIns` counts the mailbox servers that the cluster has had from the listed machines, the gone ones too. A name that returns replaces its old entry, and an admission does not go through `IfSpared`.

**Fix.** The list counts the roles of the machines that it forgets, so an admission takes no stand-in away. A keeper is stood in for even if no machine was ever given one, as when seeds with `--stand-in=false` replace the others.

**Cost.** The list has a new member.

**Test.** `membership.TestSeedsGoOnStandingInWhenDrainedNamesJoinAgain`.
