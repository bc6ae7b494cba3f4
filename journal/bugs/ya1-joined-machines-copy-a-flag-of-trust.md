# YA1. Machines that joined kept a copy of `--trust-disks-after` after the flag had gone

**Found by** a model tester, in a check of [VS2](vs2-trust-outlives-its-flag.md)'s fix.

**Showed.** Five machines joined by one with the flag. The flag was taken away, and the cluster's value went to never. The first five machines then died in turn, and were healed.
The value was back, and after a power cut the log said `disks are trusted`, though no flag or file asked for that.

**Cause.** A machine passes its flags on to those that join by it, and they keep them. Each copy counted as a vote once its machine became a seed.

**Fix.** That flag is not passed on. The newcomer goes by the catalog's value, as every machine does. A value in a cluster file is still passed on.

**What is left.** A machine that has joined under an earlier release keeps its copy until it starts while its contact, or a seed with a file, answers.

**Test.** `e2e.TestAMachineThatJoinsCopiesNoFlagThatTrustsDisks`.
