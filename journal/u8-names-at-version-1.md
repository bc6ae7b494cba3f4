# U8. At version 1 of the ledger, a lost booking's name can lead to another customer's booking

This is open. It is what is left of [G1](g1-reused-names.md).

**Showed.** As G1, on a route that has not been upgraded, which includes any that is restored from a backup from before version 2.

**Cause.** Version 1 names a booking by its index. What a version does can never change, since the log has a digest of it. Nor may Mayfly raise the version unasked,
or log a leap of the index, since until `mayfly upgrade` the older program must be able to take over again.

**Fix.** `mayfly upgrade ferrybook 2`. It is enough to run it after the restore, before clients are let in: no old name is given out from then on.

**Cost.** None.

**Test.** `ledger.TestALostBookingsNameLeadsToNoOtherAtVersion1` is expected to fail.
