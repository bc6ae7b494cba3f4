# S18. No new worker could claim on a PostgreSQL that took over 0.75 s a call

**Showed.** With 1.2 s added to each answer, three routes served until their workers were killed. None then served in the minute that we waited. The server granted every bid, 24 transactions of them a second.

**Found by:** not recorded.

**Cause.** A shard reads the counter before it bids, so as not to fence a stranger's worker. So a claim is two calls, and its answer came after the bidder's 1.5 s, at every repeat.
The simulator counts a claim as one call, and [S15](s15-a-pool-that-runs-out.md)'s runs had replaced no worker.

**Fix.** The shard remembers the bid that last won. If a repeat's read shows that bid's incarnation, under the same boot, that is its answer: only a higher bid could have taken its place.
The routes were then back in 12 to 16 s at 1.2 to 1.35 s a call, and in 50 s at 1.4 s.

**Cost.** None. The first try still takes two calls, so on such a server only a bidder that repeats its bid, as a node does, hears that it has won.

**Test.** `shard.TestARepeatOfABidThatHasWonTakesOneCall`.
