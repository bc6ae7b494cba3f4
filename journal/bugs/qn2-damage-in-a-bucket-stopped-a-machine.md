# QN2. One damaged object in a bucket stopped a whole machine

**Found by** [a model tester's check](../measurements/attack-bucket.md), which deleted or changed objects of a stopped cluster.

**Showed.** If they were of a machine's first shard, `up` ended with an error, and on a lone machine every route stayed down. The manual says that only the shard does.
An object with changed bytes gave the SDK's `checksum did not match`, and not `the shard's objects are damaged`.

**Cause.** `up` reads that shard to see that no other cluster runs on it, and excused only PostgreSQL's damage.
The SDK checks a whole object against the checksum that it was stored with, and its failure looks like a lost answer. So even a slot that others repeat was needed.

**Fix.** A bucket's damage is excused too. The store leaves that check to its own checksums.

**Test.** `e2e.TestDamageInABucketStopsOnlyItsShard`.
