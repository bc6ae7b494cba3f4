# V12. A rewrite of a lost record's log could crowd out its memo

**Showed.** By reading, and then in a test of the log alone. A record that was behind had 3 MB of log, and its worker's [memo](a24-only-others-know.md) had as much. The log was due to be written afresh.
The record then showed a new term and had no memo, so a rejoin could have counted it without what only that worker had.

**Found by** reading. The reader is not recorded.

**Cause.** A memo goes with each value until one is confirmed, but was left out if the two did not fit one write.

**Fix.** No log is written afresh until the memo is confirmed, so those values are small. A record with too many values is rewritten with its next change. One that a peer has misread has just been read whole by its own
worker, and the peer asks again if it still cannot.

**Cost.** None is known.

**Test.** `wal.TestAMemoIsNotCrowdedOutByARewrite`.
