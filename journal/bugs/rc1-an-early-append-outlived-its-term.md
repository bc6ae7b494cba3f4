# RC1. An early append outlived its term, and a seat was sold twice

**Found by** a model tester, who read the code and then staged it on real processes.

**Showed.** Two followers missed an entry, and the rest of their mail was late. The leader's worker died with entries that it had sent and not stored, and its successor won the next term.
Once the late letters came, a hold and a sale were confirmed with one copy. After the next kill, the seat was sold again under the same index.

**Cause.** An append that comes early waits for the gap before it. When the new leader filled the gap, the hand-written fast path took the waiting append without a look at its term, and acknowledged it in the present one.
etcd's Raft believes an acknowledgment beyond the leader's log, so the leader's next entries counted as copied.

**Fix.** First one line, which tested the term. Then [the fast path went](../decisions/no-fast-path.md), so one Raft judges every append. That is now [our own](../decisions/own-raft.md).
A leader also believes no acknowledgment of an entry that it does not have ([XB1](xb1-a-resumed-leader.md)).

**Why the tests missed it.** The test that compared the fast path with the library entered below the queue of early appends.
In the simulator, one seed in seventy had entries large enough to split a catch-up over two appends. Letters were late one by one, and never as a run that spanned terms.
And no check looked at acknowledgments, so a false one showed only if two more faults turned it into a loss.

| the simulator, with the bug in place | seeds that fail |
|---|---|
| stalled mailboxes and large entries; no node may acknowledge more than its leader has sent | 0 of 200 |
| a node must have stored the leader's own entry that it acknowledges | 0 of 800 |
| and each stall has a strike at the leader, and may lose its first letters | 0 of 400, though a count showed 25 stale appends taken in 200 |
| and an acknowledgment must go to the winner of its term | 2 of 200: seeds 7 and 133 |

We first took the faults for too weak. It was as much the checks.

**Tests.** `replica.TestAnEarlyAppendDoesNotOutliveItsTerm`, `sim.TestAnEarlyAppendOfAnOldTermCommitsNothing` and `sim.TestSeedsWithStalledMailboxes`.
