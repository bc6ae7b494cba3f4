# VA3. `status` pointed to `accept-loss` where a program was too old

**Found by** a model tester, who rolled a worker program back below its routes' version. The remedy began with missing disks and `accept-loss`.

**Cause.** Every trouble that a node words itself had one remedy, which listed all that might help, the most harmful first.

**Fix.** A node that lacks a state machine or a version gets a remedy of its own: to install the program. The common one no longer names `accept-loss`, since each node that has lost records says that itself. Routes with different remedies each get a line of cause, so neither trouble hides the other.

A kind of trouble in each node's report would be tidier than a constant phrase in its sentence. But it is a new field on the wire for one line of advice.

**Tests.** `admin.TestAProgramThatLacksAVersionIsNotTakenForLostDisks`, and on real processes `e2e.TestAnotherProgramNeverChangesAnAnswer`.
