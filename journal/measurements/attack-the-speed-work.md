# An attack on the speed work

A model tester who wrote none of it read the changes of [the wire](../decisions/the-wire.md), [the worker](../decisions/a-cheaper-worker.md) and [the gateway](../decisions/gateway-cost.md), and staged what it suspected.
**It found no lost write and no wrong answer.** Two rewritten tests had become less strict, and are mended.

All runs had four cores of a crowded machine, at up to 2,400 writes a second. So none reached the peak's load, or overloaded a gateway.

## On real processes

Each hold's `details` were made from its key, with and without escapes. Every answer, event and log entry was compared with that, and at the end every acknowledged hold with the log.
The clients sent plainly, pipelined, split requests and TLS records at any byte, half-closed, reset and retried, left answers unread, cancelled HTTP/2 streams and reads, and came and went as watchers.

| run | acknowledged holds | what came |
|---|--:|---|
| built with `-race`, lives of 20 s; without TLS, and with | 11,426; 10,479 | no race |
| 6,000 more connections, mail that is lost, repeated and held back | 42,397 | |
| five power cuts of ext4, shut down without flushing its journal | 99,645 | Each cut met two to five earmarked log files. Writes came again within about 2 s. |
| PostgreSQL: shards killed and paused, the server crashed and paused | 11,255 | |
| each shard on a file system of its own, as below | 46,311 | |

As a control, a build with no `fdatasync` of its store had such a cut. It had not served again half a minute later, so the cut does drop what is not synced.

| for 7 or 8 s | writes |
|---|---|
| two disks frozen, or full | went on |
| three disks frozen; the data folder frozen; all disks full | none was acknowledged, and they came again within a second of the end |
| every shard's `fdatasync` put off by 100 ms; by 7.5 ms, which is about when the loop is relieved | the quickest took 264 ms; 35 ms |

## The record check

The independent check of the promises ran twice, with a stream beside the bookings. The first run had five machines and 200 calls a second. The second had seven shards, sleep and 50 a second.

| tree | faults | tries | |
|---|--:|--:|---|
| before the last fixes | 27 | 159,170 | all 65 promises that it compared were kept |
| `41e413802` | 20 | 47,437 | all 69 were kept |

It does not reach journeys, searches, feeds or wrong clocks, and neither run drew a drain or a join.

## By reading, and in tests

- **Memory that is used again.** Nothing was found to outlive a frame's room, a queue's scratch, an execution, a call, a shared read, a stream or the poller's buffer.
  `shard.TestCopiesOfFramesAreJudgedRightlyAmidSheddingAndCuts` is new. It fails if a room is given back early, or if a copy whose body was shed is confirmed.
- **JSON.** The writer agreed with the library on every pair of bytes at 17 places in a text. The reader did in 172,000 runs of its fuzzer. `codec`'s numbers agreed with `binary.Uvarint` on 3 million inputs.
- **The generator** makes the same draws, times a call from when it was due, and checks the same members.
- **The injected delay** is no softer. A call now takes effect only at its delay's end, and a copy draws its own and is charged in full to the bandwidth cap.
  Its bytes no longer cross the real link, which is a saving that a cloud store would not give.

## The rewritten tests

Each was run against planted faults.

| test | |
|---|---|
| `shard.TestACopyOfAFrameWaitsForTheFirst` | **Was weaker.** Its frame had one part, so it passed when a copy got the first part's verdict for all. That would confirm a zombie's write. It has two parts again. |
| `shard.TestACallKeepsNoneOfTheBytesThatWereLent` | **Was weaker.** It sent no copy, so it passed when a copy kept the lent bytes, or a landed frame its body. It checks both again. |
| `shard.TestOnAnOutsideStoreACopyMayOvertakeTheFirst` | Stricter. |
| `diskstore.TestSyncsReachTheSystem` | As strict. It fails without the sync. |
