# O1. One passing disturbance took a half-busy cluster down, and it stayed down

**Showed.** 100 routes with one node a worker used 1.3 of three cores, and 3,400 letters a second. After a storm, a burst or a restart of the mailbox servers the same load took
all three cores and 50,000 letters, and hardly a route served. That outlasted the load.

**Found by** the first search of `52f117e`.

**Cause.** Every timer took lateness for loss, and answered it with more mail: the crews' surveys, letters copied after one late probe, the keeper's replacements, the
courier's searches and repeats, and heartbeats and campaigns. The simulator could not show it, since mail and processor time were free there.

**Fix.** Those waits stretch with how late answers are just now ([health/congestion.go](../../internal/health/congestion.go), `crew.Delay`), a late server is called slow and not missing, and a dead shard is dialled less often.
[O5](o5-copies.md) and [O6](o6-surveys-and-searches.md) were what remained. The simulator has a [capacity](../../internal/verify/sim/capacity.go), in one seed of seven too.

Surveys stay, since without them a slow leader is not found ([slow-workers.md](../decisions/slow-workers.md)).

We tried a lower priority for workers, and took it out. With 140 routes and the shards killed, the longest silence was 5.1 and 8.0 s at a niceness of 10, and 7.3 and 4.8 s at 0. At 19 it was 5.9 and 6.0 s,
and the keeper made 80 and 124 launches, where it had made at most 8. Beside other programs it had also cost a seventh of the writes.

The longest silence of any route, in seconds, in the worst of five runs on three Xeon cores, and in brackets how many runs missed the 5 s. The rest of the machine was busy with other tests.
The first two rows are of `e1b7bf6`, and the others of `ca9bfc3`.

| disturbance | 100 routes, 150 writes/s | 140 routes, 210 writes/s | what is open |
|---|--:|--:|---|
| three workers in ten are killed | 2.5 | 4.8 | |
| the mailbox servers are killed | 2.8 | **7.2** (2) | [O10](o10-long-stop-of-the-mail.md) |
| the mailbox servers are paused for 5 s | 2.9 | **5.9** (3) | O10 |
| four times the load for 5 s | 1.5 | 2.3 | |
| everything is paused for 5 s | 2.5 | 3.1 | |
| other programs take the cores for 5 s | 3.6 | **5.8** (2) | [O7](o7-restart-of-a-busy-machine.md) |
| the shards are paused for 5 s | 2.0 | **6.2** (2) | O7 |
| every worker is killed | 4.5 | **8.4** (5) | O7 |
| the shards are killed | **6.0** (2) | **15.4** (5) | O7 |
| everything restarts | **7.4** (5) | **14.7** (5) | O7 |
| every worker is paused for 5 s | 4.3 | **over 25** (5), and **three runs stayed down** | [O12](o12-paused-workers.md) |

Founding took at most 7.4 and 10.7 s. We have not traced the pauses' and kills' misses one by one, but listed them with the issues that they resemble.

**Cost.** A dead worker or leader is given up later while the mail is late. O7 and O10 are still open. [O12](o12-paused-workers.md) has since been fixed, and [O7](o7-restart-of-a-busy-machine.md) has later measurements.

**Test.** `sim.TestAClusterWithRoomToSpareComesBack`, `sim.TestAClusterWithCoresToSpareComesBack`, `natsbox.TestALateProbeHasNobodyCopyItsLetters`, `remote.TestDeadShardIsDialledLessAndLess`.
