# Z57. A machine that stayed out of a trial took the trial's date home

**Showed.** The original's indexes leapt to sixteen digits, though it had never been restored.

**Found by** an independent tester, on real processes.

**Cause.** A machine took the date of the last restore from every seed with its cluster's ID, even as it refused to join.

**Fix.** It takes the date only as it joins, and only from seeds of that lineage.

**Cost.** None.

**Test.** `instance.TestADateOfRestoreStaysInItsLineage`.
