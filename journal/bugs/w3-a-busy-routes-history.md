# W3. A busy route keeps less of its log than `--log-retention`

**Showed.** From about 95 writes of 1 KB a second, the log call answered 410 `log_trimmed` for entries that were younger than a week. At 2,000 a second it kept
8 hours. Bookings and retries were not affected.

**Found by** the first search of `52f117e`.

**Cause.** A snapshot's manifest listed every table of the history, and is written again at every flush. So the list was cut at 150,000, which is about 59 GB of log.
Without the cut, a week at 2,000 writes a second is 3 million tables: 62 ms of the loop for each of five flushes a second, and 127 MB of memory.

**Fix.** Beyond 160,000 entries, a leader moves up to 1,024 at a time to a [bundle](../../internal/node/lsm/bundle.go), which is written once and read when wanted. Those 3 million take 3,000 entries.
A partition gets a bundle only after all its volumes, and then drops their names, so that no listing, shelf or copier knows them all. A shorter history is stored as before.

**Cost.**

- A new format. Earlier versions cannot read a manifest that lists a bundle: they say `cannot read a table`, and such a route cannot go back to them. A route that they had filled takes 10,000 more tables first,
  which is half an hour at 2,000 writes a second. End a rolling upgrade within that. By a reading of their code, they then delete nothing of such a snapshot, and do not count it as lost.
- A read of bundled history may take one more store call.
- A bundle is trimmed only once all of it has expired, and its space comes back two claims later. One that no partition can read leaves its volumes there until the route is deleted.
- The store must hold the whole retention: 1.2 TB before compression, for each node of such a route.
- Nothing bounds the list. It grows by an entry for each 400 MB, or for each leader that wrote within the retention, and each 300,000 add about 6 ms to a flush. A first form still trimmed at that length.

**Test.** In `lsm`, `TestABusyRouteKeepsItsHistoryForTheWholeRetention` and `TestBundlesKeepTheListOfALongHistoryShort`, which count at the real sizes and store nothing.
`TestNoLengthOfItsListTrimsAHistory` replaces a test that demanded the early trim.
In `rsm`, with bundles of four: `TestABundledHistoryAgreesWithModelThroughFaults`, `TestABundledHistoryIsCopiedByManyWorkersAndNotListed` and `TestABundledVolumeIsRepairedAndMissedByACensus`.
Once, 9,529 fresh seeds of the simulator were run with bundles from the fourth volume on. None broke a check of safety, and four missed the 5 s.
No real cluster has been run with 63 GB of history.
