# YG1. A keeper crashed as it filled a record whose disk had lost a value

**Found by** seed 89 of `sim.TestSeedsInWhichLossesAreAcceptedByMistake`, once our own Raft had changed what the seeds draw. The code is older than that.

**Cause.** After an accepted loss, a keeper copies the chosen snapshot into the successor's records, through a shelf that belongs to no node.
A listing of such a record can name a value that its disk has lost. The shelf then asked its node to write the log again, and had none.

**Fix.** Such a shelf mends nothing. The node that claims the record lists it too, and mends it then, as it would had the damage come a moment later.

The first fix knew such a shelf by its lack of that callback. The state's own tests have none either, and four of them failed, so the keeper now says it outright.

**Test.** `sim.TestARecordThatHasLostAValueIsFilled`, with the guard `copier-leaves-a-lost-value-to-the-node`.
