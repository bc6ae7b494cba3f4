# K157. In a DynamoDB backup, an old page of the list of routes hid a missing one

**Found by** a model that read the code. The restore would have lacked the changes between the two.

**Cause.** The backup had the deletion of a page without its successor. The check for that looks only for gaps.

**Fix and cost.** As for [TK2](tk2-skew-around-a-snapshot.md). The list's deleted pages are always brought back, gap or not, and the newest entries count. What is left of TK2 holds here too.

**Test.** `e2e.TestARestoreOfTwoTablesMendsTheirListsAndAddsUpTheirLosses`.
