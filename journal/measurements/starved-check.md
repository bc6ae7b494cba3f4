# Why the independent check found answers late

Nine of [that check's](independent-check.md#on-the-final-code) 23 runs had broken a limit of time, with a load of 500 on 28 cores. Was that starvation alone, or a bug that starvation shows?

**As far as we can tell, it was starvation.** The early end of a long poll was [A410](../bugs/a410-a-long-poll-ends-early.md). Only the verdicts of those runs had been kept, so this rests on new runs, whose faults were drawn afresh.

## With cores and without

The nine cases ran again unchanged, two at a time on four shared cores. For about half of that time, benchmarks with a far higher priority ran on the same cores, and their times were logged. Seven cases were late again.
The faults that had been late, then or now, were then scripted and given that priority themselves, on 32 cores. So were some new ones.

| cores | recoveries | over 5 s | the slowest |
|---|--:|--:|--:|
| four, during a benchmark | 44 | 7 | 14.2 s |
| four, between the benchmarks | 61 | 1 | 6.9 s, for twelve machines on cores that were 98% busy |
| 32, in fifteen short runs | 54 | 0 | 2.7 s |

Those fifteen runs kept every other limit too. Five were of `36df1f6b`, and the rest of commits up to `d2a4ba80`.

| symptom | on starved cores | with 32 cores |
|---|---|---|
| A restart with TLS took 9.5 s | not drawn again | 1.9 to 2.4 s |
| Power cuts took 6.8 and 5.1 s | 6.9 s | 2.3 to 2.6 s |
| An upgrade took 5.2 s | 3.0 s | 2.3 s |
| Calls took over 11 s to end | Again. In the run that we traced, the gateways logged none over 9.9 s by their own clocks. They give up at 9.5 or 9.7 s, and the rest is spent waiting for a core, theirs or the client's. | none |
| 429 with no fault | 49, all during one benchmark. A worker that is behind with its turns counts as overloaded, whatever has its cores. | none |
| A timer was late after a restart | 21 of 300. The first keeper logged its start ten seconds after the kill. | 3.5 to 3.9 s after the restart |
| Watchers and sleepers' calls were over 2 s late | Again. In one run the mailbox servers logged that they took 2 to 4 s over one read. | none |

A sleeper's timer has the least room. A new keeper waits a tick for its roll call, reads the sleepers' records at one tick, and wakes them at the next. We did not try to shorten that.

**A wrong lead.** The cores had shown as only 80% busy, which seemed to rule starvation out. On this host they showed 80 to 93% even while a benchmark had them. The checker now logs each second how long it overslept.

**One small bug.** A long poll of 10 s that no leader had answered got 429, and not 504. Its time had run out, which the history's queue took for a lack of turns. The test is `gateway.TestALongPollThatRunsOutOfTimeIsNoOverload`.

## All the runs

With those of later commits, up to `eb443826`, 45 runs were judged, with 459 faults and two million tries. None lost a write or gave a wrong answer.
Nineteen broke a limit of time, all on the four shared cores. The worst was 44.7 s after a crash of PostgreSQL, and the same fault took 1.0 s with 32 cores.
In one of those, a round created no route and so tested nothing. One more run was killed at its time limit, before it had read the logs back, and we spoilt another by deleting its disks.

## What the check gained

None of these lost a write or gave a wrong answer.

| promise | how |
|---|---|
| A route that is [placed again](../bugs/a391-created-as-its-shard-dies.md) has one history | A shard died before new routes had their records. Or it was paused amid creations, with all keepers but one, and they woke about when the routes had been placed again. Some were deleted meanwhile. Routes were placed again over fifty times. |
| It keeps its ID and its writes in a restore | In a separate script, six such routes were restored from a backup, from a series, and in place with the stale shard back. |
| A yes of `safe-to` [holds after later moves](../bugs/a390-safe-to-and-later-moves.md) | Nine shards were in three zones. After a yes for a zone or two machines, another shard was drained, and only then were they stopped or emptied. |
| Crews [make room](../bugs/a120-sent-away-before-the-memo.md) at full launchers | Three launchers of five died with a shard, and another disk was then emptied. Some route served after 7 to 9 s, on starved cores. These crews were not [mixed](../bugs/a430-every-worker-remembers.md). |
| A [held refusal](../decisions/flood.md) reaches its own caller | Callers repeated their writes at once beside limping workers, and some hung up. Up to 808 refusals were held at a time, and in some rounds none. |
| Bytes may rot on two disks | Bits were flipped in running shards' files, and workers and shards were then killed. Mostly the shard set its data aside at its start. Seldom did a worker find the damage first. |

A backup that was taken while the keeper was paused lacked the routes that had been created meanwhile. They had never served. The manual now says so.

**At first the check of new routes passed without the fix.** It waited 90 s, which is also when a shard that it has killed starts again. It now waits 40, and fails on the older code. The other new checks were not tried against a planted bug.
