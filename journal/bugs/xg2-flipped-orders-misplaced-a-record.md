# XG2. A flipped bit in a worker's orders put its record on another shard

**Found** by a model tester. `"shards":[1,3,0,4,2]` became `[1,3,0,4,3]` between keeper and launcher. The node refilled an empty partition there, while its real record stayed trusted and grew old. The next worker voted with that, and a seat was sold twice.

**Cause.** The orders were plain JSON over plain HTTP.

**Fix.** The call has a checksum, and so does the payload itself, which covers Lambda and a launcher's memory too: see [the decision](../decisions/checksums-on-every-link.md). A worker also refuses a group that has one shard twice.

**Cost.** The keeper and the worker each go through the payload's JSON twice more.

**Tests.** `invocation.TestNoFlippedBitPasses`, `invocation.TestNoTwoRecordsAreOrderedOntoOneShard` and `httpjson.TestNoFlippedBitPasses`.
