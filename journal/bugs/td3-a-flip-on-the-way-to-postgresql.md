# TD3. A bit that flipped on the way to PostgreSQL sold a seat twice

A model tester flipped one bit in the key of one write, between a shard and its database, while two other shards were down. The record was then one value short, and whole by every check.

**Cause.** Mayfly's checksums ended at the shard, and PostgreSQL's protocol has none.

**Fix.** Every statement of a call takes a SHA-256 of each argument, and returns one of its row. One wrapper covers writes, claims and reads.
The server checks the arguments before the commit. A hash that only came back with the answer would be too late for a delete whose key had changed.

**Cost.** Each byte is hashed at both ends, with no further round trip. That was not measured.
Not covered: the text of a statement, the statements that judge standbys, and a view's reads, from which nothing is served.

**Test.** `postgres.TestACallThatIsChangedOnTheWayFails`.
