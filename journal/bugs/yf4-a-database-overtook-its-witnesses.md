# YF4. A resumed database overtook its witnesses

**Showed.** A shard's machine and its PostgreSQL are resumed from just before a sale. A witness shows the shard a mark that it never made, so it stops. But its calls land until then, and each raises its step.
When it starts again, the database has the witness's step or a later one, and is judged whole. 0.3.0 took no step once it was found behind, and so kept that sale. No release had the bug.

**Found by** a model tester, by reading the first stage of [marks](../decisions/marks.md).

**Cause.** A disk stores each mark's tag. A database stored only the step, and its tag was drawn afterwards.

**Fix.** The tag is drawn with the step, and stored by the same statement, as an item in the partition of the step's row. Each of the 128 rows keeps 32.
A transaction that makes up for a failed step stores that step's tag too. So a database has the tag of every mark that it can have told, and one that it lacks is disowned like one that differs.

A lone write takes 1.22, 1.15 and 1.24 ms without its tag, and 1.32, 1.24 and 1.33 with it, at the median of 1,500 on a local server.

| option | verdict |
|---|---|
| Stop taking calls at the finding | The write that starts the look has landed already. |
| The tag in the row's counter or token | It lasts for 128 to 512 steps, which is a tenth of a second on a busy shard. |
| 4,096 rows | No second upsert, but each start would read them all. |
| One partition for all tags | A transaction that lands late could put an old tag over a newer one, and condemn a whole database. Under the row's claim it is fenced. |
| A new tag for a step that has failed | The failed transaction may still land, with the old one. |

The ring's seeds then found that two processes in a row can begin at the same step, if the first has stored nothing yet. Its late transaction would have fenced the second's filling for good. A filling that loses is now followed by a new step.

A running shard knows the last 65,536 marks that it has told, and its store only 4,096 commits, which is a second or two at the peak. So a shard could be shown another's mark, restart for that, and be judged whole, on a disk too.
It now stores the finding in its entry before it restarts: `witness.TestAShardThatIsShownAnothersMarkLateIsJudgedBehind`.

**What is left** is in N4: a machine that knows must answer within those bounds. And a step that was begun before the snapshot has one tag in both branches, though its transaction may end differently.
That hides a loss only if the lost branch told no later mark. 0.3.0 caught neither.

**Tests.** `witness.TestADatabaseThatIsFoundBehindDoesNotOvertakeItsWitnesses`, `TestAWholeDatabaseOwnsEveryMarkThatItHasTold` and `postgres.TestATransactionThatChangesARecordHasItsMark`, with three guards.
