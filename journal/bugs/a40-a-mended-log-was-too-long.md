# A40. A log that was mended from memory could be too long for any write

**Showed.** In a review of the fix for [A23](a23-too-few-workers-to-stop-a-route.md), and then in a test of the log alone. Mended logs took writes of 4.6 and 5.4 MB, and a store takes 4 MiB.
By reading, a worker panics at such a write. If the mend itself fitted, that is every peer that rejoins and takes the log, at each try.

**Found by** a review.

**Cause.** A worker keeps entries for a tick after a snapshot covers them, and the old disk's snapshot is older than its own. So a mended log has the entries of several snapshots, and nothing bounded it.

**Fix.** A log is mended only if it stays within the 3 MB that bound a follower's. Otherwise the record is marked as lost.

**Cost.** A disk that goes back by that much of one route's log counts as lost, as it did before A23.

**Test.** `wal.TestAMendedLogFitsOneWrite`.
