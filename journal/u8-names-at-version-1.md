# U8. At version 1 of the ledger, a lost booking's name can lead to another customer's booking

This is open. It is what is left of [G1](g1-reused-names.md).

**Showed.** As G1, on a route that has not been upgraded, which includes any that is restored from a backup from before version 2.

**Cause.** Version 1 names a booking by its index. What a version does can never change, since the log has a digest of it. Nor may Mayfly raise the version unasked,
since until `mayfly upgrade` the older program must be able to take over again. A route that was made at version 1 also goes back to it if it loses everything.

**What was weighed.** `accept-loss` could order the upgrade itself. But the route serves the writes that wait before that order reaches it, and an older gateway cannot read the new answers.

**What is left to try.** Let the index leap, which would also keep a lock's tokens growing, and keep any follower from skipping new entries. None of this has been written.

1. An accepted loss already lifts the term to the time in milliseconds. `restore` would do the same to each record.
2. A leader in such a term, whose index is below a floor worked out from it, first logs an entry that lifts the index to that floor, and takes a snapshot. The floor must stay under 2^53, for JSON.
3. The leap goes into the entry's digest. An older program then refuses to replay it, and can still go on from the snapshot.
4. The history, its trimming, `Tail`, the simulator's model and the checkers must all bear such a gap.

That leaves a route that is made again, a snapshot of a whole machine, and two restores of one backup by a clock that was set back.

**Fix.** `mayfly upgrade ferrybook 2`. It is enough to run it after the restore, before clients are let in: no old name is given out from then on.

**Cost.** None.

**Test.** `ledger.TestALostBookingsNameLeadsToNoOtherAtVersion1` is expected to fail.
