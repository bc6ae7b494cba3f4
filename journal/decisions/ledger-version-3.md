# Pools, changes, lists and a search cost a plain booking nothing

**Problem.** A model tester, who tried `17bf798e` as a new user would, could not run a line on the ledger. Once the log was trimmed, nothing said who had a seat. A family that dropped one passenger lost its paid seats in 4 tries of 20, and a week's search took 850 calls.
Write p99 at the peak is the project's main number. So a booking that uses none of the remedy had to keep its keys, bytes and digest.

Only the chosen options were built. The others' figures are estimates.

## The rule

What is new comes last in a command, or behind a bit that no old value has. A sailing's value begins with a 0, which no capacity is, only if it has a header. No old sample in `ledger.golden` changed.
A library client could log any bytes, so versions 1 and 2 must still refuse those that have since become commands. That includes a hold with an empty `take` at its end.

## Where the list gets its customers

A booking's row has no customer or details. They are in its hold's command, which is kept.

| option | |
|---|---|
| Copy them into the row | 100 to 1,200 bytes more for each booking, rewritten at its sale and in every merge. Old bookings would still lack them. |
| The gateway reads each booking | 5,000 reads for a manifest, and no page at one index. |
| **A query reads kept commands: `Tx.Kept`** | Chosen. A run that misses goes on, so a page's 1,000 holds are fetched together. |

The price is that a sailing's holds lie among its route's other writes, so a manifest can fetch a block for each: see the last rows below.
Amended details are in the row. A second quotation would have saved those bytes, and changed the history's format.

## When a hold of a pool ends

A seat's lease lies in the sailing's value, which 5,000 seats bound. A pool bounds nothing.

| option | |
|---|---|
| Leases in the value | Each write grows with the live holds, and about 30,000 fill a value. |
| A timer for each hold | An entry for each expiry, which also wakes a sleeping route. |
| Rows in the order of their ends, deleted when they end | One write can delete about 17,000. If more ended at once, the sailing would be stuck. |
| **The same rows, and a mark in the header for where the live ones begin** | Chosen. Ended rows stay until the sailing is retired, as bookings do. |

A call must still read all that have ended since the last write, within 32 MiB. That is why a sailing has at most 100,000 such holds, and the refusal `too_many_holds`.

**Leaps of the clock** needed three things. A row that a leap has put off holds the mark back, so ended rows behind it are deleted, or they would be freed twice. A row that is written for such a hold goes after the present time, or the mark would move back over ended ones.
And an amended hold takes a row too, even if it has only seats. The first plan was to copy the seat's note of when its hold began to the new seats. But that can lower a note, which would bring an expired hold of that seat back to life.

## Cancelling

To rewrite the bookings is 5,000 keys, and has no bound with pools. So a cancellation writes only the sailing, and whoever loads a booking looks there.
The first plan told released holds from expired ones by the cancellation's time. But a leap may have put a hold off, and leaps are forgotten, so the answer could change later. Instead the leases stay as they were at the cancellation, and a hold was live if its lease is there.

This is the one cost to a plain booking: a read of a held or sold one also gets its sailing's value. Writes had that anyway.

## The search

| option | |
|---|---|
| Keep the free seats in the directory | A second key in every write. |
| The gateway reads each sailing | 850 reads for a week of ten routes. |
| **A query visits other scopes: `Tx.Visit`** | Chosen. The directory has each departure, so only the sailings in range are read. `Gateway.Gather` asks the routes at once. |

To ask each of 100 routes for a whole page would move 100 pages for one. So each is asked for twice its share, and only those that may have more for this page are asked again.
A route's leader reads its whole directory for each search, so sailings that are never retired make it slower.

## Figures

Four cores of an AMD EPYC VM, whose other cores were busy, ran the cluster and the client. Store calls took 10 ms at the median and 80 ms at p99.

    go test ./e2e -run '^$' -bench Line -benchtime 3x

A cold manifest is the first after every worker was killed and one read was answered. The sailings were sold in turn. Beyond 5,000, the bookings take from a pool.

| bookings | bytes of details | sailings on sale | cold, best to worst of 3, ms | warm, worst, ms | largest worker, MB | one cancel, ms |
|--:|--:|--:|--:|--:|--:|--:|
| 500 | 100 | 1 | 19 to 24 | 22 | | 58 |
| 5,000 | 100 | 1 | 197 to 228; 230 to 240 | 143; 172 | 21 | 12; 30 |
| 50,000 | 100 | 1 | 2,189 to 2,290; 2,275 to 2,391 | 1,371; 1,466 | 58 | 16; 14 |
| 5,000 | 1,024 | 1 | 637 to 662 | 495 | | 16 |
| 5,000 | 100 | 10 | 410 to 462 | 134 | | 19 |
| 5,000 | 100 | 50 | 710 to 958 | 700 | 98 | 22 |
| 5,000 | 100 | 100 | 851 to 880 | 738 | 98 | 37 |

The target of 1 s holds in each, but narrowly in the last two, and long details among many sailings were not tried.

| search, 300 times | pages | p50, ms | p99, ms |
|---|--:|--:|--:|
| 10 routes of 85 sailings | 1 | 23 | 38 |
| 100 routes of 85 | 9 | 313 | 464 |
| 10 routes of 850 | 9 | 269 | 324 |

Each route had as many sailings again outside the week. Ten times the job takes 12 to 14 times as long. The likely cause is that a search of several pages reads each sailing twice, and the directory for each page.

A plain booking, in the ledger alone, was run in turn with the code before (`BenchmarkPlain`, three runs each). Bytes and allocations were the same.

| ns | before | after |
|---|--:|--:|
| hold | 2,036 to 2,146 | 1,754 to 2,124 |
| sell | 1,114 to 1,300 | 1,190 to 1,335 |
| read the seats | 318 to 358 | 382 to 403 |
| read a booking | 405 to 435 | 529 to 548 |

A call through the gateway took 50 to 58 µs both before and after (`BenchmarkServe/http2`, six runs each). The peak was not run.

**What went wrong.** The first version passed pointers into the lists' loops, which put every command, answer and sailing on the heap: a refused hold took 970 ns, where it had taken 395. They now go by value. A larger `Command` would also have cost each waiting call an allocation in the gateway, so a renderer keeps only the fields that it needs.

## Tests

`ledger.TestVersion3FollowsTheRules` holds the ledger to `ledgertest.Model`, through upgrades and leaps. `TestWhatUsesNothingOfVersion3IsStoredAsBefore` compares it with version 2. `sim.TestSeedsOfAFerryLine` adds faults, and `e2e.TestOldDataFoldersGiveTheirOldAnswers` lists and amends the bookings of each earlier release.

These tests were changed, and none was deleted.

| test | change |
|---|---|
| `api.TestBadRequestsChangeNothing` | Its method that a sailing does not take is `POST`, since `PATCH` is now `alter`. |
| `api.TestNoCallTakesWhatItWouldIgnore` | It has valid arguments for the new calls. |
| `gateway.TestAProxysCustomersDoNotWaitForItsStrangers` | Its client opens its streams' windows, since the OpenAPI document has outgrown 64 KiB. |
| `ledger.TestFormatOfTheLedger` | Its samples of version 2 ask for that version, and not for the newest. |
| `e2e.TestNoRouteOfAnOldClusterStaysAtVersion1`, `TestAnUpgradeReturnsOnceItsSnapshotsAreStored`, `TestTheLossOfALoneNodesSnapshotCanBeAccepted`, and those that use `leapAhead` | They name the ledger's least version, and not 2. |
