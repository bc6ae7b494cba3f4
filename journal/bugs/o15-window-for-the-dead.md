# O15. The window made the recovery from a storm longer

**Showed.** Real processes on three cores under load, beside other work, with the builds taking turns. The table has the longest silence of a route, in seconds.

| disturbance, workers | `e938bad` | with [O12](o12-paused-workers.md)'s window | with none for the dead |
|---|---|---|---|
| every worker is killed, 505 | 3.3, **5.3** | 4.6, **6.3, 7.3** | 3.6, 3.7, 4.3 |
| every worker is killed, 705 | **5.1** | **6.8, 9.4** | **5.3** |
| everything restarts, 505 | **8.3** | **8.5, 9.2** | **6.5, 7.1** |
| everything restarts, 705, while tests shared the cores | not run | **17.9** | **12.2** |

**Found by:** not recorded.

**Cause.** The crews that were started first served at once, and left the rest less and less of the cores to start on: in one run the starts fell from 110 a second to 60. The cores were full throughout.
The window pays when launches can be called off, and no dead worker's successor ever is.

**Fix.** Only a launch for a slot whose worker has fallen silent, and may wake, waits for the window.

A pause of 705 workers for 5 s still ends: in 4.2, 4.4 and **5.7 s**, where `e938bad` was not back after 25 s.

With 705 workers the gain after a kill is not certain. Three later runs took **6.3, 7.2 and 7.4 s**, and 91 to 140 routes missed the 5 s, where 14 and 34 had in the table's runs with the window.

Two cases differ from the rule. A dead worker's successor that stands in line behind a silent one's waits with it. And a keeper that starts during a pause knows of no silent worker, so it had no window until [L50](l50-no-window-for-a-new-keeper.md).
Four such runs all came back, in 3.2, 4.6, **6.7 and 7.9 s**. A window for every slot with no known worker gave 4.7 and **5.6 s**. That is no clear gain, and it would apply to restarts again, so it is not in.
[O7](o7-restart-of-a-busy-machine.md) has the runs that mix kills and pauses.

**Cost.** After a kill or a restart the servers again share the cores with all the starts at once, and the first routes come back later. What still misses the 5 s is [O7](o7-restart-of-a-busy-machine.md).

**Test.** `keeper.TestTheSuccessorsOfDeadWorkersDoNotWaitForTheWindow`. It checks the launches only, since no test world shares out cores as the kernel does.
`TestAfterAStormCrewsGetTheirQuorumsOneAfterAnother` asked for an order that came with the window, so its workers now hang where they were killed. Its limits are the same, counted from the first launch.
After a kill, crews no longer get their quorums one after another: in that test's world 12 have one after 2 s, where it asked for 50. No run told the effect of the order from that of the window.
`TestAfterAKillEveryCrewGetsItsQuorumBeforeTheRest` keeps the old workload and its 7 s for all workers, and asks for every quorum within 4 s. `TestTheWindowWidensWhileWorkersStartPromptly` had come to pass with no widening, and now has workers hang as well.
