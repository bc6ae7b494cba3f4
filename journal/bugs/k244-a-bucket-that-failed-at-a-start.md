# K244, in part. A bucket that failed at the start ended `up`, or `backup --every`

**Found by** model testers, behind a proxy that meddled with requests.

**Showed.** `up` ended at a 403. `backup --every` ended at any failure before it had its lock, also at one broken answer.

**Cause.** Only later failures were tried again, and the read of a series' index never was.

**Fix.** A machine that has served waits for a bucket that refuses its key, as for one that is down. `--every` waits for an outage, and still ends for a bucket that does not exist or refuses it. The index is read up to three times.

**Cost.** With a mistyped endpoint, `--every` repeats its error, and does not end.

**Tests.** `daemon.TestOnlyAMachineThatHasServedWaitsForABucketThatDeniesIt` and `backup.TestBackupsOutlastABucketThatFailsAsTheyStart`.
