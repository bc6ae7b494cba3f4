# A82. With A19's fix, one slow machine held up every store call of the cluster

**Showed.** With real processes on nine machines, and eight clients that each wait for their answer. One front machine's `up` was let run for 2 ms in every 232. Holds fell from 426 a second to 35, for as long as that lasted. `552bef5` took 527.

**Found by:** not recorded.

**Cause.** Every answer [waits for every machine](a19-hidden-pause.md), for up to 250 ms. Only one that missed that deadline counted as slow, and one answer in time ended that.
So a launcher's machine that always took 240 ms made every call on every shard take as long.

**Fix.** A machine's delays beyond 20 ms add up, and are forgotten at a twentieth of the time that passes. Once they come to 250 ms it counts as slow, and is waited for only 20 ms. The same case took 199 holds a second.

**Cost.** A machine that is back counts as slow for five more seconds, and one that is always over 20 ms away always does. That widens [N4](n4-memory-goes-back.md), if every machine that answers sooner has gone back too.
Any slow machine still makes each store call take 20 to 40 ms.

We then ran 40 routes on 23 machines, all on four cores, for 16 s. One `up` stuttered as above, and two machines with shards and five with launchers were paused for 9 s. No answer was wrong.
Each figure is from one run, and the generator fell behind in all but `552bef5`'s at 400.

| | `552bef5` | with A19's fix | now |
|---|--:|--:|--:|
| 400 writes a second: write p50 and p99, ms | 23; 1,352 | 196; 2,753 | 74; 1,737 |
| longest gap on a route, s | 2.7 | 3.3 | 3.4 |
| 1,500, which fills the cores: p50 and p99, ms | 76; 3,113 | 365; 5,538 | 315; 7,012 |
| longest gap on a route, s | 3.4 | 3.9 | 2.8 |

So asking every machine still takes room that a full cluster lacks. The questions grow with the number of shards, at under 4,000 a second each, and not with the square of the machines. We have not run it on 120.

**Test.** `progress.TestASlowMachineHoldsUpFewCalls`, and a guard.
