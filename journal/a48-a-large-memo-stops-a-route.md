# A48. One lost disk can stop a route whose logs are nearly full

**Open.** It is the price of the fix for [A47](a47-a-memo-was-taken-in-part.md), which lost acknowledged writes in silence.

**Showed.** In a test of rejoins on stores in memory, and in no seed. One record was lost and the rest were suspects. Its memo had entries that, with the best log's, made over 3 MB. The route waited for an operator.

**Cause.** The disks look the same whether those entries reached no other disk, or two others that went back unseen. So the route must take them or stop, and a log must fit one write.

A leader keeps its log to 2 MB, and its unanswered commands to 1 MB. So, by reading, the other disk whose log is most up to date must lag in copying snapshots (a shorter log's newer snapshot does not help), at the moment when most shards restart and the leader's comes back empty.

**Tried.** Taking as much as fits, which was A47. A log of several writes has not been built: a rejoin, a repair and an acceptance each rest on replacing a log in one.

**Test.** `provision.TestOneLostDiskStopsNoGroupHoweverLargeItsMemo` is expected to fail.
