# A121. An acceptance that was cut short left a majority that lacked the best log

It is a gap in the fix for [A110](a110-intact-records-that-lack-the-best-log.md).

**Showed.** In 9 of 6,000 random stories on stores in memory. A memo had stopped a route. An acceptance put the best log in the new era, and failed before it had marked the intact records as lost.
It was repeated, and found nothing to do. The best log was lost before anyone had copied it, and the others went on without it, and said nothing.

**Found by:** not recorded.

**Cause.** The new era alone ends such a wait, and the marks came after it.

**Fix.** The marks go first. If one fails, no loss has been accepted yet. The first 4,000 of those stories then passed.

**Cost.** One more claim, read and write in turn, for such a route. After an acceptance that failed, `mayfly status` may show up to two more records as behind. They keep their logs.

**Test.** `provision.TestAnAcceptanceThatIsRepeatedLeavesNoMajorityThatLacksTheBestLog`, and a guard. It has not been staged on real processes.

**Since [successions](../decisions/successions.md).** There is no reserve, and a copy that is cut short leaves the group pending. The test is `provision.TestEveryRecordOfASuccessorHasTheBestLog`.
