# BL2. Feeds that called together all passed the gateway's limit

**Found by** a model tester.

**Showed.** About 290 of 300 were let in, for 66. The gateway took 9 GB, and bookings timed out.

**Cause.** A feed's routes were counted only as their followers started, 500 in each 100 ms.

**Fix.** They are reserved when it is let in. A feed that gains routes while the others are at the limit is ended, as are most that called before the gateway knew any.

**Cost.** Each call passes over the list of routes once more.

**Test.** `gateway.TestAFeedCountsWithAllItsRoutesFromTheStart`.
