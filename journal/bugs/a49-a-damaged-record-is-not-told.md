# A49. A rejoin waited for a damaged record whose worker it could not mail

**Showed.** In the simulator's seed 2343566878000422, in a route of three. One record's newest value was damaged after its worker had read it. That worker's machine lost its mail with some others, and a second shard restarted.
A read had no answer after five seconds.

**Found by** a soak.

**Cause.** The rejoin needs that record, and asks its worker by mail to write it again. An idle worker writes no value by itself, and never read its own. It looks well to the keeper.

**Fix.** A node that has stood in vain four times reads its own newest value with its peers' terms, and writes the record again if that is damaged. That mended the seed and the test.
It also reshuffled another test's seeds, which found [L41](l41-a-newcomer-missed-the-campaign.md).

**Cost.** One more read a second by each node that has long had no leader.

**Test.** `sim.TestARejoinNeedsADamagedRecordWhoseWorkerHearsNoPeer`.
