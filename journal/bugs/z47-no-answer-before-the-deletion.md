# Z47. A route whose deletion had been undone was not reminded, if it had never answered that client before

**Showed.** In a test of the courier. It called a route, had no answer, and heard of its deletion. After an accepted loss it wrote to the route, and sent no reminders.

**Found by** a review of the fix for [Z32](z32-no-reminders-after-a-lost-deletion.md).

**Cause.** Reminders began again only at a change of era, and this courier knew no earlier one.

**Fix.** The first committed entry that it hears of begins them too.

**Cost.** If that is a late answer from before the deletion, the deleted route is sent a letter every three seconds for as long as the client runs.

**Test.** `courier.TestAGroupThatFirstAnswersAfterItsDeletionIsUndoneIsReminded`.

**Since [successions](../decisions/successions.md).** As for [Z32](z32-no-reminders-after-a-lost-deletion.md), whose test now has this case too.
