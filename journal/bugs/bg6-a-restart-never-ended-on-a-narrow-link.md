# BG6. After a restart, the shards never started on a narrow link

**Found by** a model tester, with 300 routes on 100 Mbit/s.

**Showed.** The shards fetched 1,874 MB in 151 s, where 325 MB would do, and each ended with a timeout.

**Cause.** Each request had a limit on its whole time, however many shared the link. So all timed out together, and began again.

**Fix.** A request is given up only when it has been silent for that long. Bulky transfers go by lanes, which bound the bytes under way and serve the latest caller first. See [the decision](../decisions/narrow-links-to-a-bucket.md).

**Cost.** A lane begins at 4 MB, so a restart or a restore on a wide link takes a few more round trips to reach its speed. A request that trickles is never given up.

**Tests.** `bucket.TestARestartOverANarrowLinkReadsEverythingOnce`, `TestANarrowLinkThatIsOverloadedStillServesSomeInTime` and `TestARealRequestTellsOfItsProgress`.
