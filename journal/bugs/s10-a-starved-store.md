# S10. A starved outside store worked only for callers who had gone

**Showed.** On one core, a route on the DynamoDB emulator did not get through a burst in a minute. In a model of a store that is asked for five times what
it can do, 74 calls were answered in time, of 1,200 that it did.

**Found by:** not recorded.

**Cause.** The limiter let 256 calls run at once, which is no limit for so slow a store. Each took longer than its caller waited, and was repeated.

**Fix.** The limit falls while calls end after their callers have gone, down to 32, and rises again with those that are in time. A read of DynamoDB is admitted whole,
since to refuse the last of its three requests wastes the others. In the model 827 calls are now answered. PostgreSQL's usual pools are too small to be affected.

**On one core that burst still fails.** It took 35 s with a first form, whose limit fell to four while calls took over 500 ms. But that took a slow store for a
starved one: with 0.6 s added to each of PostgreSQL's answers, routes went silent and 3 to 6 holds were made in 20 s. Now it is 44, and before either it was 45 to 51.

**Cost.** After a time in which calls were late, a store that stays slow needs eight calls to get each place back. A starved shard refuses some of a worker's
probes, so a keeper may move that worker for nothing.

**Test.** `limiter.TestAStarvedStoreWorksForCallersWhoStillWait` and `TestAStoreThatIsOnlySlowKeepsItsPlaces`.
