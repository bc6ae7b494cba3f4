# A check of the fixes to clocks, streams, deletions and pauses

A model tester, who wrote none of them, tried the fixes for U40, TZ1, UA3, SM7, UA2, K149, XC7, TP1, VA3, N4, VS1 and VS3 at `d967f204`, on real processes and three busy cores. Each trial ran once.
It found [YC1](../bugs/yc1-a-leap-lengthens-later-leases.md) and [YC2](../bugs/yc2-streams-with-a-ttl-kept-routes-from-waking.md), which are both the price of a fix. Nothing lost a write.

## A record under faults

Nine machines, with healing, sleep and streams, took 32 faults in eight minutes. All 65,402 tries were judged against the promises. Every promise was kept but the 5 s of recovery, which 3 of 59 missed:
5.3 s after the launchers were killed and the keepers cut off, and 5.5 and 5.3 s after a heal that was cut short. The cores were 82 and 83% busy. No shard had counted an absence then, and the cause was not traced.

In one episode two shards' processes were stopped while links flickered. Both ended their boots as absent, though their `up` had run on. The routes served 1.1 s after it.

## An upgrade from 0.3.0

A single machine, with sleep, a hold, a TTL, nine streams and forks from before, and nine from after.

- Every old offset, `ETag` and retry got its old answer.
- Of 594 pairs of a stream and an offset, none got other bytes. Relatives refused only the offsets of old forks, as the manual says.
- A fork's inherited offsets worked in polls, trims and `If-Match`. They deleted no relative, and a new fork at the same path refused them.
- A TTL of 20 s lasted 35 s, with a stop of 9 s. `mayfly delete` could be repeated, also for a route that 0.3.0 had deleted.
- With store calls of 300 or 700 ms at the median, a TTL of 10 s lasted 11.1 and 11.7 s, much as under 0.3.0.

## Pauses, on five machines

| beside | paused | the routes write after |
|---|---|--:|
| one dead | one for 2 s | 0.1 s |
| | two for 1.5 s, or all four for 3 s | 3.7 and 3.9 s |
| | twelve random sets, for 1.2 s each | 2.7 s |
| one dead, and one that has just restarted | two for 1.5 s | not in 15 s |
| two dead | only a shard, or only `up`, for 2 s; a machine for 0.6 or 0.9 s | 0.1 s |
| | a machine for 2 s | not in a minute, nor when one of the dead had restarted |

The last row of each kind is the price of [N4](../bugs/n4-memory-goes-back.md)'s fix: 0.3.0 promised to serve there. We found no fix without it, since the same bytes can hide a lost write. The changelog named only two dead machines, and now lists the rest as a breaking change.

Only read, and not staged: wrong clocks among the shards, 0.1.0's data, `accept-loss` with a real loss, VA3's remedy, and routes of three.

## Tests that those fixes rewrote

| test | verdict |
|---|---|
| `streamapi.TestOffsetsOfVersion1KeepWorking`, `TestAForkTakesNoOffsetOfAnEarlierStreamOfVersion1`, and the deleted `TestAForkAtAUsedPathTakesItsSourcesOldOffsets` | **Weaker.** With version 2's `disownOldOffsets` turned off, both packages passed, though its logs are still replayed. `TestAForkOfVersion2TakesOldOffsetsOnlyAtANewPath` restores that, and fails without it. |
| `streamapi.TestAnOutagePutsOffAnExpiryByNoMoreThanItsLength` | Looser by 1.3 s, as K149 requires. It now also holds version 2 to the old bound. |
| `streamapi`'s `stall` | Right: a leader fires held timers at once. With the old one only that test fails. |
| `streamapi.TestAnOutageBetweenTwoChecksUsesUpNoTTL`, `TestASourceTakesItsForksInheritedOffsets`, `TestAForkTakesNoOffsetOfAStreamThatEndedBeforeTheUpgrade`, `rsm.TestALeapShortensNoLeaseFromBeforeTheUpgrade`, `sim.TestASleepersHoldFromTwoMachinesEndsOnTimeAfterAReboot` | Stricter: each was expected to fail, and must now pass. |
| `sim`'s five stories of wrong clocks, `onTwoMachines`, `refuseByWrongClocks` and `shareClocks` | As strict. The shards are on the wrong machines, so they give no help that the old stories lacked. The oracle is unchanged. |
| `witness.TestOnlyADiskThatHasLostNothingKeepsItsStreak` | Right. The dropped case had the bytes of VS1, and two cases that must end the streak replace it. |
| `admin`'s tests with an empty note, and the helpers of `e2e/large_freezes_test.go` | As strict: no assertion has changed. |
