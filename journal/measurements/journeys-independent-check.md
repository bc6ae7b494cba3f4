# An independent check of journeys and messages

A model tester who wrote neither read both, and ran real processes on three busy cores with a load, a record and a checker of its own.

## What was checked

20 to 30 clients fought over sailings of 60 seats and a pool. They held journeys of 2 to 5 legs for 0.1 to 6 s, extended, sold, released, abandoned, changed and refunded them, beside plain bookings. Each write was repeated until it was decided.

| promise | check |
|---|---|
| No seat has two owners | No two bookings' certain times of ownership overlap, or exceed a pool. The lists add up to the seat maps. |
| All or nothing | Each sold journey has every leg that is not `lost`, and each sold leg its journey. Nothing is sold or refunded unasked. |
| Never stale | Legs are read after most successes, and the lists after refused holds. |
| No seat is held for ever | 16 or 25 s after the load, nothing is held and every journey has settled. |
| A retry gets the first answer | Earlier writes are sent again at random. |
| The feed | A consumer that resumes from its positions sees no state twice or out of order, and ends with the lists. |

After a setback only the checks on the final lists and the feed apply, and that what was sold before a backup is whole. Two planted faults, a seat that was granted twice and a leg that was not told of its sale, were both reported.

## What held

| faults | runs | writes | wrong |
|---|--:|--:|--:|
| Workers, gateways, keepers, shards and mailboxes killed or paused; lost and repeated mail; a drain; a cancelled and a retired sailing | 4 | 45,587 | 0 |
| Five machines: deaths, pauses and cuts of one or two, and all killed at once | 2 | 8,436 | 0 |
| Two losses accepted from a stale record, a revert, a route deleted and made again, a restart, a new route | 3 | 36,974 | 0 |
| Two restores of backups taken under load | 1 | 13,664 | 0 |
| Three restores, each spliced by shard from three backups | 3 | 31,801 | 0 |
| A folder of 0.3.0 with sleeping routes, whose booking then became a leg | 1 | 1,345 | 0 |

The first, third and fifth rows each have a run from after the last fix. The first run of the first row reported 23 retries as different. The checker had changed its own copy of an answer at `extend`, and was mended. The spliced restores left 18, 20 and 9 journeys broken, none of them sold before the first backup began.

These held too: 60 races of a sale, a release and then two changes and a refund; about 50 bad requests; tokens limited to routes, but for ZJ6; a journey held and sold while the catalog was down and every worker new; and sleepers woken for a restore's era.
A cancellation broke 5,000 journeys within 1.6 s. Once their three sailings were retired, a backup fell from 70 MB to 0.2 MB in 27 s.

## What was found

ZJ1 to ZJ7 in [the bugs](../bugs), all fixed. None sold a seat twice. Five were found by reading, one by the simulator and one by calls; the load found none.

The TypeScript client and the `mayfly` commands were not tried, nor PostgreSQL, nor wrong clocks.
