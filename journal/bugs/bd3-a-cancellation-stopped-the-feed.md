# BD3, BM1. One cancellation stopped a route's feed for good

**Found by** a model tester.

**Showed.** A sailing with 33,000 large expired holds was cancelled. Consumers got "the call reads more than 32 MiB" for ever, and the long scans toppled leaders.

**Cause.** A page could end only at an item, and the ledger's `Changes` passed over the bookings that had ended without yielding any.

**Fix.** A machine may yield `Item{Key, Skipped}`, which only moves the cursor. The ledger does, also for pending journeys. See [the decision](../decisions/feed-pages.md).

**Cost.** A cancellation of a sailing with over 32 bookings of any kind takes a request for each 2,500 of them.

**Test.** `ledger.TestACancellationsPageEndsAmongTheBookingsThatHadEnded`.
