# TD2. A witness whose file had gone passed over its spare copy

**Found by** a model tester, who tried [XA8's fix](xa8-a-damaged-witness.md) on real processes.

**Showed.** As XA8, with `progress` removed, as `fsck` does with a bad inode. A seat was sold twice.

**Cause.** That fix took a missing file for an operator's wish to forget, to spare a test that removed only the one.

**Fix.** The spare is read whenever the file cannot be. The runbook already has both moved away, and four tests now do likewise.

**Test.** `progress.TestAWitnessWhoseFileIsGoneGoesByItsSpare`.
