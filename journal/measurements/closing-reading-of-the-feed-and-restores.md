# A closing reading of the feed and of restores

A model tester who wrote none of it read the last changes of 0.4.0, and staged what it suspected. All ran on two shared cores, so only the simulator's times compare.

## Restores

Each row is real processes on one host, where one seat was asked of both clusters.

| a single machine is restored | at `30e52332` | now |
|---|---|---|
| beside its original, of this release or of 0.3.0 | refused | refused |
| from a trial's backup, beside the original; beside a restore of a restore | **both sell** ([WE1](../bugs/we1-a-restore-missed-its-kin.md)) | refused |
| twice, and both start at once | **both sell,** in 1 of 3 (WE2) | one sells, in 8 of 8 |
| beside its original, under another `XDG_STATE_HOME` | **both sell** (WE3) | refused |
| after the running original's folder is moved to another parent | founded, and the original answers 504 | the same |
| by the manual, just after a kill of 0.3.0 | sells | sells |
| with an old machine that accepts and never answers, written into the card | not tried | refused in 3 s, and sells after `init --replace` |

No lawful restore was refused for good, or hung. The three proofs of [K106](../bugs/k106-old-seeds-sold-during-a-restore.md) hold, but its list lacked two cases: a cluster that has left the backup's machines, and two restores on different machines. Those were reasoned, and not staged.

## The feed

A script with no code of Mayfly's ran 24 writers on 6 uneven routes, with holds that expire, sales, refunds and releases. Nine consumers began from nothing, eight of them just before a fault, and each hung up every 2 s or so.
There were 16 faults: kills of one, two or all workers, pauses of two, and kills of a gateway or a shard. Each consumer had to have every acknowledged change after a booking's first line, once and in order, and to end equal to the lists. It had to be equal again after a kill and a restore.

| cluster | writes | lines | reads after a write | wrong |
|---|---|---|---|---|
| five nodes on shared workers; 8 s of log, which one consumer outstayed | 16,654 | 154,659 | 1,638 | 0 |
| three nodes, one a worker; all routes slept twice | 15,811 | 149,441 | 1,602 | 0 |

**Pages at the ends of turns** ([WD1](../bugs/wd1-a-new-consumer-held-up-customers.md)) keep their numbers and their confirmation, so none is stale. Waiting pages excuse a leader from its watchdog, as waiting reads did before.
They do go before a replay's look ahead. In the simulator, a worker of 100 routes was killed, and its successor replayed one with 3,000 sailings while another had 96 pages of 2 ms under way. That one's first answer took, in ms:

| | three logs |
|---|---|
| no pages | 388, 341, 390 |
| pages, as they are | 435, 522, 507 |
| pages ranked last (`longestSpan + 2`) | 403, 366, 419 |

The rank was left. Ranked last, one long replay would hold up the expiries in the feeds of all its worker's routes, much as in [QM2](../bugs/qm2-one-long-replay-held-up-the-rest.md).

**The bench's `new-consumer`** does wait for every booking of the past, by name. It does not check their states or look for repeats. Its phase is rounded up to a whole second, which flatters the p99 of a short run, and its leaders have just written that past.

## Journeys

The wait beside a paused keeper is [WE4](../bugs/we4-a-first-message-waits-for-a-keeper.md), which is open.

## Read, and not staged

Nothing was found in the ledger's homes, legs and sweeps, the outbox, the messenger and the relay, the fixes of WC1 and WC3 to WC6, or those of QL3, QL4, QM3, QN4, QO1 and QO3. Of QK1, QK2, QN2 and ZM1 only part was read.
The TypeScript client skips WC3's line that has no route. Its feed has no name to get wrong.

## Not tried

The fixes of QK3, QK4, QL1, QL2, QM1, QM2, QN1, QN3, QO2, QO4 and ZM2 were not read. No feed ran with journeys, moves, an accepted loss or several machines, and nothing ran at the peak.
