# BD8, BD9, BE10. A list's tag, a null in `take`, and a long search

**Showed.** A list of bookings got no 304 after any write on its route. A `null` in `take` was a 400. A search of 100 routes and 16 pools with the longest names failed at its second page.
After a leap of the clock, a sailing that had departed got `not_departed` (BD8).

**Found by** two model testers, on real processes.

**Cause.** The tag left out only the first `index` and `at`. `take` read a `null` as 0. The search's request was over 8 KiB.

**Fix.** The tag leaves out each item's pair too. One type reads `pools` and `take`. Both clients search long names in two halves, and merge them.
BD8 is kept, since a wrong clock must not drop sold bookings. The manual now says so.

**Cost.** A list is copied once for its tag. A caller without the clients must halve such a search itself.

**Test.** `api.TestAListKeepsItsETagAndANullInTakeIsAbsent` and `e2e.TestBothClientsAndTheCommandReadAlike`.
