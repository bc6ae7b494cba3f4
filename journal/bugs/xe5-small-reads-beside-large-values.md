# XE5. A call that read 750 bytes failed for reading too much

**Found by** a model tester, on real processes. 250 documents each had an author of 3 bytes and a body of 400 KB. A query for the authors got 500 `machine_failed` on all 12 tries.

**Cause.** [A block](../../internal/node/lsm/table.go) ends only after the row that fills it, so a small row shares one with the large value behind it. `Get` also fetches the whole of a table of up to four pieces, whatever their size. All of that counts towards the call's limit.

**Fix.** The limit now [counts the keys and values](../../internal/node/lsm/tally.go) that the machine is given, each key once, wherever they were found. It had also bounded memory, since a call keeps what it has fetched from one try to the next. So that needed another bound:

| option | |
|---|---|
| Only give large values blocks of their own | Done too, from 64 KiB, to save bandwidth. But old tables stay as they are, and 2,000 small rows in as many blocks would still fail. |
| Drop the unread values from the blocks that a call keeps | The keys of deleted rows have no bound. |
| Run the machine as a coroutine that waits for each fetch | Other commands change the state meanwhile. |
| **Keep an excerpt in place of the blocks** | Chosen. The two above were only reasoned about. |

Once a call [keeps](../../internal/node/lsm/hold.go) 16 MiB that it has not read, its next try notes the rows that it finds and the ranges that have no others, and the blocks go. Each flush is applied to that excerpt too. A call has at most 8 MiB on its way.

**Cost.** A call that reads over 32 MiB now fails even if the cache has it all. A replay has no such limit, so old logs give the same answers. A scan hashes each key. No format changes.

**Tests.** `rsm.TestSmallValuesAreReadWithoutTheirLargeNeighbours`, `rsm.TestTheLimitOnReadingIsTheSameWithAnyCache`, `rsm.TestACallKeepsLittleOfWhatItPasses`, and `rsm.TestACallThatPassesMuchAgreesWithTheModel`, with two guards.
