# An independent check of the order of places

A model tester, who had not written it, tried [the keeper's order of places](../decisions/one-order-of-places.md). Machines were network namespaces on six cores that a full test run shared, so the times are not benchmarks.
One client for each route wrote throughout. At the end, each acknowledged hold was looked up in its route's log.

## On real processes

Every cluster had three keepers and five launchers. Where the catalog was timed, the routes were called once it had answered. No run lost a write, or logged one twice.

| story | the catalog answered after | routes | holds checked |
|---|--:|---|--:|
| Nine routes, two launchers stopped, a drain, and then all shards killed twice | | all wrote within 2.6 s | |
| Then a third launcher died: 26 places | 3.2 s | seven wrote, which is all that fit | |
| Then a fourth: 13 places | 1.2 s | three wrote, likewise | |
| Then all shards were killed | 2.2 s | the same three | 2,314 |
| Twelve routes that sleep, on 15 and then 10 places; shards, keepers and workers killed, a shard rebuilt, a disk emptied | at most 1.3 s | one call waited 9.1 s as two launchers died, and none over 3.5 s after that | 611 |
| Six routes on 30 places; two shards die, then a launcher; the shards return empty; a power cut | at most 1.1 s | all that fit wrote within 5.1 s | 1,416 |
| Six routes on 30 places; three machines return, two of them empty; a restore in place | at most 1.8 s | all wrote within 2.7 s | 211 |

The drain itself waited, and gave no reason ([ZL4](../bugs/zl4-a-drain-waited-and-gave-no-reason.md)). No story got as far as a loss to accept, and none restored from a backup.

## On simulated time

- A keeper whose launches are lost was not covered for ([ZL3](../bugs/zl3-nobody-covered-for-lost-launches.md)).
- Two of the three late seeds that were known now have stories: [ZL1](../bugs/zl1-every-worker-remembers-and-the-catalog-waits.md) and [ZL2](../bugs/zl2-two-workers-share-a-slot.md). The third, whose launches were never heard from, was not found again, and has none.
- Of 136 seeds of `soak -strain -first 2001`, one was late. It showed that A131 is wider than was known.

## Tests that their authors had changed

| test | verdict |
|---|---|
| `sim.TestNoWorkerMakesRoomJustAfterItsShardHasRestarted`, and `…HasDied` | Sound: see below. |
| `sim.awaitSuccessions` allows one store call for each item | Only runs with journeys and tiny pages get that, and those are new. No older run has more time. |
| Strained seeds give restarts room for all majorities | They are new too, but this hides a real stop. It is now listed, as ZL1. |
| `sim.TestACrewIsMovedInTimeAcrossARestartOfAShard` became ordinary | Stricter: it has the same story and 200 seeds, and must pass. L72 stays open, with a wider test. |
| `mail.TestALetterListsTheGroupsThatItIsFor` | As strict. What it no longer checks, the code no longer has. |
| `sim.TestDisksThatAreProvedWholeLateGoOn` | As strict. It adds a write that real shards now make, and `witness.TestADiskIsProvedWholeOnceASlowMachineHasBooted` demands that. |

The first two had failed as unsafe. In their story three disks fail, one of them by going back, and the witnesses are left out. We lost the shard every 5 ms, from 150 ms before the worker's end to 10 ms after it.

| the disk that went back | moments tried | the booking was lost |
|---|--:|---|
| is not judged | 66 | in the 22 after the worker's last write had landed, 44 ms before its end |
| is judged by its witnesses | 66 | never |

So the old 20 ms had come to fall after that write, whose answer was slow. The worker can know nothing of that loss, and it is the witnesses' to find, or else N1.
`sim.TestAShardIsLostAtAnyMomentWhileItsWorkerMakesRoom` now keeps that span under test.
