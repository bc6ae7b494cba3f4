# Z3. A DynamoDB table that was restored while nobody called it sold seats twice

**Showed.** On the emulator, the link to DynamoDB was down for 20 s. Meanwhile the table was replaced with an older copy under its own name, the workers ended and the gateway restarted. The route then sold a seat again, and no shard said that it was behind.
Functions that go to the table directly did the same, if they were paused, replaced, and woken after such a swap.

**Found by** an independent tester, on real processes.

**Cause.** [S6](s6-table-restored-in-place.md)'s fix needs a call that finds the table missing. A process that was cut off, paused or idle went on with the new table under the old boot. A shard's next count then covered that up.

**Fix.** In the store, so it holds for shards and for functions that go to the table directly. An answer counts only if it comes within 3 s of a moment when the table was still there, or if `DescribeTable` identifies the table after it.
After a silence the store also asks first, so that it writes nothing to another table. And it asks whenever a write's condition fails, as it does on a head that has gone back. If the table is another, the store stops, as in S6.

No call on an item can name more than the table's name, so this relies on time: to delete a table and restore it must take over 3 s, by the process's clocks. On AWS it takes minutes.

**Cost.** One more request after 3 s without an answer, and for each bid that loses or write that is fenced. A busy store makes none. AWS allows an account 2,500 of these a second, and one that is throttled is repeated.

**Test.** In `dynamo`: `TestAStoreThatWasSilentDoesNotUseTheNextTable`, `TestAWriteDoesNotGoOnFromAHeadThatHasGoneBack` and `TestALateAnswerFromTheNextTableIsRefused`.
