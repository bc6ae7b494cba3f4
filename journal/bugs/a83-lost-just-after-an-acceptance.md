# A83. A route went on empty, and said nothing, if its best logs were lost just after an accepted loss

**Showed.** By reading, and then in the simulator. Three disks of five were lost, and an operator accepted that the route would go on from the other two. Those went too, before anyone had copied them.
The three empty records rejoined without the log, and the route would have sold its seats again.

**Found by** reading. The reader is not recorded.

**Cause.** The acceptance marked every record as no longer lost. Three that hold nothing were then a majority, and two lost records are no reason to stop.

**Fix.** Of the records that lack the best log, an acceptance leaves enough marked as lost that the rest are a minority. They still get the new era and term, and rejoin as any lost record does.
With the best one the others are a majority, so the route goes on. Without it they are not, so it stops again and says why.

**Cost.** Until those records have rejoined, `mayfly status` shows them as lost, and the loss of one more can stop the route again.

**Test.** `sim.TestLogsThatAreLostJustAfterAnAcceptanceAreNotGivenUpInSilence`. `provision.TestOnlyTheLossOfAMajorityIsAccepted` demanded that no record be left lost, and now names the one that is.

**Since [successions](../decisions/successions.md).** All five new records have the log, so the route goes on with it, and no longer stops. The test demands that.
