# TC7. After a revert of its source's group, a fork read bytes that it never had

**Found by** a model tester, on real processes. A source lost an append, got another, and was forked. The loss was then undone, and the fork answered 200 with the first append.

**Cause.** A fork took any chunk for its own whose index was not above its last. That assumes that a group only goes back and on. A revert brings back older chunks of another history.

**Fix.** If the fork's last index is from after a leap, the source must have a chunk with exactly that index where the fork's share ends. Indexes are never used again, so that vouches for all before it.

**Cost.** One more look-up for such a read. If that chunk is lost, all that the fork has from that source gets 410, and not only the end.

**Tests.** `TestAForkOfARevertedSourceGivesNoOtherBytes`.
