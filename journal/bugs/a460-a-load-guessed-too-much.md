# A460. A load in short pages makes many reads that find nothing

**Showed.** At `8af98b0a`, seed 64 of `TestSeedsWithCrowdedWorkers` was "still busy after 3000000 events".
The first guess was that a recent change spun. Nothing did: with the limit lifted for the trace, the run passed after 3,041,141 events. Its storm had made 551,000 reads that found nothing, at about four events each.

**Cause.** It is as old as [L5's fix](l5-calls-in-a-row.md). A load that gets a short page asks for the next 32 of that incarnation at once, and does so for each incarnation.
In this seed a page held one value, and split brains left some 27 incarnations of a few values each, on 99 nodes.

**Fix.** A load's first four guesses are as before. Later ones are at most four times the pages that the incarnation has filled so far.
The ranges still cover every key, so a load finds what it found. To guess that cautiously from the start would cost every long log more rounds, and was not tried.

| in pages of one value | before | after |
|---|---|---|
| 30 incarnations of 3 values | 1,021 reads in 4 rounds | 293 in 4 |
| the same, and then one of 100 | 1,121 reads in 6 rounds | 423 in 8 |
| seed 64, whose course changes too | 3.04 million events | 1.75 million |

Of that test's first 100 seeds, 88 take exactly as many events as before. The limit is unchanged.

**Tests.** `wal.TestManyShortIncarnationsTakeFewReads`, which failed before the fix, and `TestALongIncarnationAfterManyShortOnesIsReadSideBySide`.

**Left.** Of the next 700 crowded seeds, none was unsafe, and six failed. Five run out of events: 259, 274, 410, 472 and 697.
The first four of those were traced, and fail without the fix too. Their pages hold one value, and over half a million of their reads still find nothing.
Seed 413 is late with or without the fix, with 33 nodes on a link of 113 KB/s. It fails in the rush, when the processor is taken. Its cause was not found.

## The guessing is gone

Any change to the nodes gives the seeds another course, and after [XB1's](xb1-a-resumed-leader.md) it was seed 72 that ran out of events. Of its 686,000 reads, 531,000 found nothing.

A load now asks for each incarnation's last key beside its first page, and then for just the pages between them. That costs one more round for a single incarnation of 3 to 33 pages, and saves rounds on longer ones.

| in pages of one value | with guesses | now |
|---|---|---|
| 30 incarnations of 3 values | 293 reads in 4 rounds | 121 in 4 |
| the same, and then one of 100 | 423 in 8 | 222 in 6 |

Seed 72 passes, under the same limit. `wal.TestOneShortIncarnationTakesFewReads`, which was expected to fail, is an ordinary test. The six seeds above were not run again, since their courses have changed.

## A listing guessed too

With [our own Raft](../decisions/own-raft.md) it was seed 75 that ran out of events. Over half of its trace was reads of tables' names that found nothing.
After each short page, a listing cut the rest into up to 25 ranges, and did so again within each. In pages of one name, with forty makers, that was about a thousand reads.

Only the first cut of the makers now has 16 shares, and the later ones 4. One maker's ranges grow fourfold, where they doubled. The three tests of a listing's time pass as they were, and the limit on events is unchanged.
