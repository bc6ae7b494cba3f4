# S50. A log that no write holds left no memo, and its writes could be lost in silence

It came with the fix for [A48](a48-a-large-memo-stops-a-route.md).

**Showed.** In a test of rejoins on stores in memory, and in no seed. Five records rejoined with 5 MB of log. Before the next snapshot, one disk was lost and the other four went back unseen.
The first one's worker still had all ten entries, and the route went on from the fourth.

**Found by:** not recorded.

**Cause.** A memo goes in one write with the record's next value. One that did not fit was left out, and nothing said so.

**Fix.** A memo [keeps the last 3.5 MB](../../internal/node/wal/savedtail.go) of such a log. A leader takes no command once it has 2 MB of log, so what is cut off is committed, as a memo's root must be.
If the other logs reach that far, they are extended. If not, a majority has lost something, and the route stops and says so.

**Cost.** None to an ordinary log, which is shorter.

**Test.** `provision.TestALogThatNoWriteHoldsLeavesAMemo`, for both outcomes, and a guard.
