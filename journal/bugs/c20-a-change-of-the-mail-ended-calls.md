# C20. A change of the mailbox servers ended `up`'s calls to the catalog

**Showed.** It was found by reading, beside [F9](f9-a-change-of-the-file-ended-calls.md). In the test, a write that was under way as a server was added ended with `context canceled`.

**Found by** reading. The reader is not recorded.

**Cause.** `up` makes a new courier for a new list of servers, and stopped the old one at once.

**Fix.** The old courier is stopped once its calls have had time to end. It still reaches every worker, since `up` takes no list that does not share a server with the last in every lane.

**Cost.** Its connections stay for 19 s more.

**Test.** `cluster.TestAChangeOfTheMailboxServersEndsNoCall`.
