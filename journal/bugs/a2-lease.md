# A2. A shard served though its witnesses knew better, or noted nothing

**Showed.** Four ways, each with `/healthz` at 200. One machine woke after it had been replaced (292 of 560 holds lost). PostgreSQL's rows went back under their boot (395 of 662).
The seeds' folders were read-only, or a lone machine's was, and older disks then passed (578 of 870, and 532 of 817).

**Found by** the first search of `52f117e`.

**Cause.** A witness let a lower count overwrite a higher one. A shard ignored every failure to count, and never read its count back.

**Fix.** A shard answers only under a lease of 5 s, which each count renews that another witness has noted. A witness that knows better refuses the count, and the shard restarts
and is judged. A witness that cannot save notes nothing. On PostgreSQL the count is read back first. `mayfly status` and the log say why a lease has lapsed.

A review of the first form of this found four more holes. A full disk renewed its own lease, so it would have answered reads after it was replaced. A witness whose save hung went on noting.
Rows that went back between the read and the write of one count were covered up: the count's claim is now raised before the read, which fences that write ([on a slow database too](a30-a-slow-database-goes-back.md)).
And a machine with most of the records stopped when the one other witness died, so with one or two seeds a seed's own folder is enough. See also [A16](a16-a-look-held-up-the-count.md), [A17](a17-a-count-that-lands-late.md) and [A18](a18-a-late-witness.md).

**Cost.** Every route stops 5 s after a lone machine's `up` hangs, or three of five do, or all control ports are blocked. They were back 1.5 to 2.6 s after that ended. Two of five cost nothing, and since [A34](a34-a-lone-up-that-hangs.md) nor does the lone one, nor three since [A38](a38-three-ups-that-hang.md).
A lone machine stops while `progress` cannot be saved. A shard that restarted beside a dead witness took 2.4 s for 0.6 to 1.0, until [A33](a33-a-dead-witness-at-every-step.md). A shard on PostgreSQL makes up to three more calls a second.

**Test.** In `progress`: `TestAShardThatWakesAfterItsReplacementDoesNotAnswer`, `TestADatabaseThatGoesBackUnderItsBootIsFoundOut`, `TestAShardAnswersOnlyWhileAWitnessCanSave`,
`TestAWitnessWhoseDiskHangsKeepsNoLease`, `TestAShardSaysWhyItsCountsAreNotNoted` and `TestAMachineWithMostRecordsNeedsNoOtherWitness`. In `shard`: `TestAShardAnswersOnlyUnderItsLease`.
