# An attack on the quicker recoveries and reads

A model tester read the changes since `52f8961b` to the node, the worker, the loop, the keeper and the journeys' calls. The machine was crowded, so no time from a real process here is a benchmark.

**Found:** [QM1](../bugs/qm1-a-stop-cut-a-journeys-call.md), [QM2](../bugs/qm2-one-long-replay-held-up-the-rest.md) and [QM3](../bugs/qm3-a-lone-survivor-led-everything.md), by reading and staging, and the older [QM4](../bugs/qm4-a-harmless-call-is-barred.md), by a fresh seed. None loses a write or gives a wrong answer.

## Read, with nothing found

- Entries behind a probe are ordinary appends. Their rejections are dropped, and only an acknowledgment moves `match`.
- A candidate replays only what is committed, and cannot install a snapshot while its state is open. Warming that was put off copes with tables that have been deleted since.
- A read that shares an outcome keeps its own proof, its own wait for the commit and its own look at the time.
- Every write to the directory drops its copy. A walk that has missed leaves none.
- Each value of a log stays critical until its term and vote are confirmed, whichever call carries it.
- Revisions are unique, so `Unchanged` checks every entry. A list's `ends` was in no release, and in nothing stored.

## Run

| what | result |
|---|---|
| The independent check: 27 faults with healing, sleep and streams; 33 with shared workers and overloads; 20 after the fixes | every promise kept |
| `chaos` at 12,000 writes a second on 300 routes: dead and paused majorities, stale leaders, every worker dead | every promise kept |
| `chaos` on 12 routes: wrong and changed programs, old disks, backups, accepted and mistaken losses, drains, healing, sleep | no promise broken |
| `chaos` at 60,000 a second on ten cores, with three faults | no verdict: its probes were not answered in the overload, and it was stopped at 120 s before the history was checked. No route had over three elections in a fault, and the longest gap was 5.9 s |
| Every story of the simulator, with other dice | four failed: see below |
| Ten sweeps with other dice | one seed ran out of events among 769 workers, most of them staged zombies. At `52f8961b` it has 902, and just fits |

With other dice, `TestATimerWakesItsRoute` misses its half second in 21 runs of 120, and in 16 at `52f8961b`. `TestACrowdOfSleepersWaitsInLineOnlyBesideABusyRoute` fails in 4 of 20, since the calls are now answered before the fifth worker has started. The other two are expected failures, of which one did not show and one showed in other words.

With a machine that takes 10 ms a command, and 100 or 200 writes a second that go on, the death of three or four workers of five left gaps of up to 6 s, both at `52f8961b` and before the fix of QM3.

## Tests that had been changed

| test | verdict |
|---|---|
| `TestALeaderProbesWithOneAppendAtATime` | As strict. It still demands that nothing follows a later probe, and a new test has the first. |
| XB3's | As strict. With the leader as the one that hears, it fails at `52f8961b` too: no keeper can be reached. |
| L5's, with a lag of 130 ms for 100 | The old case is late in 4 seeds of 160, and was in 14, so it cannot have to pass. A new test bounds that share, and checks all 40 seeds. |
| A131's, with 200 seeds for 20 | The same story, with more chances to show. |
| The ledger's, without `ends` | Only the checks of that field have gone. |

**Not tried:** upgrades and erasure beyond five existing end-to-end tests, which pass; wrong clocks outside the simulator; and more than nine machines.
