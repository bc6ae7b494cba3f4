# W3. A busy route keeps less of its log than `--log-retention`

**Showed.** From about 95 writes of 1 KB a second, the log call answers 410 `log_trimmed` for entries that are younger than a week. At 2,000 a second it keeps
8 hours. Bookings and retries are not affected.

**Cause.** A snapshot's manifest lists every table of the history, and is written again at every flush. So the list is cut at 150,000, which is about 59 GB of log.

**Fix.** **None: it is open.** We measured the list without its cap. A week at 2,000 writes a second is 3 million tables: 24 MB before compression and 62 ms
of the loop for each flush, of which there are five a second, and 127 MB of memory for the list alone. That would stop the route. Larger tables would give
a few times as much, since one must fit a store call. To refuse writes at the cap would stop a route's sales for days.

A fix needs a manifest whose old parts are written once and read when wanted, and a shelf and a copier that do not know every table. That is a new format.

**Cost.** None.

**Test.** `lsm.TestABusyRouteKeepsItsHistoryForTheWholeRetention`, which is expected to fail.
