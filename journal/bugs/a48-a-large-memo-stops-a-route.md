# A48. One lost disk could stop a route whose logs were nearly full

It was the price of the fix for [A47](a47-a-memo-was-taken-in-part.md), which lost acknowledged writes in silence.

**Showed.** In a test of rejoins on stores in memory, and in no seed. One record was lost and the rest were suspects. Its memo had entries that, with the best log's, made over 3 MB. The route waited for an operator.

**Found by:** not recorded.

**Cause.** The disks look the same whether those entries reached no other disk, or two others that went back unseen. So the route must take them or stop, and a log had to fit one write.

**Fix.** It no longer has to, and a rejoin takes a memo of any size. A value with over 3 MB of entries is [sent in parts](../../internal/node/wal/parts.go): earlier values, which are its bases, and which land first.
The record is what its newest value says, so each part lands together with a later value that repeats the confirmed one. The record thus still changes all at once, when the last value lands, and the rules and the model of a rejoin are as they were.
No reader has changed.

With room for only 600 bytes in a value, so that ordinary runs use parts, 3,723 fresh seeds passed. In one run of the simulator at real sizes, the followers could copy no snapshot until their logs were full, and then every shard restarted and the leader's
came back empty. All rejoined with 4.18 MB of log, and the route took a write. That run takes 7 s, and is not among the tests.

**Cost.** One more round trip for each further 3 MB, after the writes before it have landed. Until the next snapshot, and the leader takes no command before that,
such a log left no memo ([S50](s50-a-long-log-left-no-memo.md), fixed), and an older program's worker panics if it has to copy it ([S51](s51-an-older-worker-and-a-long-log.md)).

**Test.** `provision.TestOneLostDiskStopsNoGroupHoweverLargeItsMemo`, `provision.TestALogThatNoWriteHoldsIsTakenAndCopied`, `wal.TestRecoveryAtEveryStepOfALogInParts`, `wal.TestALongLogIsStoredThoughWritesFail` and
`wal.TestAPartIsNotTakenForWhatAnAbandonedRecordHeld`. Five guards remove one rule each.
