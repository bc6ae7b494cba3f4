# TI4. An edit that waits for a restart undoes a later change

**Found by** a model tester, on real processes. TE1's fix missed it.

**Shows.** The file is edited to `move-after = "0s"`, with no restart. A seed then starts with `--move-after 3s`. Once another seed restarts, nothing heals.

**Cause.** The waiting edit's rank is in no list, so the later change gets the same one, and the longer wait wins the tie.

**Fix.** [The ranks are gone](../decisions/settings-without-ranks.md). A flag overrules files while it stands.

**Cost.** As there.

**Test.** `cluster.TestFlagsOverruleFilesForAsLongAsTheyStand`.
