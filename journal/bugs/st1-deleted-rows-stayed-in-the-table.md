# ST1. A deleted route's bookings stayed in the DynamoDB table

A model tester deleted a route, and a minute later found the details of 59 of its 60 customers by a `Scan`.

**Cause.** A delete is first only a change in the head. It reached its row with a later write, and an eraser or a sleeper makes none.

**Fix.** A write with deletes copies the head's changes to their rows before it is answered. The eraser's last read and the hourly sweep do so too, for a writer that died in between.

**Cost.** One more transaction for each write that deletes, which is a few for each snapshot. A route that an earlier release deleted keeps its rows, since nothing lists it: [the manual](../../docs/operate/erase.md#what-stays) says how to find them.

**Test.** `dynamo.TestADeleteWithNoLaterWriteReachesItsRow`.
