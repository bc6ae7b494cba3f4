# XA4. On PostgreSQL, `safe-to destroy` checked no checksum

**Found** by a model tester. A bit flipped in one database, whose server had no data checksums. Two others were called safe to destroy, and the route then stopped for good.

**Cause.** The scrub of an outside store compared each value with the mark of a lost one, which only a shard's own disk gives.

The fix, its cost and the tests are those of [XG4](xg4-a-spoilt-record-passed-for-whole.md). The end-to-end test runs on PostgreSQL too.
