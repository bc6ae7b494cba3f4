# K222. A machine that had joined under an earlier release kept its copy of `--trust-disks-after`

**Found by** a model tester, as what was left of [YA1](ya1-joined-machines-copy-a-flag-of-trust.md). The copy counted as a vote once its machine had a say, so disks could be trusted though no flag or file asked for that.

**Cause.** A remembered setting does not say whether the contact had it from a flag or from a file.

**Fix.** At each start the remembered value is dropped, unless the list of machines shows it in a file, or as the cluster's value with no flag to hold it. To drop it always would have machines that start without their contact, as after a power cut, vote a file's value away.

**Cost.** None. A value that such copies have already made the cluster's stays, as any does that has outlasted its machine, and every machine that has another logs it.

**Test.** `daemon.TestAMachineThatHasJoinedForgetsACopiedFlagThatTrustsDisks`.
