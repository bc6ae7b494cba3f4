# A47. A rejoin took part of a memo, and went on without the rest

**Showed.** In a test of rejoins on stores in memory. Only a worker had the last three entries of a log, and stored them in a [memo](a24-only-others-know.md). With the other records' entries they made over 3 MB.
Every node went on with two of them, and nobody was told. By reading, so did a rejoin whose log the memo did not join, if its head showed no gap.

**Found by:** not recorded.

**Cause.** A log must fit one write, so the rejoin cut the memo short. Only a memo whose *root* was beyond every log stopped the route.

**Fix.** A memo is taken whole or not at all. If one is more up to date than the best log and cannot be taken, the route stops and says so, and `accept-loss` lists it.

That left a hole, which a second test showed. Each of two memos was judged against the best log, and then they were taken in turn. The older replaced the entry at which the newer joined, so
that one was passed over in silence. It takes two lost records, and two more that went back unseen. A rejoin now takes only the most up to date memo.

**Cost.** No record says whether a memo's last entries were acknowledged, so the route could stop though they were not. That was [A48](a48-a-large-memo-stops-a-route.md), since whose fix no memo is too large.
An inspection of a route with a lost record and no trusted majority reads all its records whole, and not only the lost ones.

**Test.** `provision.TestAMemoIsTakenWholeOrTheGroupWaits`, `provision.TestAMemoThatDoesNotJoinTheLogStopsTheGroup`, `provision.TestAnOlderMemoDoesNotShutOutANewerOne` and `wal.TestAMemoThatIsAheadAndDoesNotJoinTheLogIsNotPassedOver`.
