# A21. A second restart of the shard made a worker forget that its record was behind

**Showed.** In a review of the first fix for [A4](a4-worker-forgot-its-record.md), and then in the simulator, where a committed entry was lost. It was never released.

**Found by** a review.

**Cause.** If the shard restarted again before the record was stored as lost, the worker took the old value that it had just loaded for its new mark.

**Fix.** `Mark` keeps the earlier mark for as long as the record lacks it.

**Cost.** None.

**Test.** The story *shards restart again before the mark*.
