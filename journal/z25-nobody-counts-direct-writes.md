# Z25. A DynamoDB table goes back to when its shards were down, and functions had written on

**Open.**

**Showed.** On the emulators, with functions that go to the table directly. All five shards were killed, the table was copied, and a seat was held. The cluster was started on the copy, with its old data folder, and gave the seat out again.

**Found by** the author of [Z4](z4-functions-on-a-refused-table.md)'s fix, by reading it, and then on real processes.

**Cause.** A table is found to be behind by its shards' counts. Such functions need no shard, and so no lease: they write on while nobody counts. The copy then has every count that a witness knows of.

**Fix.** None has been built. Two would do, and each stops clusters that work today:

- A function could answer only while most of its group's shards count. Every worker would then poll those few items, and routes would stop with shards that hold no data.
- A shard could refuse every table with a new boot, unless its data folder comes from `mayfly restore`. That refuses a whole copy too, as for a move or a trial on a copied folder.

Restore the data folders with the table, as [aws.md](../docs/aws.md#dynamodb) says. The loss is then one that the operator has chosen.

**Cost.** None.

**Test.** `e2e.TestATableGoesBackToWhenItsShardsWereDown`, which is expected to fail.
