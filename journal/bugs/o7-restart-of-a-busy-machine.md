# O7. A machine with very many workers for its cores takes over five seconds to restart

**Showed.** With 705 workers on three cores, the last route wrote 7.0 and 8.2 s after a restart of everything, and 4.9 and 6.8 s after one of the shards alone. With 505 workers a restart of everything took 5.1 and 5.5 s.
[Later runs](o1-collapse.md), beside other work, took up to 15.4 s.

**Found by:** not recorded.

**Cause.** The cores are full throughout. The servers take a second or two, and three cores then start at most about 200 workers a second. Every record is suspect, so a route needs all five workers, a rejoin and an election.

**Fix.** None. We cut the mail and the polls that were wasted meanwhile ([O5](o5-copies.md), [O6](o6-surveys-and-searches.md)). That took a restart from 10.6 s. Starting the workers is itself much of the five seconds, and refusing such
clusters would refuse many that otherwise work. Shared workers have far fewer processes to start.

[O12](o12-paused-workers.md)'s fixes then removed more waste, and a rejoin now reads a record whose worker has not come less and less often, and at once when that worker speaks. **It is still open.**
These are the first runs since, with 140 routes on three cores. The rest of the machine was very busy, and the steady load took 1.7 to 2.0 of the cores.

| disturbance | longest silence, in seconds |
|---|---|
| three workers in ten are killed | 2.5 |
| everything is paused for 5 s | 1.2 |
| the shards are paused for 5 s | 2.7 |
| every worker is paused for 5 s | 3.6, 3.8, 4.0, 4.4, 5.0, **7.5** |
| every worker is killed | **5.3** (a build with counters), **7.1, 7.8** |
| the shards are killed | **7.8** |
| everything restarts | **13.1** |
| other programs take the cores for 5 s | **13.7**. In a second run the load did not fit before the disturbance. `e938bad`, run between the two, was not back when its run ended after 16 s |

The window made kills and restarts slower, and no longer applies to them: [O15](o15-window-for-the-dead.md) has those runs. In later runs of the same size, other programs took the cores and the silence was 3.5 s (`e938bad`: **5.6**),
and a pause of every worker took **5.3 and 7.7 s** while builds shared the cores. After the second, waits were not steadily back to normal when the run ended, 25 s later. With 100 routes, a kill of the shards took **5.7 and 5.8 s** (`e938bad`: **6.6**).

These are all the runs of `d089379`, which has O15's fix, in one series: 140 routes and 210 writes a second on three cores, with other tests on the rest of the machine. None stayed down. [O10](o10-long-stop-of-the-mail.md) has those of the mail.

| disturbance | longest silence, in seconds |
|---|---|
| three workers in ten are killed | 3.9, 4.4, 4.8 |
| every worker is killed | **6.3, 7.2, 7.4** |
| every worker is paused for 5 s | 3.7, 3.8, 4.2, 4.7, **6.4** |
| half are killed, and the rest paused for 5 s | 4.5 |
| all are paused for 5 s, and half are killed after 3 s | 4.6 |
| all are paused for 5 s, and then killed | **5.7** |
| all are paused for 5 s, and the keeper is killed as that begins | 3.2, 4.6, **6.7, 7.9** |
| other programs take the cores for 5 s | 3.2, 3.3, **8.9** |

In a traced restart, before the keeper had its window, the first 1.6 s went to the servers and the keeper's roll call. Starting 705 workers then filled the cores for 3.5 s, the last rejoins took 1.5 s, and the elections and the waiting calls 2.5 s.
Not all of that is necessary: nodes that waited for their crews still made 5,000 reads a second. After the shards were killed, workers dialled them 4,500 times in the first second, and left them a twentieth of a core to start on.

We then built the dialling less: pauses of 100 to 400 ms, for 25 to 200, which halves the dials of the first second. With 140 routes and the builds taking turns, a kill of the shards took **5.6 and 5.5 s** with it, and **5.4** and 4.9 s without.
That build also had [O10](o10-long-stop-of-the-mail.md)'s trial. It gains nothing and makes every call to a dead shard slower to fail, so it is not in.

In the test's world the 100 starts alone take 4.2 s of the processor, and it does almost nothing else meanwhile. Rejoins and elections follow, and a route is silent for 6 s.
Every route needs all its workers, so starting whole crews first would leave the last one's starts where they are. That has not been built.

`sim.TestABusyMachineComesBackInTimeFromAPauseOfItsWorkers` has less room still, and passes only because it has two seeds and looks once a second. Looked at ten times a second, a lone machine was late in 34 seeds of 40, and took up to 7.1 s.
At `552bef5` it was 33, and 6.9 s.

Since M10 the same load needs more of the cores on several machines. The test's silence is then 7 s, and a pause of every worker is late more often: [U50](u50-asking-the-time-in-slow-mail.md) has the counts.

This is one pass of every disturbance at `c935744`, on one machine, with the cluster on three cores. Each figure is the longest silence of a route in one run, in seconds.

| disturbance | 100 routes, 505 workers | 140 routes, 705 workers |
|---|--:|--:|
| three workers in ten are killed | 1.3 | 2.7 |
| every worker is killed | 3.4 | 4.1 |
| every worker is paused for 5 s | 0.9 | 3.5 |
| the shards are killed | 3.1 | 3.9 |
| the shards are paused for 5 s | 1.0 | 3.7 |
| the mailbox servers are killed | 1.5 | 2.2 |
| the mailbox servers are paused for 5 s | 1.8 | **6.5** |
| everything restarts | 4.6 | **6.9** |
| everything is paused for 5 s | 0.7 | 0.7 |
| four times the load for 5 s | 0.7 | 1.5 |
| other programs take the cores for 5 s | 2.5 | 2.8 |

Two runs of 22 were late, and none stayed down: 136 routes after the restart, and 14 after the pause of the mail, which is [O10](o10-long-stop-of-the-mail.md). Founding took 7.7 and 10.5 s.
The earlier runs vary too much for one pass to show a gain.

At `bbdbebd`, 300 routes at 20 nodes a worker, on five machines that shared four cores, wrote 5.5 s after a kill of everything. That was one try and is not traced. It is counted here because the cores were 83% busy.

On a busy machine, with 168 workers a core, a restart took **6.8 s** at `834fc47` and **6.5 s** at `0a166e2`, in one run each. A kill of the shards took 3.1 to 4.4 s at `834fc47` and 2.8 to 4.3 s at `0a166e2`, in three runs each.

[Echoes and a narrower window](../decisions/echoes.md#a-busy-machine-o7) have since mended the simulated pause. That entry has the floor of a restart.

**Cost.** Delay only.

**Test.** `sim.TestABusyMachineRestartsInTime`, which is expected to fail, and `TestBusyMachinesComeBackInTimeFromAPauseOfTheirWorkers`. For what was removed, `sim.TestNodesThatWaitForAWorkerReadSeldom` and, for workers that hang, `keeper.TestAfterAStormCrewsGetTheirQuorumsOneAfterAnother`.
