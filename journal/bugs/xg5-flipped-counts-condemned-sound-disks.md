# XG5. Flips on one machine's link had three sound disks marked as lost

**Found** by a model tester. One witness heard a count of 57 for 17 from each of three shards. Those took their disks for old ones, and the whole cluster stopped.

**Cause.** Calls between machines had no checksum, and a witness rightly believes any higher count.

**Fix.** `httpjson` checks every request and answer: see [the decision](../decisions/checksums-on-every-link.md). The tester also suggested refusing a count that rises faster than time. That was left out: a witness with a wrong clock would then miss a real rollback.

**Cost.** Two headers in each message. An answer is held in memory until it is whole, and metrics travel between machines uncompressed.

**Test.** `httpjson.TestNoFlippedBitPasses` flips every bit of a request and of its answer. The guards are `control-calls-heads-have-a-checksum` and `control-calls-bodies-have-a-checksum`.
