# V2. A deleted route that kept its date left its objects in the bucket

**Showed.** By reading, and then in a test on the emulators. It was never released.

**Found by** reading. The reader is not recorded.

**Cause.** On DynamoDB an erased record's objects are swept when the eraser reads it and finds nothing. The fix for U8 leaves one item in the record of a route whose indexes have leapt.
So that read never came, and the bookings stayed in the bucket until the hourly sweep.

**Fix.** The read sweeps if it finds at most one item.

**Cost.** One sweep more, if the eraser's last page happens to have one item.

**Test.** `dynamo.TestARecordThatKeepsItsDateLeavesNoObjects`.
