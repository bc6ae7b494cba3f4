# MV12. With sleep, `status` called a refill over before it had begun

**Found by** a model tester, on real processes. Three disks that were replaced by that sign left every route down.

**Cause.** The manual took the absence of a complaint for proof. Complaints come from workers, and a sleeper has none. The keeper looks at the shards' boots every three seconds, and stopped counting a sleeper as unchecked as soon as it woke it.

**Fix.** `mayfly refilled` reads the shard's records, and exits with 0 only if each is trusted under the shard's present boot, and read through. Step 5 names it.
`status` now compares each shard's boot with the one that the keeper has seen, and names a shard of sleepers that has restarted or is silent. A sleeper stays unchecked until a check finds its records caught up.

**Cost.** One new command and admin call.

**Test.** `TestTheManualWaitsForARefill`, `TestWhenARefillIsOver` and `TestASleeperIsUncheckedUntilItsRecordHasCaughtUp`.
