# BD4. The expiries of a rush came up to 9 s late

**Found by** a model tester.

**Showed.** 25,000 holds with 1,000 bytes of details expired within 6 s. Over 21,000 were told more than 5 s late.

**Cause.** A look read pages of 32 KiB one after another, and the leader loaded the sailing again for each name. A look was also cut back to the time of its oldest page, which logs no tick if all its items have lapsed. That lost a whole round of 2 s.

**Fix.** After its first request a look reads large pages in four lanes, and names that lie near each other share a run of `Items`. Only a page with an item that has not lapsed holds the time back. A look is about 8 MiB at most, and the next follows at once. One of 6,700 such holds takes 0.1 s.

**Cost.** Long looks wait behind customers, as other large pages do. Lapses of one millisecond still go out together, whatever their size.

**Test.** `gateway.TestTheLapsesOfARushAreToldInFiveSeconds`, `rsm.TestItemsAreFoundByNameAmongOthers`.
