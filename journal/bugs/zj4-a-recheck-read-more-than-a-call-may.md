# ZJ4. A recheck read more than a call may, and never ran

**Found by** a model tester, who multiplied the rows of a page by the largest journey.

**Cause.** A sweep, and the list of broken journeys, looked at up to 5,000 journeys a call. A call may read 32 MiB. Behind 3,600 of the largest, refused ones too, both failed every time. After a setback no leg of that home took its seats again.

**Fix.** Both end a page at 1.5 MiB of journeys.

**Test.** `ledger.TestRechecksAndListsReadLargeJourneysAFewAtATime` weighs the scans over 300. With 3,600 it failed at the real limit, but took a minute.
