# Z32. A gateway or library client never again reminded a route whose deletion had been undone

**Showed.** In a test of the courier. Once it had heard of a deletion it sent the route no reminders, even after an accepted loss had brought that back. So an idle client could not tell the route of a write that it later lost.

**Found by** a review of the fix for [Z1](z1-a-remembered-deletion.md).

**Cause.** `Forget` was for good. It was also called for a deletion in a stray disk's copy, which the client's list had overruled.

**Fix.** Reminders begin again when the route names a committed entry of another era, in a later term. A late answer from before the deletion names none. A deletion that is overruled is not passed on.

**Cost.** None.

**Test.** `courier.TestAGroupWhoseDeletionIsUndoneIsRemindedAgain` and `catalog.TestNobodyIsToldOfADeletionThatIsOverruled`.

**Since [successions](../decisions/successions.md).** A forgotten group never serves again, so the courier no longer revives one. The test is `courier.TestTheSuccessorOfAForgottenGroupIsReminded`.
