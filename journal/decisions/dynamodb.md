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
`internal/verify/awstest` makes it commit item by item, with one pause of up to 30 ms.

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

## Throttling

**Problem.** DynamoDB gives a partition 1,000 write units a second, and a hold cost its five nodes 21
to 34. A reviewer put that limit in front of the emulator and sent one route 7,500 holds at about 500 a
second. The route stopped, and had not come back 79 s after the last of them.

Two things fed on each other. A heavy head takes two calls to get lighter: one copies its changes to
rows, and the next drops them. The first used up the units, the second was throttled, and the writer took
that for an unknown outcome and forgot what it had copied. So it copied the same rows for ever. And a node
that is made to wait writes larger values, since each carries all that is not confirmed, while the table
charges for every byte several times: in two or three heads, in a row, and again to delete it.

| | of those 7,500, held | p50 | p99 | longest gap | 3,000 holds of 1 KB, at 200 units a second |
|---|--:|--:|--:|--:|--:|
| before | 2,553 | | | over 79 s | not within the test's minute |
| remember what was copied | 7,500 | 68 ms | 1,403 ms | 1,131 ms | |
| and repeat a throttled call | | | | | 45 s |
| **and then send values to S3 for 10 s** | 7,500 | 74 ms | 527 ms | 337 ms | 14 s |

Each figure is one run on a 32-core EPYC VM that others kept at a load of about 30, against the emulator.
For the burst it took 4 ms more for DynamoDB and 20 for S3. The last column is the whole of
`go test ./e2e -run Throttles`. None of this says what AWS would do.

The first cure is enough to end the outage. The last is there because with it a write's cost no longer
grows with its size, so waiting cannot make throttling worse. The writes that have queued share one
object, and the sweep now deletes objects by the thousand.

**With faults.** `mayfly chaos` ran for three minutes on one route at 200 writes a second, with 400 units, while
leaders were killed and paused, and shards and 30% of the workers killed. All five promises were kept. It was
slow: the median write took 1.1 s, and the longest gap was 4.0 s. We took that for throttling, but it is the
emulator on a busy machine. `mayfly bench` at that rate had a median of 672 ms with no limit, and 352 ms with it.

Not built: sending every value to S3, which would add its wait to every quiet route's bookings; and
counting units in the writer so as never to be throttled, which needs a limit that only DynamoDB knows.
