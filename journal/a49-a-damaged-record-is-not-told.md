# A49. A rejoin waits for a damaged record whose worker it cannot mail

**Open.**

**Showed.** In the simulator's seed 2343566878000422, in a route of three. One record's newest value was damaged after its worker had read it. That worker's machine lost its mail with some others, and a second shard restarted.
A read had no answer after five seconds.

**Cause.** The rejoin needs that record, and asks its worker by mail to write it again. An idle worker writes no value by itself, and never reads its own. It looks well to the keeper.

**Tried.** A node that had stood in vain four times read its own newest value with its peers' terms, and wrote the record again if that was damaged. That mended the seed and the test.
But it reshuffled seed 15 of `sim.TestTwoWorkersWithNoMailboxServerInCommon`, in which a hold then had no answer after five seconds. That has not been traced, so the change is not in.

**Test.** `sim.TestARejoinNeedsADamagedRecordWhoseWorkerHearsNoPeer` is expected to fail.
