# O15. The window made the recovery from a storm longer

**Showed.** Real processes on three cores under load, beside other work, with the builds taking turns. The table has the longest silence of a route, in seconds.

| disturbance, workers | `e938bad` | with [O12](o12-paused-workers.md)'s window | with none for the dead |
|---|---|---|---|
| every worker is killed, 505 | 3.3, **5.3** | 4.6, **6.3, 7.3** | 3.6, 3.7, 4.3 |
| every worker is killed, 705 | **5.1** | **6.8, 9.4** | **5.3** |
| everything restarts, 505 | **8.3** | **8.5, 9.2** | **6.5, 7.1** |
| everything restarts, 705, while tests shared the cores | not run | **17.9** | **12.2** |

**Cause.** The crews that were started first served at once, and left the rest less and less of the cores to start on: in one run the starts fell from 110 a second to 60. The cores were full throughout.
The window pays when launches can be called off, and no dead worker's successor ever is.

**Fix.** Only a launch for a slot whose worker has fallen silent, and may wake, waits for the window.

A pause of 705 workers for 5 s still ends: in 4.2, 4.4 and **5.7 s**, where `e938bad` was not back after 25 s.

**Cost.** After a kill or a restart the servers again share the cores with all the starts at once, and the first routes come back later. What still misses the 5 s is [O7](o7-restart-of-a-busy-machine.md).

**Test.** `keeper.TestTheSuccessorsOfDeadWorkersDoNotWaitForTheWindow`. It checks the launches only, since no test world shares out cores as the kernel does.
`TestAfterAStormCrewsGetTheirQuorumsOneAfterAnother` asked for the very order that did the harm, so its workers now hang where they were killed. Its limits are the same, counted from the first launch.
