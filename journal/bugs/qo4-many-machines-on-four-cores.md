# QO4. On too few cores, 160 machines stop serving sooner than before (open)

**Found by** a model tester, with `mayfly bench --machines 160 --routes 50 --nodes-per-worker 5 --rate 300 --past 0 --follow=false --phases steady`, on four cores that other work shared.

**Showed.** All runs are invalid, and each pair ran side by side.

| writes a second | before censuses overlapped | after |
|---|---|---|
| 100, on 20 routes | write p50 137 and 67 ms; `up` took 1.8 and 1.6 cores | 277 and 128 ms; 2.1 and 1.8 cores |
| 300 | One run served, at a p50 of 811 ms. One stopped after 15 s | Two stopped within 15 s, one of them with no pair. A third was not ready in 75 s |

None that stopped served again before it was ended, up to 45 s later. The runs that were checked had no wrong answer.

**Cause.** Not traced, and the two builds differ in much else. But censuses do back off less. In simulated time, with answers that take 25 ms on average, each of 160 machines is asked 91 times a second, for 40 before, and 122 for 57 during elections.
The pace follows the median machine, and the slower half is asked again in each of four rounds.

**Tried.** The same command then ran for 15 s, with up to four builds side by side on four cores each, which it keeps full. These are write p50s in ms, all invalid.

| build | runs |
|---|---|
| `52f8961b` | 635, 164, 222 |
| today's code with that commit's `rollback` | 285, 212, 422, 299, 279 |
| overlapping rounds, as found | stopped, 496, stopped |
| **no overlap while the median machine takes 10 ms, and petitions two round trips apart** | stopped, 303, 422 |
| that, with canvasses that do not overlap | 332 |
| that, with a pause by the quickest section's time too | 799, stopped |
| that, with petitions spread over the time that one takes | 709 and then stopped, 569 |

So the cause is in `rollback`, where `up` takes 1.8 cores for 1.6, but it is not found. The row in bold was kept, though three runs do not show its gain. The old rule is no way back: with it, one dead machine [stopped routes for seconds](qd1-one-bad-machine-held-up-every-call.md).

**Test.** None of the stop. `rollback.TestCensusesDoNotOverlapWhileMostMachinesAreSlow` has what was kept.
