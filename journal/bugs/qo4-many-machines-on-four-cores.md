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

**Fix.** None. A chief could space its rounds by the repeats that they needed too.

**Test.** None.
