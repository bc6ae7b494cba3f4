# G1. After a restore, a lost booking's name led to another customer's booking

**Showed.** Ada asked for the refund of a booking that a restore had lost. It gave back the seat that Grace had bought since, which then went to a third customer.

**Found by** the first search of `52f117e`.

**Cause.** A booking's name was its index alone, and indexes are given out again after a restore, an accepted loss, or a deletion of the route.

**Fix.** From version 2 of the ledger a name has a mark, as in `b42-79qo1gfm`: 41 bits of a hash of the hold's request and its time. The time alone would
rest on a right clock. Two bookings now share a name only if the same customer asked for the same thing in the same millisecond. Old bookings keep their names.

The other way was to let the index leap. But that helps only where Mayfly knows that it has gone back, which it does not after a snapshot of a whole machine,
and the leap needs a right clock to differ between two restores of one backup. It would also need a new kind of log entry.

**Cost.** Names are about nine characters longer, in the ledger's keys and commands too. A new cluster starts at version 2, which older programs cannot run or read.
An existing cluster needs `mayfly upgrade ferrybook 2`, and until then only the leap protects it, which has since been built too ([U8](u8-names-at-version-1.md)).

**Test.** `ledger.TestALostBookingsNameLeadsToNoOther` and `e2e.TestAfterAnAcceptedLossOldNamesLeadNowhereAndFollowersAreTold`.
