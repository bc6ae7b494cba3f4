# N3. Most disks lose their last second, and the workers go too

**Open.**

**Showed.** A PostgreSQL primary and all of Mayfly were killed together, and a copy that lagged by 0.1 s was promoted under the standby's name. All six routes sold on, and 56 holds of 1,488 were lost.

**Found by** the first search of `52f117e`.

**Cause.** A shard's count is as a rule up to a second old ([promises.md](../docs/internals/rollbacks.md) has the longer cases), and the [workers](a4-worker-forgot-its-record.md) who knew better are gone. It is the same if they reach the end of their lifetimes before the shards are back.

**Fix.** None is possible afterwards. Three disks confirm a write, the power goes, and they lose it; or the power goes just before the write. Both leave the same bytes and no process, and the second must serve.
To have a witness store each write before it is confirmed would only be one more disk that must not lose it. That holds only if *every* process that knew has gone. Where one is left, see [A23](a23-too-few-workers-to-stop-a-route.md) and [A24](a24-only-others-know.md). What can be seen beforehand is [refused](w1-unseen-failovers.md).

**Cost.** None.

**Test.** `sim.TestAMajorityGoesBackAndItsWorkersDie`, which is expected to fail.
