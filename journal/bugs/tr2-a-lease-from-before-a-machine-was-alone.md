# TR2. A leap shortened a lease that was given while two machines agreed on the time

**Found by** a model tester, on real processes. The second machine went off, and the first one's clock leapt by 35 s. A lock of 60 s in `examples/kv` went to another client after 25.

**Cause.** [K102's fix](k102-leap-shortens-a-hold.md) noted a lease's start only while nothing confirmed the leader's clock. But any machine can be alone later.

**Fix.** Every group notes it, and the leader has no say.

**Cost.** K102's row for each lease, now on every cluster. The ledger and the streams make none.

**Test.** `rsm.TestALeapShortensNoLeaseWhoseStartIsNotGiven`, which no longer asks for the notes.
