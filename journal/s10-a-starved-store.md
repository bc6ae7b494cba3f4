# S10. A starved outside store worked only for callers who had gone

**Showed.** On one core, a route on the DynamoDB emulator did not get through a burst in a minute. In a model of a store that is asked for five times what
it can do, 74 calls were answered in time, of 1,200 that it did.

**Cause.** The limiter let 256 calls run at once, which is no limit for so slow a store. Each took longer than its caller waited, and was repeated.

**Fix.** The limit falls while calls take over 500 ms, down to four, and rises by one with each that is in time. A read of DynamoDB is admitted whole,
since to refuse the last of its three requests wastes the others. That burst then took 35 s.

**Cost.** A store whose every call takes over 500 ms gets only four at once from each shard, even if it could do more. A starved shard refuses some of a worker's
probes, so a keeper may move that worker for nothing.

**Test.** `limiter.TestAStarvedStoreWorksForCallersWhoStillWait`.
