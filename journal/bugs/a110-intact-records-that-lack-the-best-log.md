# A110. Intact records went on in silence if the best log was lost just after an accepted loss

**Showed.** By reading, and then in a test on stores in memory. Four disks had gone back unseen, and a memo had stopped the route. The fifth was behind, and had the best log.
An operator accepted that the route would go on from that. It was lost before anyone had copied it, and the other four went on without it, and said nothing.

**Found by** reading. The reader is not recorded.

**Cause.** A83's fix kept only lost records from becoming a majority that lacks the best log. Where a memo stops a route, the intact ones can be such a majority already.

**Fix.** The acceptance marks as many of those as lost as it takes to make the rest a minority. They keep their logs, so a second acceptance can go on from them.
One that has taken a better log since the inspection is not marked.

**Cost.** As for A83: until they have rejoined, the loss of one more record can stop the route again.

**Test.** `provision.TestAnAcceptanceLeavesNoMajorityOfIntactRecordsThatLackTheBestLog`, and a guard. It has not been staged on real processes.

**Since [successions](../decisions/successions.md).** Every record of a successor has the best log before it goes live, so nothing is marked. The test is `provision.TestEveryRecordOfASuccessorHasTheBestLog`.
