# On DynamoDB, one item decides

**Problem.** A successor claims a partition and then reads it. That is enough only if each
of its predecessor's writes is either in what it reads, or refused.

**The plain design** is one transaction for each write: check the fence, put the items. We
expected its trouble to be speed, since a node's overlapping writes cancel each other on the
fence. The real trouble is isolation. DynamoDB promises only that a Query sees committed
items, not that it sees all of a transaction's or none. So the fence can be released, the
successor claim and read, and the item appear afterwards, with the predecessor told that
it succeeded. That is an acknowledged vote or entry which the node does not remember.

The emulator applies a transaction in one step, and so cannot show this.
`internal/aws/awstest` makes it commit item by item, with one pause of up to 30 ms.

| design | takeovers that missed a write | calls to write | calls to read |
|---|---|---|---|
| a transaction that checks the fence | 66 of 200 | 1, always a transaction | 2 |
| **a head item that holds the fence and the recent changes** | 0 of 60, in every test run | 1, a transaction once in 4 KB | 3 |

The first row is `go test -run - -bench PlainDesign -benchtime 200x ./store/dynamo`, which
keeps the loser. Its share says how hard the emulator tries, and nothing about AWS: with a
pause of 5 ms, and the claim less well timed, it was 2 of 200. The second is
`TestSuccessorSeesEveryWriteThatSucceeds`.

The winner asks of DynamoDB only that one item is linearizable and that a transaction is
all or nothing in the end. Its price is that a partition's writes go one at a time, so the
cumulative pipelining is lost, and that each pays for the whole head.

Considered and not built:

- *A version in the head, and readers who start again if it moves.* A leader writes all the
  time, and its readers would starve. Ours start again only if a change both came and went
  between two looks.
- *`TransactGetItems`.* It cannot read a range, and conflicts with every write.
- *An S3 object for each large value.* A table of 95 pieces would be 95 uploads. There is one
  object for a batch, read by range. As objects are then shared, they are collected by
  reachability, which also finds a killed worker's uploads.
