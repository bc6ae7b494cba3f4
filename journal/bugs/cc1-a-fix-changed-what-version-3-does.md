# CC1. A fix changed what the ledger's version 3 does

**Found by** a model tester, before any release had it. After a `detach` on a cancelled sailing under 0.4.0, an upgrade stopped that route for good: its log replayed with other results.

**Cause.** [WA1's fix](wa1-a-detach-on-a-cancelled-sailing.md) changed `Replied` with no new version, and no sample had that case.

**Fix.** It applies only from version 4. The random stories of journeys were then played at version 3 under the ledger of 0.4.0 and under this one, and gave the same histories and rows.

**Cost.** None.

**Test.** `ledger.TestFormatOfTheLedger` has that case at both versions.
