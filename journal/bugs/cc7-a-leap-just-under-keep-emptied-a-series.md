# CC7. A leap of the clock by just under `--keep` emptied a series

**Found by** a model tester, with `--keep 24h` and one backup by a clock that was 23.9 hours ahead.

**Showed.** Its pruning removed nearly all the backups of the last hour.

**Cause.** Any gap up to `--keep`, or two days, counted as age, since thinning leaves such gaps. But it leaves them only among backups that are a day old.

**Fix.** A gap is held against the longest that thinning leaves at its age.

**Cost.** An outage of one to 48 hours counts towards `--keep` only up to a day later, unless `--every` has watched it.

**Test.** `backup.TestALeapOfNearlyAllOfKeepDoesNotEmptyASeries`.

**The same tester's lead.** The alerts took the highest date of a day or a week, so one backup with a future date silenced them. They now fall back on the present value: `deploy.TestABackupWithAFutureDateSilencesNoAlert`.
